"""When a host with a failing disk falls silent, and what its nodes do meanwhile."""

import ctypes
import errno
from types import SimpleNamespace

import pytest

from swapchain.cluster.control.heartbeat import HostState
from swapchain.cluster.host.ailing import Ailing
from swapchain.files import space
from swapchain.runtime.trace_files import MappedTrace, trace_window
from swapchain.storage import mapped_cells


@pytest.mark.parametrize(
    ("others", "still_for", "silent"),
    [
        ([False, False], 11, True),
        ([False, False], 9, False),
        ([False, True], 11, False),
        ([False], 11, False),
    ],
)
def test_a_host_falls_silent_only_if_it_holds_up_a_healthy_majority(monkeypatch, others, still_for, silent):
    monkeypatch.setattr("swapchain.cluster.host.ailing.in_trouble", lambda: True)
    states = dict(enumerate(HostState(ailing=ailing) for ailing in [False, *others]))
    ailing = Ailing(SimpleNamespace(state=states[0], peers=others, present=lambda: states))
    assert ailing.must_be_silent(still_for) == silent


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
