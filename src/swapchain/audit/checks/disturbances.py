"""What, other than a bug, can leave work unfinished or make two ends differ: loss, lateness and faults."""

from bisect import bisect_left
from functools import cached_property
from typing import Final

import numpy as np

from swapchain.audit.checks.min_delays import delays_from, delays_to
from swapchain.audit.context import RunContext
from swapchain.audit.findings import Findings, Provisional, ms
from swapchain.audit.rows import NEVER, Rows, pick
from swapchain.audit.traces import TraceState
from swapchain.formats.scenario_model import Fault, micros

# When a fault held a directed link. A node that it held is a link from that node to itself.
_HOLD: Final = np.dtype([("start", "<i8"), ("stop", "<i8"), ("tail", "<i8"), ("head", "<i8")])
_AFTERMATH: Final = 10  # times the lesser of `fade_ms` and 50 link delays


def machine_trouble(context: RunContext) -> str:
    """How the real machines may have lost or delayed a message, in words. Empty if they did not."""
    facts = context.facts
    if context.header.engine == "sim":
        return ""  # only a logged pause makes a message late there
    if facts is None or facts.late_messages:
        return "the machine handled messages late"
    # Later formats log every loss between machines as a fault.
    unlogged = facts.machines > 1 and not context.strict
    return "the network between the machines may have lost messages" if unlogged else ""


def drain_trouble(context: RunContext) -> str:
    """Why the drain may have given up on two sites that could still reach each other. Empty if it had no cause."""
    if any(event.do == "slow" for event in context.lasting):
        return "a link was still slowed"
    if context.facts and context.facts.disk_full:
        return "the disk was full"
    if any(event.fault < 0 for event in context.faults):
        return "nodes really crashed or stopped"
    return "the channel loses messages" if context.scenario.channel.loss else machine_trouble(context)


def resumptions(trace_states: list[TraceState]) -> list[int]:
    """When a host took up its folder, in order, from the start on."""
    return sorted({-NEVER, *(seal for s in trace_states for seal in s.seals if seal < s.last_time)})


def last_before(resumed: list[int], time: int) -> int:
    return resumed[bisect_left(resumed, time) - 1]


def settle(
    context: RunContext, trace_states: list[TraceState], provisional: Provisional, findings: Findings
) -> None:
    """Adds those of the provisional findings that count, now that the run has ended."""
    if trouble := drain_trouble(context):
        count = sum(provisional.unfinished.counts.values())
        findings.skip(f"what was still unfinished when the drain gave up, because {trouble}", count)
    else:
        findings.merge(provisional.unfinished)
    if not (trouble or context.faults or context.scenario.faults):
        findings.merge(provisional.undisturbed)
    ends = context.punctual_ends + [NEVER] * (context.drained and not machine_trouble(context))
    resumed = resumptions(trace_states)
    for since in {last_before(resumed, end) for end in ends}:
        findings.merge(provisional.punctual.get(since, Findings()))


def _stayed_dead(state: TraceState, since: int, until: int) -> bool:
    """Until another shard took its trace up. The end of a gap only counts as a start, and shows none."""
    starts = set(state.boots) - {end for _, end in state.gaps}
    return until in state.seals and not any(since < start < until for start in starts)


def check_faults_fired_once(context: RunContext, trace_states: list[TraceState], findings: Findings) -> None:
    """A host may log again that a fault still holds a node, but may not wipe twice or start an ended fault anew.

    An heir finishes a wipe that was logged and never reached the copies. The site has been dead ever since.
    """
    ended: dict[tuple[int, int], int] = {}  # by fault and node: when it let go
    harmed: dict[tuple[int, int], int] = {}  # and when it set the disk back
    restarts = {
        (n, e.time) for e in context.faults if e.fault < 0 and e.do == "kill" and e.undone for n in e.nodes
    }
    for event in context.faults if context.strict else ():
        for node in event.nodes if not event.links and event.fault >= 0 else ():
            key, harms = (event.fault, node), event.do in ("wipe", "rollback")
            first = harmed.get(key, NEVER) if harms else NEVER
            finishes = (node, event.time) in restarts and _stayed_dead(trace_states[node], first, event.time)
            before = min(ended.get(key, NEVER), NEVER if finishes else first)
            if not event.undone and before < event.time:
                what = f"fault {event.fault} ({event.do}) was carried out on {context.name(node)}"
                findings.add("outcome", event.time, f"{what} again at {ms(event.time)}")
            if event.undone or harms:
                (ended if event.undone else harmed).setdefault(key, event.time)


class FaultMap:
    """Where and when faults were in force."""

    def __init__(self, context: RunContext) -> None:
        self._context = context
        self._from: dict[int, Rows] = {}
        self._to: dict[int, Rows] = {}
        # For so long after a fault, a node may still take one of its links for dead.
        self._aftermath = _AFTERMATH * max(min(context.fade, 50 * int(context.delay_in.max(initial=0))), 1000)
        # A host logs a signal once it has taken effect, and a real crash when it has noticed it.
        self._log_error = self._aftermath if context.header.engine == "run" else 0

    def on_nodes(self, nodes: list[int], start: int, stop: int) -> bool:
        """Did a fault hold one of these nodes, or a link between two of them, in that time?"""
        holds = self._during(start, stop)
        return bool(len(holds) and (np.isin(holds["tail"], nodes) & np.isin(holds["head"], nodes)).any())

    def on_a_route(self, source: int, target: int, sent: int, due: int) -> bool:
        """Did a fault hold, or had it just held, any route by which a message could have arrived in time?"""
        holds = self._during(sent - self._aftermath, due)
        if not len(holds):
            return False
        if source not in self._from:
            self._from[source] = delays_from(self._context, source).astype(np.int64)
        if target not in self._to:
            self._to[target] = delays_to(self._context, target)
        transit = self._context.carries.copy()
        transit[[source, target]] = True
        tail, head = holds["tail"], holds["head"]
        in_time = self._from[source][tail] + self._to[target][head] <= due - sent
        return bool((in_time & transit[tail] & transit[head]).any())

    def _during(self, start: int, stop: int) -> Rows:
        holds, error = self._holds, self._log_error + self._context.clock_error
        starts, stopped_by = self._bounds
        near = holds[stopped_by.searchsorted(start - error) : starts.searchsorted(stop + error, "right")]
        return pick(near, near["stop"] >= start - error)

    @cached_property
    def _bounds(self) -> tuple[Rows, Rows]:
        """For each hold, its start, and when it and all before it have stopped."""
        return self._holds["start"].copy(), np.maximum.accumulate(self._holds["stop"])

    @cached_property
    def _holds(self) -> Rows:
        # A relay that waits to die after a swap holds back its results from the fault's own time on.
        starts = {
            (number, node, node): micros(fault.at_ms)
            for number, fault in self._given().items()
            if fault.when == "after_swap"
            for node in fault.nodes
        }
        stops = {}
        for event in self._context.faults:
            for tail, head in event.links or zip(event.nodes, event.nodes, strict=True):
                starts.setdefault((event.fault, tail, head), event.time)
                stops[event.fault, tail, head] = event.time if event.undone else NEVER
        return np.array(
            sorted((start, stops.get(key, NEVER), *key[1:]) for key, start in starts.items()), _HOLD
        )

    def _given(self) -> dict[int, Fault]:
        return dict(enumerate(self._context.scenario.faults)) | self._context.live_faults
