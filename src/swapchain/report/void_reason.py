"""Says in one sentence why a pair is void, from its two ends' records and the fault log.

Traces hold no messages. But an end opens a pair if it has the commit, and for a `confirmed` pair the other
end's confirm; and the sequencer delivers it if it has opened it and has the follower's report. So the
last record that each end did make shows which message it was waiting for.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from math import inf

import numpy as np
import polars as pl

from swapchain.audit.rows import pick
from swapchain.audit.traces import read_chunks
from swapchain.formats import records as r
from swapchain.formats.entries import CONFIRMED, MEASURED
from swapchain.report.evidence import Evidence
from swapchain.report.fault_intervals import FaultInterval, fault_intervals
from swapchain.report.pair_timeline import PairTimeline, Record


def why_void(context: Evidence, pair: int, acts: Sequence[Record]) -> str:
    """`acts` has at least the ends' records of the pair, in order of time."""
    return _VoidPair(context, fault_intervals(context.faults), pair, acts).reason()


def void_reasons(context: Evidence, pairs: pl.DataFrame) -> list[str]:
    """For each of these rows of `Run.pairs`. Each end's trace is read once, but for a circuit's pairs."""
    acts: dict[int, list[Record]] = defaultdict(list)
    in_circuits: set[int] = set()
    for name in {*pairs["a"], *pairs["b"]}:
        node = context.names.index(name)
        wanted = pairs.filter((pl.col("a") == name) | (pl.col("b") == name))["pair"].to_numpy()
        for _, chunk in read_chunks(context.folder.trace(node)):
            in_circuits.update(np.intersect1d(chunk["value"][chunk["kind"] == r.PAIR], wanted).tolist())
            rows = pick(chunk, np.isin(chunk["id"].copy(), wanted))
            for time, pair, value, a, b, c, flags, kind in rows.tolist():
                acts[pair].append(Record(time / 1000, node, kind, value, a, b, c, flags))
    for pair in in_circuits:  # an end that never learnt its identity is found only by way of the swaps
        if timeline := PairTimeline.find(context, pair):
            acts[pair] = timeline.acts
    faults = fault_intervals(context.faults)
    return [_VoidPair(context, faults, pair, sorted(acts[pair])).reason() for pair in pairs["pair"]]


def _as_in_a_chain(acts: Sequence[Record]) -> Sequence[Record]:
    """Gives a circuit's two leases the pair's expiry, and their grade as their only flag."""
    leases = [act for act in acts if act.kind == r.LEASE and act.flags & r.IN_CIRCUIT]
    if not leases:
        return acts
    expiry = min(act.value for act in acts if act.kind in (r.LEASE, r.COMMIT))
    return [act._replace(value=expiry, flags=act.flags & 3) if act in leases else act for act in acts]


