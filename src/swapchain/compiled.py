"""Whether this installation has its hot modules compiled."""

from importlib.util import find_spec
from typing import Final

HOW_TO_COMPILE: Final = "install a C compiler and Python's headers, and then install swapchain again"


def is_compiled() -> bool:
    """`setup.py` installs all compiled modules or none, so their shared library stands for them all."""
    return find_spec("swapchain.hot__mypyc") is not None
