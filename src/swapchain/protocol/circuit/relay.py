"""A relay's role in a circuit: hold halves, swap or discard them as its policy says, and pass results on.

The policy only chooses among acts that are safe. It is never shown a half that has been swapped, so it cannot
discard a segment whose lease this relay has passed on, nor one that could have faded.
"""

from math import exp
from typing import Final

from mypy_extensions import i64, mypyc_attr

from swapchain.formats import records
from swapchain.hardware.rng import hash32, hash_wide, seed_hash
from swapchain.policies.actions import Action, Clear, Discard, Pause, Policy, Swap, Wait
from swapchain.policies.view import LEFT, RIGHT, Segment, View
from swapchain.protocol.circuit.plan import CircuitNodePlan
from swapchain.protocol.circuit.role import CircuitRole, MemorySharing, reaches_further
from swapchain.protocol.circuit.side import CircuitSide
from swapchain.protocol.circuit_messages import ClearRelays, SegmentLost, SwapResult
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import NEVER

_FREE_WAITS: Final = 4


@mypyc_attr(acyclic=True)
class _Half:
    def __init__(self, now: int, memory: int, link_pair: SwapResult) -> None:
        self.attempt: int = link_pair.attempt
        self.memory: Final = memory
        self.loaded: int = link_pair.oldest
        self.known = link_pair
        self.grown = now  # when it was last heard to reach further
        self.last_use = 0  # it is discarded after this


@mypyc_attr(acyclic=True)
class _SwapRecord:
    """One side of a swap that worked."""

    def __init__(self, known: SwapResult, other: _Half, outcome: int, stored: int, time: int) -> None:
        self.known = known
        self.other_attempt: Final = other.attempt
        self.other_loaded: Final = other.loaded
        self.outcome: Final = outcome
        self.stored: Final = stored
        self.time: Final = time


