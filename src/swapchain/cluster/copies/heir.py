"""The start of an epoch: it fences the copies, chooses each site's last write, and fetches its file up to there."""

from collections.abc import Callable, Collection, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from time import sleep
from typing import Final, TypeVar

from msgspec import Struct

from swapchain.cluster.copies.choice import (
    Answers,
    is_certain,
    is_enough,
    latest_first,
    listed_tips,
    mark_of,
    witnesses,
)
from swapchain.cluster.copies.estate import Estate
from swapchain.cluster.copies.fetch import end_at
from swapchain.cluster.copies.messages import Gathered, GetTips, Stamp, Tip
from swapchain.cluster.copies.owner import HOLDERS
from swapchain.cluster.copies.sources import Hosts, keepers
from swapchain.cluster.map import Review, Shard
from swapchain.storage.store import NumberedWrite, Store

_THREADS: Final = 4  # each file waits for several syncs
_RETRY_S: Final = 0.1

_T = TypeVar("_T")


class Found(Struct):
    mark: int = 0  # no earlier epoch has used this time, or a later one
    was_old: bool = False  # the shard's folder lacked something
    last: dict[int, NumberedWrite] = {}  # by site
    lost: list[int] = []  # the sites of which no whole copy was left
    trusted: set[int] = set()  # the ranks whose folders it could not check against all the others
    doubted: set[int] = set()  # the sites whose latest writes may be gone with no sign of that


class Heir:
    """`call` opens new connections. `wait` is told the ranks of which one must answer before it can go on.

    It does without the `slow` machines if it can, just as if they were lost.
    """

    def __init__(
        self, shard: Shard, own: Estate, call: Callable[[], Hosts], wait: Callable[[Collection[int]], None],
        review: Review, slow: Collection[int] = (),
    ) -> None:  # fmt: skip
        self._shard, self._own, self._call, self._wait = shard, own, call, wait
        self._review, self._slow = review, slow
        served = max([shard.served, *(each.served for each in shard.earlier)])
        self._had_ledgers = bool(served or shard.version)
        self._served = served if shard.version else 0  # a backup's shard has served without any copies
        self._ranks = sorted(keepers(shard, shard.rank), key=lambda rank: rank in slow)

    def gather(self, tip: tuple[int, int], sites: list[int], note: Callable[[Found], object]) -> Found:
        """What it has found is given to `note` before the folder counts as a copy, so that no crash hides a loss."""
        shard, own, found = self._shard, self._own, Found()
        own.withdraw({*sites} - {write.site for write in own.last_writes(sites, {*sites})})
        while silent := self._try(sites, found):
            self._wait(silent)
            sleep(_RETRY_S)
        note(found)
        own.set_stamp(Stamp(tip, shard.epoch, shard.version, found.mark))
        own.reinstate(sites)
        while True:
            with closing(self._call()) as hosts:
                hosts.ask(shard.rank, Gathered(shard.number, shard.epoch), None)
            if not hosts.silent:
                return found
            sleep(_RETRY_S)

    def _try(self, sites: list[int], found: Found) -> set[int]:
        """Returns the ranks that it needed in vain."""
        shard, request = self._shard, GetTips(self._shard.number, self._shard.epoch, set(sites))
        answers: dict[int, dict[int, Tip]] = {}
        with closing(self._call()) as hosts:
            for is_slow in False, True:
                ranks = [rank for rank in self._ranks if (rank in self._slow) == is_slow]
                if ranks and not (is_slow and self._are_certain(answers)):
                    heard = self._at_once(lambda rank: hosts.ask(rank, request, dict[int, Tip]), ranks)
                    answers |= {
                        rank: tips for rank, tips in zip(ranks, heard, strict=True) if tips is not None
                    }
        enough = all(is_enough(answers, shard.copies, node) for node in shard.nodes)
        if not enough or (shard.unlisted and not answers.keys() >= {*shard.copies}):
            return hosts.silent & {*shard.copies}
        found.mark, found.lost = mark_of(answers), []
        found.was_old |= self._own.stamp().epoch < self._served

        def fetch_some(first: int) -> set[int]:
            with closing(self._call()) as hosts:
                fetch = partial(self._fetch, answers, hosts, found)
                done = all(self._own.fill(site, partial(fetch, site)) for site in sites[first::_THREADS])
            return set() if done else hosts.silent

        return set[int]().union(*self._at_once(fetch_some, range(_THREADS)))

    def _are_certain(self, answers: Answers) -> bool:
        shard = self._shard
        of_nodes = (listed_tips(answers, shard.copies, node).values() for node in shard.nodes)
        return not shard.unlisted and all(
            any(is_certain(tip, self._review) for tip in its) for its in of_nodes
        )

    @staticmethod
    def _at_once(work: Callable[[int], _T], shares: Sequence[int]) -> list[_T]:
        with ThreadPoolExecutor(len(shares)) as pool:
            return list(pool.map(work, shares))

    def _fetch(self, answers: Answers, hosts: Hosts, found: Found, site: int, store: Store) -> bool:
        """Only if every machine has answered does it go on without a write that may have been confirmed."""
        ended = self._own.ended()  # up to then, only this file was lost
        for write in (tip.write for tip in latest_first(answers, site)):
            found.was_old |= write.time > ended and not store.holds(write.before)
            if end_at(store, site, write[1:3], [write], hosts.sources(self._ranks)):
                break
            if hosts.silent:
                return False
        found.last[site] = store.last_write(site)
        self._judge(site, answers, found)
        return True

    def _judge(self, site: int, answers: Answers, found: Found) -> None:
        """Note what the operator must be told. A snapshot looks the same as a folder after a power cut."""
        shard, last, listed = self._shard, found.last[site], listed_tips(answers, self._shard.copies, site)
        if (given_up := bool(shard.unlisted and shard.unlisted.lost)) or not listed:
            found.lost += [site] * (given_up or self._had_ledgers)
            return
        latest, copies = latest_first(answers, site)[0], min(len(shard.copies), 1 + HOLDERS)
        if last[1:3] != latest.write[1:3] or latest.stamp.epoch < self._served:
            found.lost.append(site)
        elif not latest.stamp.epoch or any(is_certain(tip, self._review) for tip in listed.values()):
            return
        elif sound := witnesses(listed, last, max(self._served, 1)):
            if len(sound) < copies:
                found.trusted.update(sound)
                # Two copies agree by chance only if both are old, or the council has forgotten a later list.
                # A later epoch would have left its ledgers in some machine's folder.
                review = self._review
                forgot = (
                    review.doubted_by
                    and not review.had_all_folders
                    and latest.stamp.epoch <= review.last_epoch
                )
                # A folder that was closed in order has all of the last epoch, which a snapshot of a live one lacks.
                is_alone = len(sound) == 1 and not (
                    shard.rank in sound and self._own.ended() >= max(last.time, 0)
                )
                found.doubted.update([site] if is_alone or forgot else ())
        elif len(listed) < copies or not self._own.is_put_back():
            found.lost.append(site)  # unless the whole cluster is restored, which has its own warning
