"""Loads the sealed copy of a researcher's own function, asks it, and says in plain words what went wrong with it.

Its answer must follow from its arguments alone. Otherwise `sim`, where all nodes share one copy of it, would differ
from `run`, and a resumed run from an unbroken one. So earlier questions are asked again now and then.
"""

import dis
import signal
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import Context
from functools import partial
from hashlib import sha256
from inspect import signature
from types import TracebackType
from typing import Any, ClassVar, Final, Generic, TypeVar

import swapchain
from swapchain.errors import BadInput
from swapchain.plugins.file_guard import Unsealed, guarded
from swapchain.plugins.names import FunctionName
from swapchain.plugins.own_code import OwnCode
from swapchain.plugins.watchdog import Overran, within

_T = TypeVar("_T")

_REPEAT_EVERY: Final = 4  # questions
_REMEMBERED: Final = 31
_LAST_RESORT: Final = 3  # times the time limit, after which the kernel ends an expendable process


class WrongAnswer(Exception):
    """The message follows the function's name."""


class Question(Generic[_T]):
    def case(self) -> str:
        """Such as "on 3 hops"."""
        raise NotImplementedError

    def put_to(self, function: Any) -> _T:
        """Call the function with fresh arguments. Returns data that can be compared, or raises `WrongAnswer`."""
        raise NotImplementedError

    def as_text(self, answer: _T | None) -> str:
        """The same in every process."""
        return repr(answer)


class Plugin:
    """The function that a scenario's `key` names. One call may take `cpu_s`."""

    were_tried_elsewhere: ClassVar[bool] = False  # so that this process asks nothing in a trial

    def __init__(self, key: str, name: str, own_code: OwnCode, cpu_s: float = 5) -> None:
        self._key, self._name, self._title = key, FunctionName.parse(name), f"{key}: {name}"
        self._context = Context()  # has what the copy sets in NumPy or `decimal`, apart from swapchain's own
        try:
            self._function = partial(self._context.run(own_code.load, self._name), **self._name.parameters)
        except BadInput as error:
            raise BadInput(f"{self._title} {error}") from error
        self._own_code = own_code
        self._mistakes = own_code.mistakes
        self._cpu_s = cpu_s
        self._on_trial = False
        self._tried: list[str] = []  # the answers on trial
        self._answers = 0
        self._earlier: dict[int, tuple[Question[Any], object]] = {}

    def takes(self, parameter: str) -> bool:
        """Whether the function has it, and the scenario gives it no value."""
        with suppress(ValueError):  # a function of C code may have no signature
            return parameter in signature(self._function).parameters.keys() - self._name.parameters.keys()
        return False

    @contextmanager
    def trial(self) -> Iterator[None]:
        """Meanwhile a mistake raises `BadInput`, so that it stops a run before it starts."""
        self._on_trial = True
        yield
        self._on_trial = False
        if not self.were_tried_elsewhere:
            self._own_code.check_trial(
                self._key, self._name, sha256(ascii(self._tried).encode()).hexdigest()[:16]
            )

    def ask(self, question: Question[_T]) -> _T | None:
        """None after a mistake."""
        if self._on_trial and self.were_tried_elsewhere:
            return None
        answer = self._answer(question)
        if self._on_trial:
            self._tried.append(question.as_text(answer))
        if answer is not None:
            self._answers += 1
            if self._answers % _REPEAT_EVERY == 0:
                self._repeat_one(question, answer)
        return answer

    def insist(self, question: Question[_T]) -> _T:
        """For a function that is asked only before a run. A mistake raises `BadInput`."""
        self._on_trial = True
        answer = self._answer(question)
        assert answer is not None
        self._repeat_one(question, answer)
        return answer

    def blame(self, problem: Callable[[], str]) -> None:
        if self._on_trial:
            raise BadInput(f"{self._title} {problem()}")
        self._mistakes.note(lambda: f"{self._title} {problem()}")

    def _repeat_one(self, question: Question[Any], answer: object) -> None:
        """The question in slot n is kept for 2**n rounds of the slots, so some are new and some very old."""
        turn, slot = divmod(self._answers // _REPEAT_EVERY, _REMEMBERED)
        earlier, expected = self._earlier.get(slot, (question, answer))
        if turn % (1 << slot // 2) == 0:
            self._earlier[slot] = question, answer
        if self._answer(earlier) not in (None, expected):
            self.blame(
                lambda: (
                    f"gave two different answers {earlier.case()}. It must not depend on earlier calls, the clock "
                    "or unseeded random numbers, or `sim` and `run` would disagree"
                )
            )

    def _answer(self, question: Question[_T]) -> _T | None:
        if self._mistakes.given_up():
            self.blame(lambda: f"was not asked {question.case()}, since an earlier call did not return")
            return None
        try:
            return self._call(question)
        except BaseException as error:
            if isinstance(error, KeyboardInterrupt) and _is_ctrl_c(error):
                raise
            failure = error
        if isinstance(failure, Overran):
            self._mistakes.give_up()
        try:
            self.blame(lambda: self._describe(failure, question.case()))
        finally:
            failure.__traceback__ = None  # a cycle, and nodes have no garbage collector
        return None

    def _call(self, question: Question[_T]) -> _T:
        call = partial(self._context.copy().run, guarded, partial(question.put_to, self._function))
        if not self._mistakes.expendable:
            return within(self._cpu_s, call)
        signal.setitimer(signal.ITIMER_PROF, _LAST_RESORT * self._cpu_s)
        try:
            return within(self._cpu_s, call, True)
        finally:
            signal.setitimer(signal.ITIMER_PROF, 0)

    def _describe(self, error: BaseException, case: str) -> str:
        if isinstance(error, WrongAnswer):
            return str(error)
        ours = tuple(swapchain.__path__)
        frames = [f for f in traceback.extract_tb(error.__traceback__) if not f.filename.startswith(ours)]
        if isinstance(error, Overran):
            what = f"it was stopped, since a call may take only {self._cpu_s:g} s"
        elif isinstance(error, Unsealed):
            what = str(error)
        else:
            what = traceback.format_exception_only(error)[-1].strip()
        if self._on_trial:
            place = f" ({frames[-1].filename}, line {frames[-1].lineno})" if frames else ""
            return f"failed {case}: {what}{place}"
        stack = "".join(traceback.format_list(frames))
        return f"failed {case}.\nTraceback (most recent call last):\n{stack}{what}"


def _is_ctrl_c(error: KeyboardInterrupt) -> bool:
    """A signal interrupts some other instruction than a `raise`."""
    last: TracebackType | None = error.__traceback__
    while last is not None and last.tb_next is not None:
        last = last.tb_next
    if last is None or signal.getsignal(signal.SIGINT) == signal.SIG_IGN:
        return False
    code = last.tb_frame.f_code
    in_a_handler = code is getattr(signal.getsignal(signal.SIGINT), "__code__", None)
    return in_a_handler or dis.opname[code.co_code[last.tb_lasti]] != "RAISE_VARARGS"
