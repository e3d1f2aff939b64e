"""Turns the fault log into intervals: each fault from its start until it was undone."""

from collections.abc import Sequence
from dataclasses import dataclass
from math import inf

from msgspec.structs import replace

from swapchain.formats.folder import FaultEvent


@dataclass
class FaultInterval:
    event: FaultEvent
    stop_ms: float = inf

    @property
    def start_ms(self) -> float:
        return self.event.time / 1000

    def holds(self, ms: float) -> bool:
        return self.start_ms <= ms < self.stop_ms

    @property
    def is_deadly(self) -> bool:
        return not self.event.links and self.event.do != "pause"

    @property
    def one_way(self) -> bool:
        links = set(self.event.links)
        return any((b, a) not in links for a, b in links)

    @property
    def kind(self) -> str:
        """A negative number marks what nobody injected: a process that died or was stopped from outside."""
        if self.event.fault < 0:
            return "real stop" if self.event.do == "pause" else "real crash"
        return "one-way " * self.one_way + self.event.do

    def targets(self, names: Sequence[str], most: int | None = 4) -> str:
        """The first `most` of them, or all."""
        event, one_way = self.event, self.one_way
        if event.nodes:
            return "messages from " * one_way + _few([names[node] for node in event.nodes], most)
        if one_way:
            return "messages " + _few([f"from {names[a]} to {names[b]}" for a, b in event.links], most)
        links = dict.fromkeys(tuple(sorted(link)) for link in event.links)
        return _few([f"the link between {names[a]} and {names[b]}" for a, b in links], most)

    def describe(self, names: Sequence[str]) -> str:
        until = "on" if self.stop_ms == inf else f"to {self.stop_ms:,.1f} ms"
        return f"{self.kind} of {self.targets(names)}, from {self.start_ms:,.1f} ms {until}"


def _few(labels: Sequence[str], most: int | None) -> str:
    more = len(labels) - len(labels[:most])
    return ", ".join(labels[:most]) + (f" and {more:,} more" if more else "")


def _whole(events: Sequence[FaultEvent]) -> list[FaultEvent]:
    """Each host logs a fault with its own nodes alone. Here those parts are one event again."""
    whole: dict[tuple[object, ...], FaultEvent] = {}
    for event in events:
        known = whole.get(key := (event.time, event.fault, event.do, event.undone, event.links), event)
        whole[key] = replace(known, nodes=tuple(sorted({*known.nodes, *event.nodes})))
    return list(whole.values())


def fault_intervals(events: Sequence[FaultEvent]) -> list[FaultInterval]:
    """In an order that does not depend on which host logged what."""
    found: list[FaultInterval] = []
    holding: dict[tuple[object, ...], FaultInterval] = {}
    for event in _whole(events):
        key = event.fault, event.nodes, event.links
        if not event.undone and key not in holding:  # every host logs a fault on links
            found.append(holding.setdefault(key, FaultInterval(event)))
        elif event.undone and key in holding:
            holding.pop(key).stop_ms = event.time / 1000
    return sorted(
        found, key=lambda each: (each.event.time, each.event.fault, each.event.nodes, each.event.links)
    )
