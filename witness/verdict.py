"""What a check finds: how often each of its cases came up, and what contradicts the promise."""

from collections import Counter
from dataclasses import dataclass, field


@dataclass
class Verdict:
    counts: Counter[str] = field(default_factory=Counter)
    breaches: list[str] = field(default_factory=list)
    excuse: str = ""  # why the promise does not apply to this run

    def expect(self, holds: object, otherwise: str, *evidence: object) -> None:
        if not holds:
            self.breaches.append("\n      ".join([otherwise, *map(str, evidence)]))

    @property
    def status(self) -> str:
        if self.excuse:
            return "excused"
        return "BROKEN" if self.breaches else "held" if self.counts.total() else "UNTESTED"
