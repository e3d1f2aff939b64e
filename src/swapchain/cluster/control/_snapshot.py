"""Lets forked processes share pages again that they have written to. The C module of this name takes its place.

Python writes to every object that it looks at, to count the reference, and so a child copies hundreds of pages.
About half of them are soon as they were. Linux can share a page again only if it is that of a file.
"""


def pin(roots: object) -> None:
    """Gives all that can be reached from here so many references that it is never freed.

    Their exact counts no longer matter, so a page in which nothing else has changed can be shared again.
    """


def take() -> bool:
    """Turns this process's heaps into private mappings of a file in memory. Returns whether it could.

    A page that is given back with `madvise` then has the file's bytes, and not zeros. The C library does not mind,
    but a library with an allocator of its own may, so none must have been loaded.
    """
    return False


def share_again() -> int:
    """Gives up its copies of the pages that are as in the file, apart from pinned counts. Returns how many."""
    return 0
