"""An owner's rules: to whom it sends, what is confirmed, and when it asks the council for another list."""

from dataclasses import dataclass
from math import inf
from typing import Final

from swapchain.cluster.choosing import choose, exchange
from swapchain.cluster.copies.messages import Ack
from swapchain.cluster.map import ListChange, Map, Shard

HOLDERS: Final = 2
# In wall seconds.
_PATIENCE: Final = 1.0  # with a silent holder. Each one doubles it, so that slow disks still get through
_MOST_PATIENCE: Final = 8.0
_CALM: Final = 30.0  # without one, after which it is halved again
_PROBATION: Final = 2.0  # for which a holder that was silent must keep up on trial. It doubles each time
_LONGEST_PROBATION: Final = 60.0
_FORGIVEN_AFTER: Final = 480.0  # from its last silence
_MISSED_AFTER: Final = 4.0
_STALLED_AFTER: Final = 12.0  # if it takes the call. Its host has said by then whether its disk hangs


@dataclass(eq=False, slots=True)
class Link:
    """To a machine that is listed, or is to be. What it has acknowledged is forgotten with the link."""

    rank: int
    heard_at: float
    attached: bool = False  # it has answered the present call, which needs no disk
    acknowledged: int = 0  # a batch
    whole_from: float = inf  # another
    answers_since: float = inf


class Owner:
    """It counts its batches on from `sent`. It confirms none until the council has agreed to a list of its epoch.

    A machine in a better zone is first sent the batches on `trial`, and no write waits for it. It takes a holder's
    place once its copy is whole, and it has kept up.
    """

    def __init__(self, shard: Shard, sent: int) -> None:
        self.shard = shard
        self.sent = sent
        self.confirmed = 0  # by the holders. The owner's own disk must have the batch too
        self.links: dict[int, Link] = {}
        self.trial: Link | None = None
        self.wants: ListChange | None = None
        self._changing = True
        self._stretch = 1.0
        self._silent_at: dict[int, float] = {}
        self._probation_s: dict[int, float] = {}  # unless the council has since lost the machine
        self._patience, self._calm_since, self._answered_at = _PATIENCE, 0.0, 0.0

    def receivers(self) -> list[Link]:
        """For any thread."""
        return [*filter(None, [self.trial]), *self.links.copy().values()]

    def next_batch(self) -> int:
        self.sent += 1
        return self.sent

    def acknowledge(self, link: Link, ack: Ack, now: float) -> None:
        link.acknowledged, link.heard_at = ack.number, now
        link.answers_since = min(link.answers_since, now)
        link.whole_from = min(link.whole_from, ack.number) if ack.whole else inf
        self._advance()

    def tick(self, map: Map, now: float) -> None:
        """It may add and remove `receivers`."""
        if (shard := map.in_force(self.shard.number, self.shard.epoch)) is None:
            return
        if shard.version != self.shard.version:
            self._changing, self.wants, self.trial = False, None, None
            self.links = {rank: link for rank, link in self.links.items() if rank in shard.copies}
        self.shard, self._stretch = shard, map.patience
        usable = map.fit() - {shard.rank, *map.leaving}
        kept = usable.intersection(self.links) - self._fallen_silent(now)
        self._probation_s = {
            rank: seconds
            for rank, seconds in self._probation_s.items()
            if rank in usable and now < self._silent_at[rank] + _FORGIVEN_AFTER
        }
        heirs = {
            r for r, _ in shard.heirs if r in usable and now > self._silent_at.get(r, -inf) + _MOST_PATIENCE
        }

        def cost(rank: int) -> tuple[float, bool, bool]:
            """A holder that has not kept it waiting is best, and then one that has little to fetch."""
            return self._silent_at.get(rank, -inf), rank not in shard.copies, rank not in shard.former

        def doubt(rank: int) -> tuple[float]:
            return (self._silent_at[rank] if rank in self._probation_s else -inf,)

        better = None
        if heirs - self.links.keys():  # they take the place of other holders
            kept = {*heirs, *choose(map, 1 + HOLDERS, kept, [shard.rank, *heirs])}
        elif kept == self.links.keys() and self.whole() == shard.version and not shard.heirs:
            better = exchange(map, [shard.rank, *kept], usable, shard.rank, cost)
        links = {r: Link(r, now) for r in heirs} | {r: k for r, k in self.links.items() if r in kept}
        trial = self._on_trial(better[1], now) if better else None
        if better and trial and self._has_passed(trial, now):
            del links[better[0]]
            links[trial.rank], trial = trial, None
        self.links, self.trial = links, trial
        for rank in choose(map, 1 + HOLDERS, usable, [shard.rank, *self.links], cost, doubt):
            self.links[rank] = Link(rank, now)
        if all(link.acknowledged for link in self.links.values()):
            self._answered_at = now
        self._advance()

    def whole(self) -> int:
        """The list's version if all its copies are whole, or else -1. A wipe makes one so only once it is confirmed."""
        links = self._listed()
        return self.shard.version if links and all(k.whole_from <= self.confirmed for k in links) else -1

    def misses(self, now: float) -> tuple[int, ...]:
        """The machines that hold it up, once it has tried the others too."""
        silent = (k for k in self.links.values() if not k.acknowledged and k.rank in self._silent_at)
        waited = (now - self._answered_at) / self._stretch
        return tuple(k.rank for k in silent if waited > (_STALLED_AFTER if k.attached else _MISSED_AFTER))

    def _on_trial(self, rank: int, now: float) -> Link | None:
        """A trial that fails holds nobody up, so it may begin again at once. Any other candidate comes first."""
        if self.trial is None or self.trial.rank != rank:
            return Link(rank, now)
        if self._is_silent(self.trial, now):
            self._silent_at[rank] = now
            return None
        return self.trial

    def _has_passed(self, trial: Link, now: float) -> bool:
        is_whole = trial.whole_from <= self.confirmed
        return is_whole and trial.heard_at >= trial.answers_since + self._probation_s.get(trial.rank, 0)

    def _is_silent(self, link: Link, now: float) -> bool:
        if link.acknowledged == self.sent:
            link.heard_at = now
        return now > link.heard_at + self._patience * self._stretch

    def _fallen_silent(self, now: float) -> set[int]:
        silent = {link.rank for link in self.links.values() if self._is_silent(link, now)}
        self._silent_at |= dict.fromkeys(silent, now)
        for rank in silent:
            self._probation_s[rank] = min(2 * self._probation_s.get(rank, _PROBATION / 2), _LONGEST_PROBATION)
        if silent or now > self._calm_since + _CALM:
            patience, self._calm_since = self._patience * (2 if silent else 0.5), now
            self._patience = min(max(patience, _PATIENCE), _MOST_PATIENCE)
        return silent

    def _listed(self) -> list[Link]:
        """Empty while nothing can be confirmed."""
        ranks = set(self.shard.copies) - {self.shard.rank}
        return [] if self._changing or ranks - self.links.keys() else [self.links[rank] for rank in ranks]

    def _advance(self) -> None:
        """Once it has asked, the council may agree at any moment. So the old list confirms nothing after that."""
        if listed := self._listed():
            self.confirmed = max(self.confirmed, min(link.acknowledged for link in listed))
        wanted = self.shard.rank, *sorted(self.links)
        least = min((link.acknowledged for link in self.links.values()), default=0)
        if least and (self._changing or set(wanted) != set(self.shard.copies)):
            self._changing = True
            if least >= self.confirmed:
                self.wants = ListChange(self.shard.version, wanted)
