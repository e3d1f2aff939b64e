"""Violations and gaps, counted in full and described for the first few."""

from collections.abc import Callable
from typing import Final, Literal, get_args

import numpy as np
from msgspec import Struct, field

from swapchain.audit.rows import NEVER, Rows

Heading = Literal["use", "memory", "outcome", "order", "dropped", "physics"]
HEADINGS: Final[tuple[Heading, ...]] = get_args(Heading)
SHOWN: Final = 5


def ms(time: int) -> str:
    return "never" if time >= NEVER else f"{time / 1000:.3f} ms"


class Findings(Struct):
    counts: dict[Heading, int] = {}
    examples: dict[Heading, list[tuple[int, str]]] = {}  # the earliest, with their times
    unchecked: dict[str, int] = {}  # what could not be checked and why, with how many of them

    def add(self, heading: Heading, time: int, message: str) -> None:
        self._take(heading, 1, [(time, message)])

    def flag(self, heading: Heading, wrong: Rows, times: Rows, message: Callable[[int], str]) -> None:
        """One violation for each row where `wrong` is true. `message` is given the row's number."""
        if wrong.any():
            rows = np.flatnonzero(wrong)
            earliest = rows[np.argsort(times[rows], kind="stable")[:SHOWN]]
            self._take(heading, len(rows), [(int(times[row]), message(row)) for row in earliest])

    def skip(self, what: str, count: int = 1) -> None:
        if count:
            self.unchecked[what] = self.unchecked.get(what, 0) + count

    def merge(self, other: "Findings") -> None:
        for heading, count in other.counts.items():
            self._take(heading, count, other.examples[heading])
        for what, count in other.unchecked.items():
            self.skip(what, count)

    def _take(self, heading: Heading, count: int, examples: list[tuple[int, str]]) -> None:
        self.counts[heading] = self.counts.get(heading, 0) + count
        self.examples[heading] = sorted(self.examples.get(heading, []) + examples)[:SHOWN]


class Provisional(Struct):
    """Findings that count only if the whole run was of some kind, which is not known until it has ended."""

    unfinished: Findings = field(
        default_factory=Findings
    )  # violations if its drain had its chance, or else unchecked
    undisturbed: Findings = field(default_factory=Findings)  # if it had no fault, loss or late message
    # By when a use of the folder began: if that use drained, and its machines lost and delayed nothing.
    punctual: dict[int, Findings] = {}

    def merge(self, other: "Provisional") -> None:
        self.unfinished.merge(other.unfinished)
        self.undisturbed.merge(other.undisturbed)
        for resumed, findings in other.punctual.items():
            self.punctual.setdefault(resumed, Findings()).merge(findings)
