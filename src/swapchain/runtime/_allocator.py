"""Where new objects go. The C module of the same name takes this one's place where it is built.

Python's own allocator gives each size of object its own pages, and a forked process first fills the gaps that its
parent left. A node's few hundred objects then lie in nearly as many pages, and each turn has to look them all up again.
"""

from swapchain.own_process import trim_heap


def keep_together(on: bool) -> bool:
    """While this is on, new objects lie side by side in one region, which after its first megabyte asks for huge pages.

    A free block serves only objects of its own size until `give_back` is called.
    Returns whether it is on, which needs the C module.
    """
    return False


def allocate_directly(collected: bool) -> None:
    """Called from compiled code, this lets it use the region without Python, as direct_objects.h describes.

    Unless they are `collected`, its objects may be hidden from the garbage collector.
    """


def give_back() -> None:
    """Return free pages to the system: those of the C library and, once its free blocks are joined, of the region."""
    trim_heap()


def use_huge_pages_again() -> None:
    """After a forked copy has ended. Linux has split every huge page that was written to while the two shared it."""
