"""A host's record of how long its machine has lately kept programs waiting. It has no clock and does no I/O.

`host/disk_watch.py` and `host/core_watch.py` measure, and `decisions/slowness.py` compares the machines. Each host
keeps its own record, so that an election neither delays a verdict nor begins a probation anew.
"""

from collections import deque
from collections.abc import Mapping
from math import ceil
from typing import Final

from msgspec import Struct

from swapchain.cluster.health import SOUND, Health, Lag

# Shorter waits count as this long. They do little harm, however they compare.
NEGLIGIBLE: Final = Lag(sync_s=0.010, core_s=0.003)
SLOW: Final = 4  # times the usual lag, above which a machine is found slow
_FORGIVEN_AFTER: Final = 3600.0  # wall seconds
_EXTRA_SAMPLES: Final = 2  # that are recent, beyond one for each second of the wait for a takeover
_MOST_SAMPLES: Final = 600


class LagReport(Struct, frozen=True, omit_defaults=True):
    least: Lag  # of the recent samples. A machine is judged by this, so a short spell counts for nothing
    usual: Lag  # their median, or the latest if that is longer. The other machines are judged against this
    # While any machine is slow, the median and the 90th percentile of the samples of one whole probation.
    median: Lag = NEGLIGIBLE
    high: Lag = NEGLIGIBLE
    idle: bool = False  # it has had no nodes and no copies during the recent samples
    waited: bool = False  # it has been on probation for long enough, with this host
    forgiven: bool = False  # it has slowdowns in the map, but has long been in service again


class LagRecord:
    """Each kind of sample comes about once a second, and may come from a thread of its own."""

    def __init__(self, rank: int, now: float) -> None:
        self._rank = rank
        self._syncs, self._cores = deque[float](maxlen=_MOST_SAMPLES), deque[float](maxlen=_MOST_SAMPLES)
        self._unexplained = deque[float](maxlen=_MOST_SAMPLES)  # of the waits for a core, by its own load
        self._syncing_since: float | None = None
        self._idle_syncs = 0
        self._slow, self._since = False, now  # what the map says of this machine, and since when

    def begin_sync(self, now: float) -> None:
        self._syncing_since = now

    def end_sync(self, now: float) -> None:
        assert self._syncing_since is not None
        self._syncs.append(max(now - self._syncing_since, NEGLIGIBLE.sync_s))
        self._syncing_since = None
        self._idle_syncs += 1

    def add_core_wait(self, seconds: float, own_share: float = 0.0) -> None:
        """A machine whose own processes had a large share of its cores' time is busy, and not slow."""
        self._unexplained.append(max(seconds * (own_share < 1 / SLOW), NEGLIGIBLE.core_s))
        self._cores.append(max(seconds, NEGLIGIBLE.core_s))

    def report(self, health: Mapping[int, Health], idle: bool, wait_s: float, now: float) -> LagReport | None:
        """None until there are enough samples. `wait_s` is that for a takeover. Call it several times a second."""
        own, recent = health.get(self._rank, SOUND), min(ceil(wait_s) + _EXTRA_SAMPLES, _MOST_SAMPLES)
        if own.slow != self._slow:
            self._slow, self._since = own.slow, now
        if not idle:
            self._idle_syncs = 0
        if min(len(self._syncs), len(self._cores)) < recent:
            return None
        # A sync that has not returned cannot count against this machine yet, but it already excuses the others.
        syncing_s = 0.0 if (since := self._syncing_since) is None else round(now - since, 1)
        latest = Lag(max(self._syncs[-1], syncing_s), self._cores[-1])
        probation = ceil(max((its.probation_s for its in health.values() if its.slow), default=0))
        return LagReport(
            least=Lag(*(min(list(samples)[-recent:]) for samples in (self._syncs, self._unexplained))),
            usual=Lag(*map(max, self._quantile(0.5, recent), latest)),
            median=self._quantile(0.5, probation) if probation else NEGLIGIBLE,
            high=self._quantile(0.9, probation) if probation else NEGLIGIBLE,
            idle=self._idle_syncs > recent,
            waited=own.slow and now - self._since > own.probation_s,
            forgiven=own.slowdowns > 0 and not own.slow and now - self._since > _FORGIVEN_AFTER,
        )

    def _quantile(self, share: float, count: int) -> Lag:
        """Of the last so many samples."""
        kinds = (sorted(list(samples)[-count:]) for samples in (self._syncs, self._cores))
        return Lag(*(samples[int(share * len(samples))] for samples in kinds))
