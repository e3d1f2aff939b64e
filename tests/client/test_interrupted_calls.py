"""Ctrl-C in a call of the blocking client takes nothing from the program, nor does a timeout."""

import asyncio
import signal
import threading
from queue import SimpleQueue

import pytest

from swapchain.client import Accepted, Delivered, Ended, Opened, Refusal, aio, blocking, connect
from swapchain.client.connection import ReconnectingConnection
from swapchain.client.inbox import Inbox
from swapchain.client_protocol.messages import Measured, Qubit, Received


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


@pytest.fixture
def on_arrival(monkeypatch):
    """By the type of an answer: what happens once, when the next has come. It is given the call that reads it."""
    actions, usual = {}, ReconnectingConnection._take

    def take(link, message):
        actions.pop(type(message), lambda read: read())(lambda: usual(link, message))

    monkeypatch.setattr(ReconnectingConnection, "_take", take)
    return actions


@pytest.mark.parametrize("read_first", [True, False])
def test_an_answer_that_comes_just_as_its_call_is_cancelled_is_not_lost(
    pair_of_sites, on_arrival, read_first
):
    async def cancel(call, answer):
        task = asyncio.create_task(call)
        on_arrival[answer] = lambda read: (read(), task.cancel()) if read_first else (task.cancel(), read())
        await asyncio.wait([task])
        assert task.cancelled()

    async def main():
        async with aio.connect(pair_of_sites.out, "a") as a, aio.connect(pair_of_sites.out, "b") as b:
            for text in b"first", b"second":
                await a.send("b", text)
            await cancel(b.receive("a"), Received)
        async with aio.connect(pair_of_sites.out, "b", lockstep=True) as b:
            assert await b.receive("a") == b"first"
            assert await b.receive("a") == b"second"
            async for pair in b.follow(await b.submit("a", kind="qubit")):
                if isinstance(pair, Opened):
                    await cancel(b.take(pair), Qubit)
                    await b.peek(await b.take(pair))
                    await b.apply("x", own := await b.qubit())
                    await cancel(b.measure(own), Measured)
                    with pytest.raises(Refusal, match="used"):
                        await b.measure(own, "X")
                    return await b.measure(own)

    assert asyncio.run(asyncio.wait_for(main(), 120)) == 1


def test_nor_is_one_that_ctrl_c_meets_between_the_threads(pair_of_sites, monkeypatch):
    class Interrupted(SimpleQueue):
        def get(self):
            super().get()
            raise KeyboardInterrupt

    def interrupt(call, *arguments):
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(blocking, "SimpleQueue", Interrupted)
            call(*arguments)

    with connect(pair_of_sites.out, "a") as a, connect(pair_of_sites.out, "b", timeout_s=120) as b:
        for text in b"first", b"second":
            a.send("b", text)
        b.apply("x", own := b.qubit())
        interrupt(b.measure, own)
        assert b.measure(own) == 1
        with pytest.raises(Refusal, match="used"):
            b.measure(own)
        interrupt(b.receive, "a")
    for text in b"first", b"second":
        with connect(pair_of_sites.out, "b", timeout_s=120) as b:
            assert b.receive("a") == text


def test_nor_is_a_message_that_was_on_its_way_when_the_connection_broke(pair_of_sites, on_arrival):
    def breaks(read):
        raise ConnectionResetError

    with connect(pair_of_sites.out, "a") as a, connect(pair_of_sites.out, "b", timeout_s=120) as b:
        for text in b"first", b"second":
            a.send("b", text)
            on_arrival[Received] = breaks
            assert b.receive("a") == text and not on_arrival
