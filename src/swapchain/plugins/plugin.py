"""Loads a researcher's own function, asks it, and says in plain words what went wrong with it.

Its answer must follow from its arguments alone. Otherwise `sim`, where all nodes share one copy of it, would differ
from `run`, and a resumed run from an unbroken one. So earlier questions are asked again now and then.
"""

import dis
import os
import signal
import sys
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache, partial
from importlib import import_module
from pathlib import Path
from types import TracebackType
from typing import Any, ClassVar, Final, Generic, TypeVar

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import Scenario
from swapchain.plugins.mistakes import Mistakes
from swapchain.plugins.names import FunctionName
from swapchain.plugins.own_code import OwnCode, survey
from swapchain.plugins.reads import finding_logs, following_names, presume, reads_of
from swapchain.plugins.values import note_values
from swapchain.plugins.watchdog import Overran, within

_T = TypeVar("_T")

_REPEAT_EVERY: Final = 4  # questions
_REMEMBERED: Final = 31
_LAST_RESORT: Final = 3  # times the time limit, after which the kernel ends an expendable process
_PACKAGE: Final = str(Path(__file__).parent.parent)


class WrongAnswer(Exception):
    """The message follows the function's name."""


class Question(Generic[_T]):
    def case(self) -> str:
        """Such as "on 3 hops"."""
        raise NotImplementedError

    def put_to(self, function: Any) -> _T:
        """Call the function with fresh arguments. Returns data that can be compared, or raises `WrongAnswer`."""
        raise NotImplementedError


def load_function(key: str, name: str) -> Any:
    """The function that a scenario's `key` names, with its parameters bound."""
    if "" not in sys.path:
        sys.path.append("")  # the current folder; last, so that no file in it can hide a library
    try:
        module, function, parameters = FunctionName.parse(name)
        presume(_first_import(module, function).named_files(parameters))
        found = getattr(import_module(module), function)
        return partial(found, **parameters) if parameters else found
    except (Exception, SystemExit) as error:
        missing = isinstance(error, ModuleNotFoundError)
        hint = "; it must be in the current folder or on PYTHONPATH" if missing else ""
        raise BadInput(f"{key}: {name} cannot be loaded: {type(error).__name__}: {error}{hint}") from error


@cache
def _first_import(module: str, function: str) -> OwnCode:
    reads, _ = reads_of(module)
    environment = dict(os.environ)
    with reads:
        found = following_names(lambda: getattr(import_module(module), function))
    code = survey([(module, found)])
    note_values(module, function, code, environment)
    presume(name for name in reads.digests if Path(name).absolute() not in code.files)
    return code


def _loaded_names(scenario: Scenario) -> Iterator[FunctionName]:
    for key in ("order", "policy", "route"):
        if ":" in (name := getattr(scenario.protocol, key)):
            load_function(f"protocol.{key}", name)
            yield FunctionName.parse(name)


def own_code(scenario: Scenario) -> bytes:
    """A digest of the sources of its own order, policy and routing rule, as this process first loaded them."""
    digests = {_first_import(name.module, name.function).sources for name in _loaded_names(scenario)}
    return b"".join(sorted(digests))


def own_functions(scenario: Scenario) -> list[tuple[str, str, Any]]:
    """Each after its module and its name."""
    return [
        (module, name, getattr(import_module(module), name)) for module, name, _ in _loaded_names(scenario)
    ]


def present_code(scenario: Scenario) -> OwnCode | None:
    """Those functions as they are now, in their files and in this process, if it has any."""
    functions = [(module, function) for module, _, function in own_functions(scenario)]
    return survey(functions) if functions else None


def files_read_at_import(scenario: Scenario) -> set[Path]:
    """By the modules of those functions."""
    return {file for name in _loaded_names(scenario) for file in reads_of(name.module)[0].files()}


def files_read_in_calls(scenario: Scenario) -> set[Path]:
    """By those functions, in the life of this process."""
    return {file for name in _loaded_names(scenario) for file in reads_of(name.module)[1].files()}


class Plugin:
    """One call may take `cpu_s`."""

    have_passed_trial: ClassVar[bool] = False  # in the process whose place this one has taken

    def __init__(self, key: str, name: str, mistakes: Mistakes, cpu_s: float = 5) -> None:
        self._function = load_function(key, name)
        self._module, function, _ = FunctionName.parse(name)
        self._is_native = _first_import(self._module, function).native
        self._title = f"{key}: {name}"
        self._mistakes = mistakes
        self._cpu_s = cpu_s
        self._on_trial = False
        self._answers = 0
        self._earlier: dict[int, tuple[Question[Any], object]] = {}

    @contextmanager
    def trial(self) -> Iterator[None]:
        """Meanwhile a mistake raises `BadInput`, so that it stops a run before it starts."""
        self._on_trial = not self.have_passed_trial
        with finding_logs():
            yield
        self._on_trial = False

    def ask(self, question: Question[_T]) -> _T | None:
        """None after a mistake."""
        answer = self._answer(question)
        if answer is not None:
            self._answers += 1
            if self._answers % _REPEAT_EVERY == 0:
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
            with reads_of(self._module)[1]:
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
        call = partial(question.put_to, self._function)
        if self._is_native:
            call = partial(following_names, call)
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
        frames = [f for f in traceback.extract_tb(error.__traceback__) if not f.filename.startswith(_PACKAGE)]
        if isinstance(error, Overran):
            what = f"it was stopped, since a call may take only {self._cpu_s:g} s"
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
