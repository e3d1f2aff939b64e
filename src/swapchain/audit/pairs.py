"""Holds one ledger's pairs against what the hardware did, and lays out its requests and pairs as rows."""

from math import nan
from typing import Any

from swapchain.audit.disturbances import drain_trouble
from swapchain.audit.findings import Heading, ms
from swapchain.audit.rows import NEVER, NONE, REFUSED, End
from swapchain.audit.stories import Placed, Stories, Story
from swapchain.audit.tellings import Tellings, corrected
from swapchain.audit.verdicts import Verdicts
from swapchain.formats import entries as e

_BASES = {number: name for name, number in e.BASES.items()}
_UNSEEN = End(0, 0, 0, 0, 0, False, 0, NONE, NEVER, NONE, 0, 0, 0, nan, nan)


class Pairs:
    def __init__(self, stories: Stories, tellings: Tellings, ends: list[End]) -> None:
        self._stories, self._tellings, self._ledger = stories, tellings, stories.ledger
        self._ends = [{end.chain: end for end in ends if end.node == node} for node in self._ledger.nodes]
        opened = {end.chain for end in ends if end.opened < NEVER}
        # A late commit may shorten the hold. Only where nothing at all was lost or late is all of it owed.
        world = self._ledger.world
        self._on_time = not (world.faults or world.scenario.faults or drain_trouble(world))
        self._chains = sorted(opened | stories.delivered.keys() | stories.voided.keys())

    def check(self, drained: bool, verdicts: Verdicts) -> list[tuple[Any, ...]]:
        """Returns the `PAIR` rows."""
        rows = []
        for chain in self._chains:
            both = self._ends[0].get(chain, _UNSEEN), self._ends[1].get(chain, _UNSEEN)
            placed = self._stories.delivered.get(chain)
            for side, end in enumerate(both):
                if end.opened < NEVER and end.opened > self._ledger.lost_at:
                    self._check_open(end, side, must_void=drained and placed is None)
                if placed:
                    self._check_delivered(placed, end, side)
            if not placed and self._ledger.world.strict:
                verdicts.check(chain, both)
            rows.append(self._row(chain, both, placed))
        return rows

    def _check_open(self, end: End, side: int, must_void: bool) -> None:
        story, survey = self._stories.requests.get(end.request), self._ledger.surveys[side]

        def words(but: str) -> str:
            what = f"{self._ledger.world.name(end.node)} opened pair {end.chain} at {ms(end.opened)}"
            return f"{what} for request {end.request}, but {but}"

        def wrong(heading: Heading, but: str) -> None:
            self._ledger.report(heading, end.opened, words(but))

        if story and story.submitted <= self._ledger.lost_at:
            return
        if not (story and story.entry) or end.opened < story.accepted:
            wrong("outcome", "that was not accepted yet")
        elif end.opened > story.told[side]:
            wrong("outcome", f"had been told its outcome at {ms(story.told[side])}")
        elif end.expiry > story.entry.deadline:
            wrong("outcome", f"its lease ran past the deadline of {ms(story.entry.deadline)}")
        elif self._on_time and end.opened + story.entry.hold > end.expiry:
            wrong("use", f"less than the hold of {ms(story.entry.hold)} was left of its lease")
        elif story.entry.measure or (story.entry.confirmed and end.grade != e.CONFIRMED):
            wrong("use", f"that does not take a {e.GRADES[end.grade]} pair")
        stayed_up = not survey.gaps and survey.boots[-1] <= end.opened
        if must_void and stayed_up and end.chain not in self._tellings.voided[side]:
            but = "was told neither that it was delivered nor that it was void"
            self._tellings.report_untold("outcome", side, self._stories.voided_at(end.chain), words(but))

    def _check_delivered(self, placed: Placed, end: End, side: int) -> None:
        entry = placed.entry

        def wrong(heading: Heading, but: str) -> None:
            who = self._ledger.world.name(self._ledger.nodes[side])
            when = min(placed.agreed, end.opened)
            self._ledger.report(heading, when, f"pair {entry.chain} is delivered, but at {who} {but}")

        measured, story = entry.grade == e.MEASURED, self._stories.requests.get(entry.request)
        asked = story.entry if story else None
        if end is _UNSEEN:
            if not self._ledger.surveys[side].gaps:
                wrong(
                    "use", "no half joined to the other end was measured" if measured else "it never opened"
                )
        elif end.grade != entry.grade or (not measured and end.request != entry.request):
            wrong("outcome", f"it was a {e.GRADES[end.grade]} pair for request {end.request}")
        elif measured and (end.basis, end.bit) != (entry.bases[side], entry.bits[side]):
            wrong("physics", f"the hardware gave bit {end.bit} in basis {end.basis}, against {entry}")
        elif asked and measured and not (asked.measure and _BASES.get(end.basis, "?") in asked.bases):
            wrong("outcome", f"it was measured in basis {end.basis}, which its request did not ask for")
        elif end.joined and (side == 0 or self._ledger.world.strict):
            least = asked.min_fidelity if asked else 0
            least = max(least, self._ledger.world.least_fidelity.get(story.client, 0) if story else 0)
            claimed = 0 if side else entry.fidelity  # the ledger has the sequencer's claim
            if entry.correction != end.correction and side == 0:
                wrong("physics", f"the swaps give correction {end.correction}, not {entry.correction}")
            elif max(claimed, least) > end.ceiling:
                words = f"{entry.fidelity:.5f} was claimed and {least:.5f} asked for"
                wrong("physics", f"its fidelity was at most {end.ceiling:.5f}, where {words}")

    def _row(self, chain: int, both: tuple[End, End], placed: Placed | None) -> tuple[Any, ...]:
        first, second = both
        seen = second if first is _UNSEEN else first
        opened = [NONE if end.opened == NEVER else end.opened for end in both]
        blind = any(end is _UNSEEN and s.gaps for end, s in zip(both, self._ledger.surveys, strict=True))
        one_sided = opened.count(NONE) == 1 and not blind
        request, grade, correction = seen.request, seen.grade, seen.correction
        bases, bits = (first.basis, second.basis), (first.bit, second.bit)
        position, agreed, claimed = NONE, NONE, nan
        if chain in self._stories.voided:
            request = self._stories.voided[chain].request
        if placed and placed.agreed < NEVER:
            entry, position, agreed = placed
            request, grade, correction, claimed = entry.request, entry.grade, entry.correction, entry.fidelity
            if grade == e.MEASURED:
                bases, bits = entry.bases, entry.bits
            if request in self._stories.requests:
                self._stories.requests[request].hops = seen.hops
        return (
            chain, request, self._ledger.nodes, seen.hops, grade, position, chain in self._stories.voided,
            one_sided, (first.loaded, second.loaded), opened, seen.expiry, agreed, seen.fidelity, claimed,
            correction, bases, corrected(bits, bases, correction),
        )  # fmt: skip


def request_row(story: Story, nodes: tuple[int, int]) -> tuple[Any, ...]:
    """A `REQUEST` row. An outcome that is on one disk only does not count yet."""
    outcome, reason, ended = e.OPEN, 0, NEVER
    if story.refused < NEVER:
        outcome, reason, ended = REFUSED, story.reason, story.refused
    elif story.settled < NEVER:
        told = story.told[story.origin]
        outcome, reason, ended = story.outcome, story.reason, told if told < NEVER else story.settled
    wait = ended - story.submitted if max(ended, story.submitted) < NEVER else NONE
    times = [NONE if time == NEVER else time for time in (story.submitted, story.accepted, ended)]
    return (
        story.id, nodes[story.origin], nodes[1 - story.origin], story.client, story.measure,
        story.entry.pairs if story.entry else 0, story.pairs, story.hops, *times, wait, outcome, reason,
    )  # fmt: skip