class CircuitRelay(CircuitRole):
    """Both tables are by side, and then by try."""

    def __init__(
        self, context: NodeContext, plan: CircuitNodePlan, circuit: int, start: int, seniority: int,
        sharing: MemorySharing, policy: Policy,
    ) -> None:  # fmt: skip
        super().__init__(context, plan, circuit, start, seniority, sharing)
        self._policy: Final = policy
        self._seed: Final[i64] = hash_wide(
            hash32(seed_hash(context.network.scenario.seed), context.me), circuit
        )
        self._views: i64 = 0
        self._asked_for = NEVER  # when the policy wants to be asked again
        self._waits = 0  # in a row that nothing else has ended
        self._held: Final[list[dict[int, _Half]]] = [{}, {}]
        self._swapped: Final[list[dict[int, _SwapRecord]]] = [{}, {}]

    def on_linked(self, now: int, side: CircuitSide, memory: int, link_pair: SwapResult) -> None:
        half = _Half(now, memory, link_pair)
        half.last_use = self._last_use(half)
        self._held[LEFT if side is self.sides[LEFT] else RIGHT][half.attempt] = half

    def on_result(self, now: int, index: int, result: SwapResult) -> bool:
        half, record = self._held[index].get(result.attempt), self._swapped[index].get(result.attempt)
        if half is not None and reaches_further(result, half.known, self.plan.place):
            if result.far != half.known.far:
                half.grown = now
            half.known = result
            half.last_use = self._last_use(half)
            return True
        if record is not None and reaches_further(result, record.known, self.plan.place):
            record.known = result
            self._pass_on(index, record)
        elif half is None and record is None:
            self.sides[index].plan.port.send(SegmentLost(self.circuit, result.attempt))
        return False

    def on_lost(self, now: int, index: int, attempt: int) -> bool:
        record = self._swapped[index].pop(attempt, None)
        if record is not None:
            del self._swapped[1 - index][record.other_attempt]
            self.sides[1 - index].plan.port.send(SegmentLost(self.circuit, record.other_attempt))
        half = self._held[index].get(attempt)
        if half is not None:
            self._release(now, index, half)
        return half is not None

    def on_clear(self, now: int, index: int, relays: int) -> bool:
        """A relay that held nothing does not ask its policy, or two could clear each other for ever."""
        held = any([side.held > 0 for side in self.sides])
        for each, side in enumerate(self.sides):
            side.abandon()
            self.shed(now, each, side.held)
            side.refill(now)
        self._send_clear(1 - index, relays - 1)
        return held

    def shed(self, now: int, index: int, count: int) -> None:
        """The shortest segments go first."""
        if count > 0:
            halves = sorted(
                self._held[index].values(), key=lambda half: abs(half.known.far - self.plan.place)
            )
            for half in halves[:count]:
                self._discard(now, index, half, records.UNWANTED)

    def act(self, now: int) -> int:
        for index in (LEFT, RIGHT):
            for half in [half for half in self._held[index].values() if half.last_use < now]:
                cut_off = now - half.known.oldest > self.plan.cutoff
                self._discard(now, index, half, records.CUT_OFF if cut_off else records.TOO_LATE)
        plan, due = self.plan, NEVER
        self._views += 1
        left, right = self._segments(now, LEFT), self._segments(now, RIGHT)
        view = View(plan.place, plan.hops, plan.reach, left, right, self._views << 32 | self._seed)
        for side in self.sides:
            side.paused = False
        for action in self._policy(view):
            due = min(due, self._carry_out(now, action))
        due = max(due, now + self._least_wait(now))
        self._asked_for = due
        if plan.lending:
            self._lend(now)
        for index, side in enumerate(self.sides):
            side.refill(now)
            for half in self._held[index].values():
                due = min(due, half.last_use + 1)
        return due

    def _lend(self, now: int) -> None:
        """The side that holds more halves gives free memories to the other, whose pairs they wait for."""
        fuller, other = self.sides if self.sides[LEFT].held > self.sides[RIGHT].held else self.sides[::-1]
        other.borrowed = min(self.plan.lending, 2 * (fuller.held - other.held), fuller.quota - fuller.held)
        fuller.borrowed = -other.borrowed
        fuller.refill(now)

    def _least_wait(self, now: int) -> int:
        """A policy that asks for one short wait after another is asked less and less often."""
        self._waits = self._waits + 1 if now >= self._asked_for else 0
        return min(1 << min(max(self._waits - _FREE_WAITS, 0), 40), max(self.context.network.margin, 1))

    def _last_use(self, half: _Half) -> int:
        """Until the cut-off, unless the half could fade or no pair could come of it in time."""
        plan, known = self.plan, half.known
        at_end = known.far in (0, plan.hops)
        spare = plan.most_stored - known.stored + half.loaded
        last = min(
            known.oldest + plan.cutoff,
            half.loaded + self.context.network.lifetime - 1,
            spare if at_end and plan.measured else (spare + known.far_loaded) // 2,
        )
        if known.lease is not None:
            return min(last, known.lease.expiry - plan.notice)
        if at_end and not plan.measured:
            return min(last, known.far_loaded + plan.longest_lease - plan.notice)
        return last

    def _segments(self, now: int, index: int) -> list[Segment]:
        plan, segments = self.plan, list[Segment]()
        for half in self._held[index].values():
            known = half.known
            links, stored = abs(known.far - plan.place), known.stored + now - half.loaded
            if not (plan.measured and known.far in (0, plan.hops)):
                stored += now - known.far_loaded
            werner = plan.sides[index].werners[links - 1] * exp(
                -max(float(stored), 0.0) / self.context.network.coherence
            )
            age = max(now - known.oldest, 0)
            segments.append(
                Segment(half.attempt, index, known.far, links, age, now - half.grown, (1 + 3 * werner) / 4)
            )
        return segments

    def _carry_out(self, now: int, action: Action) -> int:
        """Leaves out an action that names a half that is gone. Returns when the policy wants to be asked again."""
        if isinstance(action, Swap):
            left, right = self._held[LEFT].get(action.left.key), self._held[RIGHT].get(action.right.key)
            if left is not None and right is not None:
                self._swap(now, left, right)
        elif isinstance(action, Discard):
            half = self._held[action.segment.side].get(action.segment.key)
            if half is not None:
                self._discard(now, action.segment.side, half, records.CUT_OFF)
        elif isinstance(action, Pause):
            self.sides[action.side].paused = True
        elif isinstance(action, Clear):
            self._send_clear(action.side, action.relays)
        elif isinstance(action, Wait):
            return now + int(action.time)
        return NEVER

    def _swap(self, now: int, left: _Half, right: _Half) -> None:
        outcome = self.context.pool.swap(left.memory, right.memory, self.circuit)
        stored = 2 * now - left.loaded - right.loaded
        for index in (LEFT, RIGHT):
            half, other = (left, right) if index == LEFT else (right, left)
            del self._held[index][half.attempt]
            if outcome < 0:
                self.report_lost(self.sides[index], half.memory, half.attempt, records.SWAP_FAILED)
            else:
                record = self._swapped[index][half.attempt] = _SwapRecord(
                    half.known, other, outcome, stored, now
                )
                self._pass_on(index, record)
            self.sides[index].on_freed(now)

    def _pass_on(self, index: int, record: _SwapRecord) -> None:
        """Tell the other side what is known of this one, with the relay's own swap."""
        known, plan = record.known, self.plan
        self.sides[1 - index].plan.port.send(
            SwapResult(
                self.circuit, record.other_attempt, known.far, known.correction ^ record.outcome,
                known.stored + record.stored, min(known.oldest, record.other_loaded), known.far_loaded,
                max(known.at_sequencer, record.time + plan.to_sequencer),
                max(known.at_follower, record.time + plan.to_follower), known.lease,
            ),
            known.lease is not None,
        )  # fmt: skip

    def _send_clear(self, index: int, relays: int) -> None:
        side = self.plan.sides[index]
        if relays > 0 and 0 < side.far < self.plan.hops:
            side.port.send(ClearRelays(self.circuit, min(relays, self.plan.hops)))

    def _discard(self, now: int, index: int, half: _Half, cause: int) -> None:
        self.report_lost(self.sides[index], half.memory, half.attempt, cause)
        self._release(now, index, half)

    def _release(self, now: int, index: int, half: _Half) -> None:
        del self._held[index][half.attempt]
        self.context.pool.release(half.memory, self.circuit)
        self.sides[index].on_freed(now)
