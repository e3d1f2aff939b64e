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
_AVOIDED_FOR: Final = 15.0  # a holder that was silent, however well its zone fits. It doubles each time
_LONGEST_AVOIDED: Final = 480.0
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


class Owner:
    """It counts its batches on from `sent`. It confirms none until the council has agreed to a list of its epoch."""

    def __init__(self, shard: Shard, sent: int) -> None:
        self.shard = shard
        self.sent = sent
        self.confirmed = 0  # by the holders. The owner's own disk must have the batch too
        self.links: dict[int, Link] = {}
        self.wants: ListChange | None = None
        self._changing = True
        self._stretch = 1.0
        self._silent_at: dict[int, float] = {}
        self._avoided_s: dict[int, float] = {}  # from then on, unless the council has since lost the machine
        self._patience, self._calm_since, self._answered_at = _PATIENCE, 0.0, 0.0

    def next_batch(self) -> int:
        self.sent += 1
        return self.sent

    def acknowledge(self, link: Link, ack: Ack, now: float) -> None:
        link.acknowledged, link.heard_at = ack.number, now
        link.whole_from = min(link.whole_from, ack.number) if ack.whole else inf
        self._advance()

    def tick(self, map: Map, now: float) -> None:
        """It may add and remove `links`."""
        if (shard := map.in_force(self.shard.number, self.shard.epoch)) is None:
            return
        if shard.version != self.shard.version:
            self._changing, self.wants = False, None
            self.links = {rank: link for rank, link in self.links.items() if rank in shard.copies}
        self.shard, self._stretch = shard, map.patience
        usable = map.fit() - {shard.rank, *map.leaving}
        kept = usable.intersection(self.links) - self._fallen_silent(now)
        self._avoided_s = {rank: seconds for rank, seconds in self._avoided_s.items() if rank in usable}
        avoided = {rank for rank, seconds in self._avoided_s.items() if now < self._silent_at[rank] + seconds}
        heirs = {
            r for r, _ in shard.heirs if r in usable and now > self._silent_at.get(r, -inf) + _MOST_PATIENCE
        }

        def cost(rank: int) -> tuple[float, bool, bool]:
            """A holder that has not kept it waiting is best, and then one that has little to fetch."""
            return self._silent_at.get(rank, -inf), rank not in shard.copies, rank not in shard.former

        def doubt(rank: int) -> tuple[float]:
            return (self._silent_at[rank] if rank in avoided else -inf,)

        if heirs - self.links.keys():  # they take the place of other holders
            kept = {*heirs, *choose(map, 1 + HOLDERS, kept, [shard.rank, *heirs])}
        elif kept == self.links.keys() and self.whole() == shard.version and not shard.heirs:
            # Only one holder at a time makes way for one in a better zone, so that two copies are always whole.
            better = exchange(map, [shard.rank, *kept], usable - avoided, shard.rank, cost)
            kept.difference_update(better[:1] if better else ())
        self.links = {r: Link(r, now) for r in heirs} | {r: k for r, k in self.links.items() if r in kept}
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

    def _fallen_silent(self, now: float) -> set[int]:
        for link in self.links.values():
            if link.acknowledged == self.sent:
                link.heard_at = now
        silent = {k.rank for k in self.links.values() if now > k.heard_at + self._patience * self._stretch}
        self._silent_at |= dict.fromkeys(silent, now)
        for rank in silent:
            self._avoided_s[rank] = min(2 * self._avoided_s.get(rank, _AVOIDED_FOR / 2), _LONGEST_AVOIDED)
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
