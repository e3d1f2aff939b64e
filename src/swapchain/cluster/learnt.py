"""What a cluster has learnt of its run. The map keeps it, so it outlives every shard and machine."""

from collections.abc import Collection
from typing import Final, NamedTuple, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from swapchain.formats.folder import EngineFacts, SeenSetback

_MOST_ERRORS: Final = 20  # each has a traceback
_GROWTH: Final = 1.01  # of the mistakes, for a decision of their own. That bounds the decisions

_Key = TypeVar("_Key")


class Counts(NamedTuple):
    """Of one shard, over all its starts."""

    messages: int = 0
    late: int = 0
    mistakes: int = 0  # of the user's own code

    @classmethod
    def total(cls, parts: Collection["Counts"]) -> "Counts":
        return cls(*map(sum, zip(*parts, strict=True)))


class Learnt(Struct, frozen=True, omit_defaults=True):
    """Merging only ever moves it forward, so a part may be repeated, or come late.

    A mistake of the user's code or a node's error fails the next `down`, and no later one. That `down` notes how many
    mistakes it has `reported`, and counts itself in `downs`. The texts of a part with fewer `downs` are out of date.
    """

    losses: dict[str, int] = {}  # each notice, and how many acknowledgements it has needed so far
    acknowledged: dict[str, int] = {}
    counts: dict[int, Counts] = {}  # by shard
    delivered: dict[int, int] = {}  # by site
    first_mistake: str | None = None
    node_errors: tuple[str, ...] = ()
    refusal_notes: dict[str, str] = {}
    setbacks: list[SeenSetback] = []  # of a run that goes back, whose checkpoints have all the rest
    evident: tuple[str, ...] = ()  # those of the `losses` that the audit sees for itself, and more exactly
    downs: int = 0
    reported: dict[int, int] = {}  # by shard

    def merged(self, other: "Learnt") -> "Learnt":
        counts = {n: Counts(*map(max, its, self.counts.get(n, its))) for n, its in other.counts.items()}
        spans = {(each.after, each.until) for each in self.setbacks}
        downs = max(self.downs, other.downs)
        current = [each for each in (self, other) if each.downs == downs]
        return Learnt(
            _highest(self.losses, other.losses),
            _highest(self.acknowledged, other.acknowledged),
            self.counts | counts,
            _highest(self.delivered, other.delivered),
            current[0].first_mistake or current[-1].first_mistake,
            tuple(dict.fromkeys(current[0].node_errors + current[-1].node_errors))[:_MOST_ERRORS],
            other.refusal_notes | self.refusal_notes,
            self.setbacks + [each for each in other.setbacks if (each.after, each.until) not in spans],
            tuple(dict.fromkeys(self.evident + other.evident)),
            downs,
            _highest(self.reported, other.reported),
        )

    def after_a_down(self) -> "Learnt":
        """The part which says that a summary has shown all this one's mistakes and errors."""
        reported = {number: its.mistakes for number, its in self.counts.items() if its.mistakes}
        return Learnt(downs=self.downs + 1, reported=reported)

    def of_one_shard(self) -> "Learnt":
        """For a backup: as if shard 0 had run all nodes all the time."""
        return replace(self, counts={0: self.total()}, reported={0: self._reported_mistakes()})

    def _reported_mistakes(self, but: Collection[int] = ()) -> int:
        return sum(
            min(its.mistakes, self.reported.get(n, 0)) for n, its in self.counts.items() if n not in but
        )

    def total(self, but: Collection[int] = ()) -> Counts:
        return Counts.total([its for number, its in self.counts.items() if number not in but])

    def unacknowledged(self) -> list[str]:
        return [loss for loss, needed in self.losses.items() if self.acknowledged.get(loss, 0) < needed]

    def unseen_losses(self) -> list[str]:
        """The audit must be told of these."""
        return [loss for loss in self.losses if loss not in self.evident]

    def is_news_after(self, before: "Learnt") -> bool:
        """Whether it is worth a decision. The other figures change all the time, and go along with any other."""

        def notices(its: Learnt) -> object:
            return its.losses, its.acknowledged, its.first_mistake, its.node_errors, its.downs

        return notices(self) != notices(before) or self.total().mistakes > _GROWTH * before.total().mistakes

    def add_to(self, facts: EngineFacts, but: Collection[int] = ()) -> None:
        """The counts of the shards in `but` are among the facts already."""
        counts, reported = self.total(but), self._reported_mistakes(but)
        facts.messages += counts.messages
        facts.late_messages += counts.late
        facts.policy_errors += counts.mistakes - reported
        facts.earlier_policy_errors += reported
        facts.first_policy_error = self.first_mistake or facts.first_policy_error
        facts.losses = list(dict.fromkeys([*self.unseen_losses(), *facts.losses]))
        facts.node_errors = list(dict.fromkeys([*self.node_errors, *facts.node_errors]))
        facts.refusal_notes = self.refusal_notes | facts.refusal_notes


class Acknowledge(Struct, tag=True):
    """To a host, which reports it until the map has it. Answered at once, with what its map has."""

    losses: dict[str, int]


def _highest(one: dict[_Key, int], other: dict[_Key, int]) -> dict[_Key, int]:
    return one | {key: value for key, value in other.items() if value > one.get(key, 0)}
