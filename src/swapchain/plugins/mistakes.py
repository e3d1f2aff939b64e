"""What a scenario's own functions have done wrong, once they had passed their trial."""

import faulthandler
import mmap
import signal
from collections.abc import Callable
from typing import ClassVar


class Mistakes:
    expendable: ClassVar[bool] = False  # whether the process may be ended, if nothing else stops a call

    def __init__(self) -> None:
        self.count = 0
        self.first: str | None = None  # with its traceback
        self.on_mistake: Callable[[], None] = lambda: None
        self._given_up = mmap.mmap(-1, 1)  # forked processes share it, so that one wait does for all

    def note(self, describe: Callable[[], str]) -> None:
        self.count += 1
        self.first = self.first or describe().encode(errors="backslashreplace").decode()
        self.on_mistake()

    def give_up(self) -> None:
        """A call did not return, so no more are made."""
        self._given_up[0] = 1

    def given_up(self) -> bool:
        return bool(self._given_up[0])


def make_expendable() -> None:
    """For a process that is swapchain's own. If the kernel has to end it, it first says where the call was."""
    Mistakes.expendable = True
    faulthandler.register(signal.SIGPROF, file=2, chain=True)


def describe_mistakes(count: int, first: str | None) -> str:
    errors = "1 error:" if count == 1 else f"{count:,} errors. The first:"
    return f"the scenario's own code made {errors}\n{first}"
