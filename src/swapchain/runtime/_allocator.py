"""Where new objects go. The C module of the same name takes this one's place where it is built.

Python's own allocator gives each size of object its own pages, and a forked process first fills the gaps that its
parent left. A node's few hundred objects then lie in nearly as many pages, and each turn has to look them all up again.
"""


def keep_together(on: bool) -> bool:
    """While this is on, new objects lie side by side in one region, which after its first 2 MB asks for huge pages.

    The region's memory is used again, but never given back. Returns whether it is on, which needs the C module.
    """
    return False


def prefetch() -> None:
    """X"""


def also_prefetch(addresses: list[int]) -> None:
    """X"""


def mark(site: bool) -> None:
    """X"""
