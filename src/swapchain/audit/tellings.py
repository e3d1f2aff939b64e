"""Holds what the two ends' applications were told against their ledger: the last three promises."""

from collections import Counter
from collections.abc import Iterable
from typing import Final

from swapchain.audit.findings import Heading, ms
from swapchain.audit.rows import NEVER
from swapchain.audit.stories import Stories, Story
from swapchain.formats import entries as e
from swapchain.formats import records as r

# An `ACT` row as a tuple. The checks on ledgers follow one request at a time.
Act = tuple[int, int, int, int, int, int, int, int, int, int, int, int]
TIME: Final = 0
KIND: Final = 7
NODE: Final = 8
LIFE: Final = 9


def corrected(bits: tuple[int, int], bases: tuple[int, int], correction: int) -> tuple[int, int]:
    """The bits that the two applications get."""
    return bits[0], bits[1] ^ (correction & bases[1]).bit_count() & 1


class Tellings:
    def __init__(self, stories: Stories, acts: Iterable[Act]) -> None:
        """`acts` are the submissions, and then all that each end was told, in its order."""
        self._stories, self._ledger = stories, stories.ledger
        self._requests, self._clock_error = stories.requests, stories.ledger.world.clock_error
        self._handed: list[set[int]] = [set(), set()]
        self.voided: list[dict[int, int]] = [{}, {}]  # when each end was first told
        self.gone: set[int] = set()  # requests and pairs that were told of, and then lost with both disks
        self._places = [(0, -1), (0, -1)]  # each end's life, and the last position that it was told in it
        self._heard_until = [-NEVER, -NEVER]  # when the last outcome that each end was told was agreed
        self._retellings: Counter[tuple[int, int, int]] = Counter()
        follower = self._ledger.nodes[1]
        for act in acts:
            kind, end = act[KIND], 1 if act[NODE] == follower else 0
            if kind == r.ACCEPT:
                self._accept(act, end)
            elif kind == r.DELIVER:
                self._deliver(act, end)
            elif kind == r.OUTCOME:
                self._outcome(act, end)
            elif kind == r.SUBMIT:
                self._submit(act, end)
            elif kind == r.REFUSE:
                self._refuse(act, end)
            else:
                self._void(act, end)

    def _wrong(self, heading: Heading, act: Act, what: str, but: str) -> None:
        if act[TIME] <= self._ledger.lost_at:
            self.gone.add(act[1])
            return
        who = self._ledger.world.name(act[NODE])
        self._ledger.report(heading, act[TIME], f"{who} was told at {ms(act[TIME])} that {what}, but {but}")

    def _is_gone(self, story: Story, act: Act) -> bool:
        """If the request was lost with both disks, what the applications were told is all that is left."""
        gone = story.entry is None and act[TIME] <= self._ledger.lost_at
        if gone:
            self.gone.add(story.id)
        return gone

    def _early(self, agreed: int) -> str:
        return (
            f"it was on both disks only at {ms(agreed)}" if agreed < NEVER else "it was never on both disks"
        )

    def _story(self, request: int, origin: int) -> Story:
        story = self._requests.get(request)
        if story is None:
            story = self._requests[request] = Story(request, origin)
        return story

    def _origin(self, request: int) -> int:
        return 1 if request % e.ID_NODES == self._ledger.nodes[1] else 0

    def _submit(self, act: Act, end: int) -> None:
        story = self._story(act[1], end)
        if story.submitted == NEVER:
            story.submitted, story.client = act[TIME], act[2]
            story.measure = story.measure if story.entry is not None else act[6] & 1 == 1
        else:
            story.repeats += 1
        story.submit_life = act[LIFE]

    def _refuse(self, act: Act, end: int) -> None:
        story, reason = self._story(act[1], end), act[5]
        if story.submit_life > act[LIFE]:
            return  # the site died as it refused, so its client asked again
        if story.entry and story.accepted < NEVER:
            self._wrong("outcome", act, f"request {story.id} was refused", "it is in the ledger")
            return
        story.refused, story.reason = min(story.refused, act[TIME]), reason
        if not reason:
            self._wrong("dropped", act, f"request {story.id} was refused", "not why")

    def _accept(self, act: Act, end: int) -> None:
        story = self._story(act[1], self._origin(act[1]))
        story.accept_life[end] = act[LIFE]
        if self._is_gone(story, act):
            story.accepted = min(story.accepted, act[TIME])
        if act[TIME] < story.accepted:
            self._wrong("outcome", act, f"request {story.id} was accepted", self._early(story.accepted))

    def _outcome(self, act: Act, end: int) -> None:
        time, request, _, _, _, reason, outcome, _, _, life, _, _ = act
        story = self._story(request, self._origin(request))
        if self._is_gone(story, act):
            story.outcome, story.reason, story.settled = outcome, reason, min(story.settled, time)
        but = ""
        if outcome != story.outcome or reason != story.reason:
            but = f"the ledger has it {_outcome(story.outcome, story.reason)}"
        elif time < story.settled:
            but = self._early(story.settled)
        elif story.outcome_life[end] == life:
            self._retellings[request, end, life] += 1
            if self._retellings[request, end, life] > (story.repeats if end == story.origin else 0):
                but = f"it had been told so at {ms(story.told[end])}, and had not asked again"
        elif outcome == e.EXPIRED and story.entry and time + self._clock_error < story.entry.deadline:
            but = f"its deadline was {ms(story.entry.deadline)}"
        if but:
            self._wrong("outcome", act, f"request {request} was {_outcome(outcome, reason)}", but)
        if story.settled < NEVER:
            self._heard_until[end] = max(self._heard_until[end], story.settled)
        story.outcome_life[end], story.told[end] = life, min(story.told[end], time)

    def _deliver(self, act: Act, end: int) -> None:
        time, chain, request, low, _, high, flags, _, _, life, _, _ = act
        position, placed = low + (high << 16), self._stories.delivered.get(chain)
        story, handed = self._requests.get(request), self._handed[end]
        asked_again = story is not None and story.repeats > 0 and chain in handed
        last_life, last = self._places[end]
        follows = life == last_life and (position == last + 1 or self._only_lost_between(last, position))
        if follows or not asked_again:
            self._places[end] = life, position
            if life == last_life and not follows:
                self._wrong_pair("order", act, position, f"the one before was at place {last}")
        handed.add(chain)
        if placed is None or placed.request != request:
            self._wrong_pair("outcome", act, position, f"the ledger has no such pair for request {request}")
        elif position != placed.position:
            self._wrong_pair("order", act, position, f"the ledger has it at place {placed.position}")
        elif time < placed.agreed:
            self._wrong_pair("outcome", act, position, self._early(placed.agreed))
        elif story is not None and story.outcome_life[end] == life and not story.repeats:
            but = f"had been told at {ms(story.told[end])} that its request had ended"
            self._wrong_pair("outcome", act, position, but)
        elif placed.grade == e.MEASURED:
            bases, bits = (
                placed.entry.bases,
                corrected(placed.entry.bits, placed.entry.bases, placed.entry.correction),
            )
            basis, bit = (bases[1], bits[1]) if end else (bases[0], bits[0])
            if flags != bit + 2 * basis:
                but = f"got bit {flags & 1} in basis {flags >> 1}, not {bit} in basis {basis}"
                self._wrong_pair("physics", act, position, but)

    def _only_lost_between(self, last: int, position: int) -> bool:
        """Nobody is told of a pair whose request was lost with both disks."""
        if self._ledger.lost_at < 0 or position <= last:
            return False
        between = (pair for pair in self._stories.delivered.values() if last < pair.position < position)
        stories = (self._requests.get(pair.request) for pair in between)
        return all(story is None or story.entry is None for story in stories)

    def _wrong_pair(self, heading: Heading, act: Act, position: int, but: str) -> None:
        self._wrong(heading, act, f"pair {act[1]} was delivered at place {position}", but)

    def _void(self, act: Act, end: int) -> None:
        self.voided[end].setdefault(act[1], act[TIME])
        agreed = self._stories.voided_at(act[1])
        if act[TIME] < agreed:
            self._wrong("outcome", act, f"pair {act[1]} was void", self._early(agreed))

    def check_complete(self) -> None:
        """After a drained run, every request has been answered, and both ends have been told."""
        ledger = self._ledger
        for story in self._requests.values():
            if story.refused < NEVER or self._lost(story):
                continue
            if story.entry is None:
                self._check_answered(story)
            elif story.settled == NEVER:
                words = f"request {story.id}, accepted at {ms(story.accepted)}, has no outcome on both disks"
                ledger.report_unfinished(
                    "outcome" if story.accepted < NEVER else "dropped", story.accepted, words
                )
            else:
                self._check_told(story)
        self._check_handed()

    def _check_handed(self) -> None:
        ledger = self._ledger
        for end, survey in enumerate(ledger.surveys):
            since = survey.boots[-1] if len(survey.boots) > 1 else -NEVER
            for chain in () if survey.gaps else self._stories.delivered.keys() - self._handed[end]:
                placed = self._stories.delivered[chain]
                story = self._requests.get(placed.request)
                if story and self._listening(story, end) and since < story.submitted < NEVER:
                    who = ledger.world.name(survey.node)
                    self.report_untold(
                        "order", end, placed.agreed, f"{who} was never told of delivered pair {chain}"
                    )

    def report_untold(self, heading: Heading, end: int, agreed: int, words: str) -> None:
        """An end hears the sequencer's entries in order, so once it has heard a later one, no more time would help."""
        ledger = self._ledger
        (ledger.report if agreed < self._heard_until[end] else ledger.report_unfinished)(
            heading, agreed, words
        )

    def _lost(self, story: Story) -> bool:
        return (
            min(min(story.submitted, story.accepted), min(story.told[0], story.told[1]))
            <= self._ledger.lost_at
        )

    def _listening(self, story: Story, end: int) -> bool:
        """An end that restarts is not told what it missed, unless it has been told of the request since."""
        life = len(self._ledger.surveys[end].boots)
        asked = end == story.origin and story.submit_life == life
        return life <= 1 or asked or story.accept_life[end] == life

    def _check_answered(self, story: Story) -> None:
        survey = self._ledger.surveys[story.origin]
        if story.submitted == NEVER or any(stop >= story.submitted for _, stop in survey.gaps):
            return
        if story.submit_life < len(survey.boots):
            stopped = any(story.submitted <= seal <= survey.boots[-1] for seal in survey.seals)
            if story.client == r.OUTSIDE or stopped:
                return  # the client's connection broke, so it was not left waiting
        who = self._ledger.world.name(survey.node)
        words = f"{who} neither refused nor entered request {story.id}, submitted at {ms(story.submitted)}"
        self._ledger.report_unfinished("dropped", story.submitted, words)

    def _check_told(self, story: Story) -> None:
        for end in range(2):
            accept, outcome = story.accept_life[end], story.outcome_life[end]
            if (
                not (accept and outcome)
                and not self._ledger.surveys[end].gaps
                and self._listening(story, end)
            ):
                what = "accepted" if outcome else _outcome(story.outcome, story.reason)
                who = self._ledger.world.name(self._ledger.nodes[end])
                words = f"{who} was never told that request {story.id} was {what}"
                self.report_untold("outcome", end, story.settled, words)


def _outcome(outcome: int, reason: int) -> str:
    words = e.OUTCOMES[outcome] if outcome < len(e.OUTCOMES) else f"outcome {outcome}"
    return f"{words} ({e.REASONS[reason]})" if 0 < reason < len(e.REASONS) else words
