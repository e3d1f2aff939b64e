"""What the nodes do while their disk fails."""

import ctypes
import errno

from swapchain.files import space
from swapchain.runtime.trace_files import MappedTrace, trace_window
from swapchain.storage import mapped_cells


def test_a_trace_that_cannot_be_mapped_is_tried_again(tmp_path, monkeypatch):
    usual, errors = mapped_cells._libc.mmap, [errno.EIO] * 2

    def mmap(*arguments):
        if not errors:
            return usual(*arguments)
        ctypes.set_errno(errors.pop())
        return -1

    monkeypatch.setattr(mapped_cells._libc, "mmap", mmap)
    monkeypatch.setattr(
        "swapchain.files.space._note", bytearray(space._note)
    )  # so that no later test sees it
    assert MappedTrace(tmp_path / "0.trace", trace_window()).length() == 0 and not errors
