"""What an import took from the graph, what it left out, and what it made up."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from swapchain.scenario.rules import shown

_MOST_NAMED = 16
_BOOKKEEPING = {"id", "key"}


@dataclass
class Provenance:
    seen: set[str] = field(default_factory=set)  # the names of attributes
    used: dict[str, str] = field(default_factory=dict)  # each with a remark on how it was read, or ""
    rejected: dict[str, str] = field(default_factory=dict)  # each with the reason
    dropped: list[str] = field(default_factory=list)  # whatever else was left out
    made_up: list[str] = field(default_factory=list)

    def lines(self) -> list[str]:
        used = [_plain(name) + self.used[name] for name in sorted(self.used.keys() - self.rejected.keys())]
        unread = sorted(self.seen - self.used.keys() - self.rejected.keys() - _BOOKKEEPING)
        ignored = [f"{_plain(name)} ({why})" for name, why in self.rejected.items()]
        ignored += [*self.dropped, *map(_plain, unread)]
        return [
            f"Used: {_listed(used) or 'only nodes and links'}. Ignored: {_listed(ignored) or 'nothing'}.",
            f"Made up: {'; '.join(self.made_up)}.",
        ]


def counted(count: int, thing: str) -> str:
    return f"{count:,} {thing}{'s' * (count != 1)}"


def _plain(name: str) -> str:
    return name if name.isprintable() and len(name) < 40 else shown(name)


def _listed(words: Sequence[str]) -> str:
    more = len(words) - _MOST_NAMED
    return ", ".join(words[:_MOST_NAMED]) + (f" and {more:,} more" if more > 0 else "")
