"""Ends a call that does not return. It works in any thread, and neither a pause nor a busy machine sets it off."""

import ctypes
import os
import signal
import sys
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from functools import cache
from inspect import currentframe
from math import inf
from queue import Empty, SimpleQueue
from threading import Thread, current_thread, get_ident, local, main_thread
from time import clock_gettime, pthread_getcpuclockid, sleep
from traceback import walk_stack
from types import FrameType
from typing import Final, TypeVar, cast
from weakref import finalize

_T = TypeVar("_T")

_TICK: Final = 0.25  # wall seconds
_ASLEEP: Final = 0.25  # a second in which a call gets no core counts as so many of CPU time
_own: Final = local()
_raise_in: Final = ctypes.pythonapi.PyThreadState_SetAsyncExc


class Overran(BaseException):
    """No `Exception`, so that the function's own handlers let it through."""

    def __del__(self) -> None:
        """If a bare `except` has swallowed it, another is raised at the next line, which lies outside that `try`."""
        inner: list[FrameType] = []
        for frame, _ in walk_stack(currentframe()):
            if frame.f_code is _Watchdog.call.__code__:
                for each in inner if frame.f_locals["call"].left < 0 else ():
                    each.f_trace = _raise_again
                    sys.settrace(lambda *_: None)
                return
            inner += [frame] * (frame.f_globals is not globals())


def _raise_again(*_: object) -> None:
    raise Overran


def within(cpu_s: float, function: Callable[[], _T], expendable: bool = False) -> _T:
    """Raises `Overran` in the function. That cannot interrupt a loop or a wait within one call of C code.

    An `expendable` process is ended by SIGPROF if the call goes on for as long again.
    """
    watchdog, call = _watchdog(os.getpid()), _Call(cpu_s, expendable)
    if current_thread() is main_thread():
        return watchdog.call(call, function)
    # No other thread can be woken from a wait. So the call gets a thread that can be left behind.
    if getattr(_own, "deputy", None) is None:
        _own.deputy = _Deputy()
    deputy: _Deputy = _own.deputy
    deputy.calls.put(lambda: watchdog.call(call, function))
    while True:
        late = call.left < 0
        with suppress(Empty):
            outcome = deputy.outcomes.get(timeout=_TICK)
            break
        if late:
            _own.deputy = None
            raise Overran
    return cast(_T, outcome.result())


class _Deputy:
    """A thread that makes another's calls. It ends when this object does."""

    def __init__(self) -> None:
        self.calls: SimpleQueue[Callable[[], object] | None] = SimpleQueue()
        self.outcomes: SimpleQueue[Future[object]] = SimpleQueue()
        Thread(target=self._serve, args=(self.calls, self.outcomes), daemon=True).start()
        finalize(self, self.calls.put, None)

    @staticmethod
    def _serve(
        calls: SimpleQueue[Callable[[], object] | None], outcomes: SimpleQueue[Future[object]]
    ) -> None:
        for function in iter(calls.get, None):
            outcome: Future[object] = Future()
            try:
                outcome.set_result(function())
            except BaseException as error:
                outcome.set_exception(error)
            outcomes.put(outcome)


class _Call:
    def __init__(self, cpu_s: float, expendable: bool) -> None:
        self.left = cpu_s
        self.has_ended = False
        self.is_stopped = False  # `Overran` is on its way, or has landed
        self.fatal_below = -cpu_s if expendable else -inf
        self.clock: float | None = None  # its thread's CPU time at the last tick


class _Watchdog:
    """Whichever thread takes a call out of `_calls` decides whether it is stopped.

    There is no lock, since `Overran` could land just as the caller has taken it, and before anything would release it.
    """

    def __init__(self) -> None:
        self._calls: dict[_Call, tuple[int, int]] = {}  # with each one's thread, and that one's clock
        self._overdue: set[_Call] = set()
        with suppress(ValueError):  # only the main thread can be woken from a wait
            signal.signal(signal.SIGURG, lambda *_: None)
        Thread(target=self._watch, daemon=True).start()

    def call(self, call: _Call, function: Callable[[], _T]) -> _T:
        thread, tracer = get_ident(), sys.gettrace()
        try:
            self._calls[call] = thread, pthread_getcpuclockid(thread)
            result = function()
        finally:
            call.has_ended = True  # first, since `Overran` can land in any call from here on
            if self._calls.pop(call, None) is None:
                while not call.is_stopped:
                    sleep(0)
                _raise_in(ctypes.c_ulong(thread), None)  # in case it is still on its way
                sys.settrace(tracer)
        if call.left < 0:
            raise Overran
        return result

    def _watch(self) -> None:
        while True:
            sleep(_TICK)
            self._overdue = {call for call in self._overdue if not call.has_ended}
            for call in self._overdue:
                call.left -= _ASLEEP * _TICK
                if call.left < call.fatal_below:
                    os.kill(os.getpid(), signal.SIGPROF)
            for call, (thread, clock) in self._calls.copy().items():
                with suppress(KeyError, OSError):  # the call has ended meanwhile, or even its thread
                    if not (call.has_ended or _in_a_debugger(thread)):
                        self._charge(call, thread, clock)

    def _charge(self, call: _Call, thread: int, clock: int) -> None:
        before, call.clock = call.clock, clock_gettime(clock)
        call.left -= max(0 if before is None else call.clock - before, _ASLEEP * _TICK)
        if call.left < 0:
            del self._calls[call]
            self._overdue.add(call)
            _raise_in(ctypes.c_ulong(thread), ctypes.py_object(Overran))
            call.is_stopped = True
            if thread == main_thread().ident:
                signal.pthread_kill(thread, signal.SIGURG)


@cache
def _watchdog(pid: int) -> _Watchdog:
    """A thread does not survive a fork."""
    return _Watchdog()


def _in_a_debugger(thread: int) -> bool:
    stack = walk_stack(sys._current_frames()[thread])  # noqa: SLF001
    return any(frame.f_globals.get("__name__") == "bdb" for frame, _ in stack)
