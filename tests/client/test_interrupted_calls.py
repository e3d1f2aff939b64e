"""Ctrl-C in a call of the blocking client takes nothing out of the program's events."""

import signal
import threading

import pytest

from swapchain.client import Accepted, Delivered, Ended, connect
from swapchain.client.inbox import Inbox


@pytest.fixture
def interrupt_once_taken(monkeypatch):
    """From a call of this on, Ctrl-C comes just after the next event has left the inbox."""
    wanted, usual = [], Inbox.take_of

    def take_of(inbox, request):
        event = usual(inbox, request)
        if event is not None and wanted:
            wanted.clear()
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        return event

    monkeypatch.setattr(Inbox, "take_of", take_of)
    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    yield lambda: wanted.append(True)
    signal.signal(signal.SIGUSR1, before)


@pytest.mark.parametrize("call", ["follow", "events"])
def test_no_event_is_lost(pair_of_sites, interrupt_once_taken, call):
    with connect(pair_of_sites.out, "a", timeout_s=120) as site:
        request, seen = site.submit("b", kind="measure", pairs=5), []
        for _ in range(7):
            events = (lambda: site.follow(request)) if call == "follow" else site.events
            interrupt_once_taken()
            with pytest.raises(KeyboardInterrupt):
                next(events())
            seen.append(next(events()))
    assert [type(event) for event in seen] == [Accepted, *[Delivered] * 5, Ended]
    assert [event.position for event in seen[1:-1]] == list(range(5))


def test_no_request_is_lost(pair_of_sites, interrupt_once_taken):
    with connect(pair_of_sites.out, "a") as a, connect(pair_of_sites.out, "b", timeout_s=120) as b:
        for key in "xy":
            a.submit("b", key, kind="measure")
        interrupt_once_taken()
        with pytest.raises(KeyboardInterrupt):
            b.accept()
        assert [b.accept().key for _ in "xy"] == ["x", "y"]


def test_a_receive_that_timed_out_takes_no_later_message(pair_of_sites):
    with connect(pair_of_sites.out, "a") as a, connect(pair_of_sites.out, "b", timeout_s=120) as later:
        with connect(pair_of_sites.out, "b") as b:
            for text in b"read", b"left":
                b.timeout_s = 0.01
                with pytest.raises(TimeoutError):
                    b.receive("a")
                b.timeout_s = 120
                b.sleep(0)
                a.send("b", text)
                if text == b"read":
                    assert b.receive("a") == text
            a.send("b", b"last")
            assert later.receive("a") == b"left"
        assert later.receive("a") == b"last"
