"""What the outside clients of one case saw, and which faults could explain it."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from swapchain.client_protocol import messages
from swapchain.explore.case import Script
from swapchain.explore.client import Received
from swapchain.formats.folder import FaultEvent
from swapchain.formats.scenario_model import Scenario, micros
from swapchain.protocol.interfaces import NEVER
from swapchain.runtime.faults import KILLS

DISK_LOSSES: Final = ("wipe", "rollback")

Ledger = frozenset[str]  # its two sites


class Outage(NamedTuple):
    """A fault's hold on the network, until the last message that it delayed has arrived."""

    start: int
    end: int
    do: str
    nodes: frozenset[str]


@dataclass
class PairHistory:
    request: str
    ledger: Ledger
    openings: dict[str, Received] = field(default_factory=dict)  # by site
    verdicts: dict[str, Received] = field(default_factory=dict)

    def void(self) -> bool:
        return any(isinstance(line.message, messages.Void) for line in self.verdicts.values())


class History:
    def __init__(self, scenario: Scenario, script: Script, events: list[FaultEvent], lines: list[Received]):
        self.scenario = scenario
        self.script = script
        self.lines = lines
        self.outages = list(_outages(scenario, events))
        self.pairs: dict[str, PairHistory] = {}
        self.accepted: dict[str, Received] = {}  # by request, at either site
        self.endings: dict[str, dict[str, Received]] = defaultdict(dict)  # by request and site
        self._answers: dict[tuple[str, str], list[int]] = defaultdict(list)  # by site and peer
        for line in self.lines:
            self._take(line)
        self.lost = {ledger for ledger in map(frozenset, self._answers) if self.may_be_lost(ledger)}

    def _take(self, line: Received) -> None:
        message = line.message
        if isinstance(message, messages.Opened | messages.Delivered | messages.Void):
            pair = PairHistory(message.request, frozenset((line.site, message.peer)))
            pair = self.pairs.setdefault(message.pair, pair)
            (pair.openings if isinstance(message, messages.Opened) else pair.verdicts).setdefault(
                line.site, line
            )
        elif isinstance(message, messages.Accepted):
            self.accepted[message.request] = line
        elif isinstance(message, messages.Ended):
            self.endings[message.request].setdefault(line.site, line)
        elif isinstance(line.command, messages.Ask):
            self._answers[line.site, line.command.peer].append(line.time)

    def restorations(self, site: str, peer: str) -> list[tuple[int, int]]:
        """For each time that the site lost its disk: when, and when it next answered about the peer."""
        losses = [each.start for each in self.outages if each.do in DISK_LOSSES and site in each.nodes]
        answers = self._answers[site, peer]
        return [(lost, next((time for time in answers if time > lost), NEVER)) for lost in losses]

    def may_be_lost(self, ledger: Ledger, until: int = NEVER) -> bool:
        """Whether one end lost its disk before the other had its own back."""
        a, b = ledger
        return any(
            lost <= other_back and other_lost <= back and max(lost, other_lost) <= until
            for lost, back in self.restorations(a, b)
            for other_lost, other_back in self.restorations(b, a)
        )

    def disturbed(self, start: int, end: int) -> bool:
        return any(each.start <= end and start <= each.end for each in self.outages)

    def stopped(self, site: str, start: int, end: int, by: tuple[str, ...] = KILLS) -> bool:
        return any(
            each.do in by and site in each.nodes and each.start <= end and start <= each.end
            for each in self.outages
        )

    def longest_fault_free(self, start: int, end: int) -> int:
        """The longest time in this span during which no fault held and no disk was full."""
        spans = [(each.start, each.end) for each in self.outages]
        spans += [(micros(full.at_ms), micros(full.at_ms + full.for_ms)) for full in self.script.full_disks]
        longest = 0
        for first, last in [*sorted(spans), (NEVER, NEVER)]:
            longest, start = max(longest, min(first, end) - start), max(start, last)
        return longest


def _outages(scenario: Scenario, events: list[FaultEvent]) -> Iterator[Outage]:
    for number, fault in enumerate(scenario.faults):
        fired = [event for event in events if event.fault == number and not event.undone]
        lasts = NEVER if fault.for_ms is None else micros(fault.for_ms) + micros(fault.by_ms)
        for event in fired:
            names = frozenset(scenario.nodes[node].name for node in event.nodes)
            yield Outage(event.time, min(event.time + lasts, NEVER), fault.do, names)
        if fault.when == "after_swap":  # the relay holds back its results until it dies
            died = max(event.time for event in fired) if len(fired) >= len(fault.nodes) else NEVER
            yield Outage(micros(fault.at_ms), died, "hold back", frozenset())
