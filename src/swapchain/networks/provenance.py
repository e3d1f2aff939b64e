"""What an import took from the graph, what it left out, and what it made up."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from swapchain.scenario.rules import shown

_MOST_NAMED = 16
_BOOKKEEPING = {"id", "key"}


@dataclass
class Usage:
    """What became of the attributes of all nodes, or of all edges, by their names."""

    seen: set[str] = field(default_factory=set)
    used: dict[str, str] = field(default_factory=dict)  # each with a remark on how it was read, or ""
    rejected: dict[str, str] = field(default_factory=dict)  # each with the reason


@dataclass
class Provenance:
    nodes: Usage = field(default_factory=Usage)
    edges: Usage = field(default_factory=Usage)
    dropped: list[str] = field(default_factory=list)  # whatever else was left out
    made_up: list[str] = field(default_factory=list)
    remarks: list[str] = field(default_factory=list)

    def lines(self) -> list[str]:
        used, rejected, unread = [], [], []
        for whose, own, other in (("nodes'", self.nodes, self.edges), ("links'", self.edges, self.nodes)):
            used += [_plain(name) + how for name, how in own.used.items() if name not in own.rejected]
            rejected += [f"{_plain(name)} ({why})" for name, why in own.rejected.items()]
            for name in own.seen - own.used.keys() - _BOOKKEEPING:
                unread.append(f"the {whose} " * (name in other.used) + _plain(name))
        ignored = [*rejected, *self.dropped, *sorted(set(unread))]
        return [
            f"Used: {_listed(sorted(used)) or 'only nodes and links'}. Ignored: {_listed(ignored) or 'nothing'}.",
            f"Made up: {'; '.join(self.made_up)}.",
            *self.remarks,
        ]


def counted(count: int, thing: str) -> str:
    return f"{count:,} {thing}{'s' * (count != 1)}"


def _plain(name: str) -> str:
    return name if name.isprintable() and len(name) < 40 else shown(name)


def _listed(words: Sequence[str]) -> str:
    more = len(words) - _MOST_NAMED
    return ", ".join(words[:_MOST_NAMED]) + (f" and {more:,} more" if more > 0 else "")