class _VoidPair:
    def __init__(
        self, context: Evidence, faults: Sequence[FaultInterval], pair: int, acts: Sequence[Record]
    ) -> None:
        self._since_ms = min([context.made_at(pair) / 1000, *(act.ms for act in acts)])
        self._context, self._acts, self._name = context, _as_in_a_chain(acts), context.name
        self._stops = [interval for interval in faults if not interval.event.links]

    def reason(self) -> str:
        lease = self._first(r.LEASE)
        ends = sorted((lease.node, lease.b)) if lease else []
        if not lease or not self._are_traced(ends, lease.value / 1000):
            return "An end's trace of it is missing or was dropped, so the cause is unknown."
        if self._has_lost_an_end(ends, lease):
            return "A relay's trace of it is missing or was dropped, so the cause is unknown."
        if self._first(r.DELIVER):
            return "It was delivered, but the ledgers that the run left no longer hold that verdict."
        verb = "It was committed" if lease.flags == MEASURED else "It opened"
        took = [end for end in ends if self._took(end, lease)]
        if not self._context.knows_faults:
            where = (
                f"{self._name(took[0])} only" if len(took) == 1 else "both ends" if took else "neither end"
            )
            return f"{verb} at {where}. The record of the faults is missing, so the cause is unknown."
        if len(took) == 2:
            return f"{verb} at both ends, but {self._unsettled(min(ends), max(ends), lease)}."
        if took:
            (end,) = took
            return f"{verb} at {self._name(end)} only, because {self._missed(sum(ends) - end, end, lease)}."
        return f"{verb} at neither end, because {self._missed_by_both(ends, lease)}."

    def _are_traced(self, nodes: Iterable[int], until_ms: float) -> bool:
        return all(self._context.holds(node, self._since_ms, until_ms) for node in nodes)

    def _has_lost_an_end(self, ends: Sequence[int], lease: Record) -> bool:
        """In a circuit, an end that never learnt the pair's identity is found only by way of the swaps."""
        route = {act.b for act in self._acts if act.kind == r.LOAD and act.flags & r.IN_CIRCUIT}
        found = all(self._first(r.LEASE, end) for end in ends)
        return not found and not self._are_traced(route, lease.value / 1000)

    def _missed_by_both(self, ends: Sequence[int], lease: Record) -> str:
        """Such a pair gets a verdict only because an end that crashed no longer knows that it did not open."""
        expiry = lease.value / 1000
        unleased = [end for end in ends if not self._first(r.LEASE, end)]
        causes = [self._missed(end, sum(ends) - end, lease) for end in unleased or ends]
        if any(self._stop(end, lease.ms, expiry) for end in ends) and not unleased:
            return ", and ".join(causes)
        cause = ", and ".join(dict.fromkeys(causes))
        if not unleased and not self._first(r.COMMIT):
            cause = f"the commit reached neither before the lease ended at {expiry:,.1f} ms"
        return f"{cause}, but a restart kept the ledger from knowing that"

    def _took(self, end: int, lease: Record) -> bool:
        """A measured pair leaves no record of opening. The commit, in time, is all that it needs."""
        if lease.flags != MEASURED:
            return self._first(r.OPEN, end) is not None
        commit = self._first(r.COMMIT, end)
        return commit is not None and commit.ms < lease.value / 1000

    def _missed(self, end: int, other: int, lease: Record) -> str:
        """Why this end did not take the pair."""
        name, expiry = self._name(end), lease.value / 1000
        ended = f"the lease ended at {expiry:,.1f} ms"
        own, commit = self._first(r.LEASE, end), self._first(r.COMMIT, end)
        if not own:
            return f"{name} never sent its lease"
        stop = self._stop(end, (commit or own).ms, expiry)
        if not commit:
            if stop:
                return f"{self._stopped(end, stop)}, before it had the commit"
            return f"the commit did not reach {name} before {ended}"
        clock_errors = 2 * self._context.clock_error / 1000
        if commit.ms >= expiry - clock_errors:
            return f"the commit reached {name} at {commit.ms:,.1f} ms, too late, as {ended}"
        opened, confirm = self._first(r.OPEN, other), f"the confirm from {self._name(other)}"
        # An end that has heard enough still waits for the planned opening, which is the same time at both.
        if stop and lease.flags == CONFIRMED and opened and opened.ms + clock_errors < stop.start_ms:
            return f"{self._stopped(end, stop)}, before it had {confirm}"
        if stop:
            return f"{self._stopped(end, stop)}, after the commit but before it could open the pair"
        if lease.flags != CONFIRMED:
            return f"{name} had the commit but did not act on it before {ended}"
        if opened or not self._first(r.COMMIT, other):
            return f"{confirm} did not reach {name} before {ended}"
        return f"the ends had not exchanged confirms when {ended}"  # neither sends one that would be late

    def _unsettled(self, sequencer: int, follower: int, lease: Record) -> str:
        judged = self._first(r.VOID)
        if not self._are_traced((sequencer, follower), judged.ms if judged else inf):
            return "an end's trace of what followed is missing, so the cause is unknown"
        deaths = {
            end: stop
            for end in (sequencer, follower)
            if (stop := self._stop(end, lease.ms, judged.ms if judged else inf, pauses=False))
        }
        if len(deaths) == 2:
            last = max(stop.start_ms for stop in deaths.values())
            return (
                f"both had crashed by {last:,.1f} ms, before the verdict 'delivered' was safe on their disks"
            )
        if sequencer in deaths:
            return (
                f"{self._stopped(sequencer, deaths[sequencer])}, "
                f"before its verdict 'delivered' was safe on the disk of {self._name(follower)}"
            )
        if follower in deaths:
            return (
                f"{self._stopped(follower, deaths[follower])}, "
                f"and its report of the pair never reached {self._name(sequencer)}"
            )
        return (
            f"{self._name(follower)}'s report of the pair did not reach {self._name(sequencer)} "
            "while the request still needed a pair"
        )

    def _first(self, kind: int, node: int | None = None) -> Record | None:
        return next((act for act in self._acts if act.kind == kind and node in (act.node, None)), None)

    def _stop(self, node: int, since: float, until: float, pauses: bool = True) -> FaultInterval | None:
        """The first fault that killed the node in that time, or else paused it until the time was over."""
        own = [stop for stop in self._stops if node in stop.event.nodes and since <= stop.start_ms <= until]
        deaths = [stop for stop in own if stop.is_deadly]
        return next(iter(deaths or [stop for stop in own if pauses and stop.stop_ms >= until]), None)

    def _stopped(self, node: int, stop: FaultInterval) -> str:
        verb = "was paused" if stop.event.do == "pause" else "crashed"
        return f"{self._name(node)} {verb} at {stop.start_ms:,.1f} ms"
