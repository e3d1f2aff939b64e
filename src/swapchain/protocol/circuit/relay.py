"""A relay's role in a circuit: hold halves, swap or discard them as its policy says, and pass results on.

The policy only chooses among acts that are safe. It is never shown a half that has been swapped, so it cannot
discard a segment whose lease this relay has passed on, nor one that could have faded.
"""

from typing import Final, final

from librt.vecs import append, pop, vec
from mypy_extensions import i64, mypyc_attr

from swapchain.formats import records
from swapchain.hardware.rng import hash32, hash_wide, seed_hash
from swapchain.noise import weighed
from swapchain.policies.actions import Action, Clear, Discard, Pause, Policy, Purify, Swap, Wait
from swapchain.policies.view import LEFT, RIGHT, Segment, View
from swapchain.protocol.circuit.plan import CircuitNodePlan
from swapchain.protocol.circuit.purifier import Purity
from swapchain.protocol.circuit.role import CircuitRole, MemorySharing
from swapchain.protocol.circuit.side import CircuitSide, Try
from swapchain.protocol.circuit.waits import Waits
from swapchain.protocol.circuit_messages import ClearRelays, EndLease, SegmentLost, SwapResult
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import NEVER

_TRIES_AHEAD: Final = 32  # for which a side's table has room


@final
@mypyc_attr(acyclic=True)
class _Half:
    """A half, from its herald until its segment is lost. From `far` on come the fields of the best `SwapResult`."""

    def __init__(self, now: i64, link_try: Try, far: i64) -> None:
        self.attempt: Final = link_try.attempt
        self.memory: Final = link_try.memory
        self.loaded: Final = link_try.loaded
        self.grown = now  # when it was last heard to reach further
        self.last_use: i64 = 0  # it is discarded after this
        self.far = far
        self.correction: i64 = 0
        self.stored: i64 = 0
        self.oldest = link_try.loaded
        self.far_loaded = link_try.loaded
        self.at_sequencer: i64 = 0
        self.at_follower: i64 = 0
        self.lease: EndLease | None = None
        self.purity: Purity | None = None
        # Once it has been swapped:
        self.outcome: i64 = -1
        self.swapped: i64 = 0
        self.other_attempt: i64 = 0
        self.other_loaded: i64 = 0

    def learn(self, result: SwapResult) -> None:
        self.far, self.correction, self.stored = result.far, result.correction, result.stored
        self.oldest, self.far_loaded, self.lease = result.oldest, result.far_loaded, result.lease
        self.at_sequencer, self.at_follower = result.at_sequencer, result.at_follower


@final
@mypyc_attr(acyclic=True)
class _Halves:
    """Those of one side."""

    def __init__(self) -> None:
        self.held = vec[_Half](capacity=8)  # not swapped, in the order of their heralds
        self._by_try = vec[_Half | None](capacity=2 * _TRIES_AHEAD)
        # Most events concern one side, and need not look at the other's halves.
        self.changed = False  # since `_stale_at` was worked out
        self._stale_at: i64 = NEVER  # when the first of the held halves must be discarded

    def get(self, attempt: i64) -> _Half | None:
        return self._by_try[attempt] if 0 <= attempt < len(self._by_try) else None

    def get_held(self, attempt: i64) -> _Half | None:
        for half in self.held:
            if half.attempt == attempt:
                return half
        return None

    def first_stale(self) -> i64:
        if self.changed:
            self.changed, self._stale_at = False, NEVER
            for half in self.held:
                self._stale_at = min(self._stale_at, half.last_use + 1)
        return self._stale_at

    def add(self, half: _Half) -> None:
        self.held, self.changed = append(self.held, half), True
        if half.attempt >= len(self._by_try):
            # With a second reference, a vec that grows would count one to each half, and most of those are cold.
            known, self._by_try = self._by_try, vec[_Half | None]()
            while len(known) < half.attempt + _TRIES_AHEAD:
                known = append(known, None)
            self._by_try = known
        self._by_try[half.attempt] = half

    def take(self, half: _Half) -> None:
        """The others keep their order."""
        held, found = self.held, False
        for at in range(len(held) - 1):
            if found := found or held[at] is half:
                held[at] = held[at + 1]
        self.held, _ = pop(held)
        self.changed = True

    def forget(self, attempt: i64) -> None:
        self._by_try[attempt] = None


@final
@mypyc_attr(acyclic=True)
class _SlowSwap:
    """A swap that is under way."""

    def __init__(self, ends: i64, left: _Half, right: _Half) -> None:
        self.ends: Final = ends
        self.left: Final = left
        self.right: Final = right


@final
class CircuitRelay(CircuitRole):
    def __init__(
        self, context: NodeContext, plan: CircuitNodePlan, circuit: i64, start: i64, seniority: i64,
        sharing: MemorySharing, policy: Policy,
    ) -> None:  # fmt: skip
        super().__init__(context, plan, circuit, start, seniority, sharing)
        rule = plan.rule(policy)
        self._low: Final = rule.low
        self._high: Final = rule.high
        self._waits: Final = None if rule.only_swaps else Waits(context.network.margin)
        self._rule: Final = rule
        self._views: i64 = 0
        self._left_halves: Final = _Halves()
        self._right_halves: Final = _Halves()
        self._swapping = vec[_SlowSwap]()  # in the order of their ends

    def _halves(self, index: i64) -> _Halves:
        return self._right_halves if index else self._left_halves

    def is_ahead(self, side: CircuitSide) -> bool:
        other = self.right if side is self.left else self.left
        return side.held // side.plan.fewest > other.held // other.plan.fewest

    def on_linked(self, now: i64, side: CircuitSide, link_try: Try) -> None:
        half = _Half(now, link_try, side.far)
        half.last_use = self._last_use(half)
        index = i64(side is self.right)
        if self.purifier is not None:
            half.purity = self.purifier.begin(index, link_try)
        self._halves(index).add(half)

    def on_result(self, now: i64, index: i64, result: SwapResult) -> bool:
        half = self._halves(index).get(result.attempt)
        if half is None:
            self.side(index).port.send(SegmentLost(self.circuit, result.attempt))
        elif result.reaches_further(half.far, half.lease, self.plan.place):
            if result.far != half.far:
                half.grown = now
            half.learn(result)
            if half.outcome < 0:
                half.last_use, self._halves(index).changed = self._last_use(half), True
                return True
            self._pass_on(index, half)
        return False

    def on_lost(self, now: i64, index: i64, attempt: i64) -> bool:
        half = self._halves(index).get(attempt)
        if half is None:
            return False
        if half.outcome < 0:
            self._break_off(now, index, half)
            self._release(now, index, half)
            return True
        self._halves(index).forget(attempt)
        self._halves(1 - index).forget(half.other_attempt)
        self.side(1 - index).port.send(SegmentLost(self.circuit, half.other_attempt))
        return False

    def on_clear(self, now: i64, index: i64, relays: i64) -> bool:
        """A relay that held nothing does not ask its policy, or two could clear each other for ever."""
        held = any([side.held > 0 for side in self.sides])
        self._put_back_all()
        for each in range(len(self.sides)):
            side = self.side(each)
            side.abandon()
            self.shed(now, each, side.held)
            side.refill(now)
        self._send_clear(1 - index, relays - 1)
        return held

    def shed(self, now: i64, index: i64, count: i64) -> None:
        """The shortest segments go first."""
        halves = self._halves(index)
        for _ in range(min(count, len(halves.held))):
            shortest = halves.held[0]
            for half in halves.held:
                if half.far < shortest.far if index == RIGHT else half.far > shortest.far:
                    shortest = half
            self._discard(now, index, shortest, records.UNWANTED)

    def close(self, now: i64) -> None:
        self._put_back_all()
        super().close(now)

    def act(self, now: i64) -> i64:
        while len(self._swapping) and self._swapping[0].ends <= now:
            self._finish_swap(now)
        self._discard_stale(now, LEFT)
        self._discard_stale(now, RIGHT)
        due: i64 = NEVER
        if self._waits is None:
            self._swap_all_shown(now)
        else:
            due = self._waits.until(now, self._consult(now))
        if self.plan.lending:
            self._lend(now)
        self.left.refill(now)
        self.right.refill(now)
        due = min(due, min(self._left_halves.first_stale(), self._right_halves.first_stale()))
        return min(due, self._swapping[0].ends) if len(self._swapping) else due

    def under_way_until(self, side: CircuitSide, attempt: i64) -> i64:
        half = self._halves(i64(side is self.right)).get(attempt)
        if half is None:
            return 0
        return i64(NEVER) if half.outcome < 0 else half.swapped + self.plan.settling

    def purity(self, index: i64, attempt: i64) -> Purity | None:
        half = self._halves(index).get(attempt)
        return None if half is None else half.purity

    def holds(self, index: i64, attempt: i64) -> bool:
        return self._halves(index).get_held(attempt) is not None

    def unready(self, index: i64) -> list[Purity]:
        return [half.purity for half in self._halves(index).held if half.purity and not half.purity.ready()]

    def on_spent(self, now: i64, index: i64, attempt: i64) -> None:
        self._forget(now, index, self._held(index, attempt))

    def on_purified(self, now: i64, index: i64, purity: Purity) -> None:
        if (half := self._halves(index).get(purity.attempt)) is not None:
            half.learn(purity.known())

    def give_up(self, now: i64, index: i64, attempt: i64, cause: i64) -> None:
        self._discard(now, index, self._held(index, attempt), cause)

    def _held(self, index: i64, attempt: i64) -> _Half:
        half = self._halves(index).get_held(attempt)
        assert half is not None
        return half

    def _usable(self, index: i64, key: i64) -> _Half | None:
        """The half that an action names, unless an earlier action has used it."""
        half = self._halves(index).get_held(key)
        return half if half is not None and self._shows(half) else None

    def _shows(self, half: _Half) -> bool:
        return (half.far <= self._low or half.far >= self._high) and (
            half.purity is None or half.purity.ready()
        )

    def _first_shown(self, index: i64) -> _Half | None:
        for half in self._halves(index).held:
            if self._shows(half):
                return half
        return None

    def _shown(self) -> i64:
        return sum(self._shows(half) for index in (LEFT, RIGHT) for half in self._halves(index).held)

    def _swap_all_shown(self, now: i64) -> None:
        """This is all that a policy with a `least_reach` would ask for, so it needs no view."""
        while len(self._left_halves.held) and len(self._right_halves.held):
            left, right = self._first_shown(LEFT), self._first_shown(RIGHT)
            if left is None or right is None:
                return
            self._begin_swap(now, left, right)

    def _discard_stale(self, now: i64, index: i64) -> None:
        halves = self._halves(index)
        if now < halves.first_stale():
            return
        at: i64 = 0
        while at < len(halves.held):
            half = halves.held[at]
            if half.last_use < now:
                cut_off = now - half.oldest > self.plan.cutoff
                self._discard(now, index, half, records.CUT_OFF if cut_off else records.TOO_LATE)
            else:
                at += 1

    def _consult(self, now: i64) -> i64:
        """Do as the policy says, until that leaves its view as it is. Returns when it wants to be asked again."""
        plan, context = self.plan, self.context
        seed = hash_wide(hash32(seed_hash(context.network.scenario.seed), context.me), self.circuit)
        due: i64 = NEVER
        while True:
            self._views += 1
            left, right = self._segments(now, LEFT), self._segments(now, RIGHT)
            view = View(plan.place, plan.hops, plan.reach, left, right, self._views << 32 | seed, now)
            shown = len(left) + len(right)
            for side in self.sides:
                side.paused = False
            for action in self._rule.policy(view):
                due = min(due, self._carry_out(now, action))
            if self._shown() >= shown:
                return due

    def _lend(self, now: i64) -> None:
        """The side that holds more halves gives free memories to the other, whose pairs they wait for."""
        fuller, other = self.right, self.left
        if other.held > fuller.held:
            fuller, other = other, fuller
        most = self.plan.lending * (fuller.quota + other.quota) // self.plan.memories
        other.borrowed = min(min(most, 2 * (fuller.held - other.held)), fuller.quota - fuller.held)
        fuller.borrowed = -other.borrowed
        fuller.refill(now)

    def _last_use(self, half: _Half) -> i64:
        """Until the cut-off, unless the half could fade or no pair could come of it in time."""
        plan = self.plan
        at_end = half.far == 0 or half.far == plan.hops
        spare, far = plan.most_stored - half.stored, i64(-1) if at_end and plan.measured else half.far
        last = min(half.oldest + plan.cutoff, half.loaded + plan.lifetime - plan.swap_time - 1)
        clean_until: i64 = plan.noise.last_use(spare, plan.place, half.loaded, far, half.far_loaded)
        last = min(last, clean_until - plan.swap_time)
        if half.lease is not None:
            return min(last, half.lease.expiry - plan.notice)
        if at_end and not plan.measured:
            return min(last, half.far_loaded + plan.longest_lease - plan.notice)
        return last

    def _segments(self, now: i64, index: i64) -> list[Segment]:
        plan, segments = self.plan, list[Segment]()
        side_plan, noise = self.side(index).plan, plan.noise
        for half in self._halves(index).held:
            if not self._shows(half):
                continue
            links = abs(int(half.far) - plan.place)
            stored = half.stored + weighed(now - half.loaded, plan.storage_weight)
            far_held = not (plan.measured and (half.far == 0 or half.far == plan.hops))
            if far_held:
                stored += weighed(now - half.far_loaded, noise.weights[half.far])
            fidelity = noise.segment_fidelity(side_plan.state(links), max(float(stored), 0.0))
            age, rounds = max(now - half.oldest, i64(0)), 0
            if self.purifier is not None and half.purity is not None:
                fidelity = self.purifier.fidelity(
                    now, half.purity, now - half.far_loaded if far_held else i64(0)
                )
                rounds = half.purity.rounds()
            segments.append(
                Segment(
                    half.attempt, index, half.far, links, age, now - half.grown, fidelity, rounds,
                    plan.purifies and far_held,
                )
            )  # fmt: skip
        return segments

    def _carry_out(self, now: i64, action: Action) -> i64:
        """Leaves out an action that names a half that is gone. Returns when the policy wants to be asked again."""
        if isinstance(action, Swap):
            left, right = self._usable(LEFT, action.left.key), self._usable(RIGHT, action.right.key)
            if left is not None and right is not None:
                self._begin_swap(now, left, right)
        elif isinstance(action, Purify):
            index = action.kept.side
            kept, spent = self._usable(index, action.kept.key), self._usable(index, action.spent.key)
            if self.purifier and kept and spent and kept.purity and spent.purity:
                self.purifier.lead(now, self, index, kept.purity, spent.purity)
        elif isinstance(action, Discard):
            half = self._usable(action.segment.side, action.segment.key)
            if half is not None:
                self._discard(now, action.segment.side, half, records.CUT_OFF)
        elif isinstance(action, Pause):
            self.side(action.side).paused = True
        elif isinstance(action, Clear):
            self._send_clear(action.side, action.relays)
        elif isinstance(action, Wait):
            return now + int(action.time)
        return NEVER

    def _begin_swap(self, now: i64, left: _Half, right: _Half) -> None:
        """A swap takes effect as it ends. Until then its halves keep their memories, and decay, but are not held."""
        if self.plan.swap_time:
            self._halves(LEFT).take(left)
            self._halves(RIGHT).take(right)
            self._swapping = append(self._swapping, _SlowSwap(now + self.plan.swap_time, left, right))
        else:
            self._swap(now, left, right)

    def _finish_swap(self, now: i64) -> None:
        left, right = self._put_back(0)
        if now < min(left.loaded, right.loaded) + self.plan.lifetime:
            self._swap(now, left, right)
        else:  # the node was paused
            self._discard(now, LEFT, left, records.TOO_LATE)
            self._discard(now, RIGHT, right, records.TOO_LATE)

    def _break_off(self, now: i64, index: i64, half: _Half) -> None:
        """If a lost half is being swapped, the other is spoilt too."""
        for at in range(len(self._swapping)):
            left, right = self._swapping[at].left, self._swapping[at].right
            if half is left or half is right:
                self._put_back(at)
                self._discard(now, 1 - index, right if half is left else left, records.UNWANTED)
                return

    def _put_back(self, at: i64) -> tuple[_Half, _Half]:
        """The halves of a swap that is under way, which the caller must swap or discard at once."""
        self._swapping, swap = pop(self._swapping, at)
        self._halves(LEFT).add(swap.left)
        self._halves(RIGHT).add(swap.right)
        return swap.left, swap.right

    def _put_back_all(self) -> None:
        while len(self._swapping):
            self._put_back(0)

    def _swap(self, now: i64, left: _Half, right: _Half) -> None:
        outcome = self.context.pool.swap(left.memory, right.memory, self.circuit)
        self._on_swapped(now, LEFT, left, right, outcome)
        self._on_swapped(now, RIGHT, right, left, outcome)

    def _on_swapped(self, now: i64, index: i64, half: _Half, other: _Half, outcome: i64) -> None:
        self._halves(index).take(half)
        if outcome < 0:
            self._halves(index).forget(half.attempt)
            self.report_lost(self.side(index), half.memory, half.attempt, records.SWAP_FAILED)
        else:
            half.outcome, half.swapped = outcome, now
            half.other_attempt, half.other_loaded = other.attempt, other.loaded
            if half.purity is not None:
                half.purity.swapped_with = other.attempt
            self._pass_on(index, half)
        self.side(index).on_freed(now)

    def _pass_on(self, index: i64, half: _Half) -> None:
        """Tell the other side what is known of this one, with the relay's own swap."""
        plan, held = self.plan, 2 * half.swapped - half.loaded - half.other_loaded
        stored, purifier = weighed(held, plan.storage_weight), self.purifier
        losses = None if purifier is None or half.purity is None else purifier.across_swap(half.purity, held)
        result = SwapResult(
            self.circuit, half.other_attempt, half.far, half.correction ^ half.outcome, half.stored + stored,
            min(half.oldest, half.other_loaded), half.far_loaded,
            max(half.at_sequencer, half.swapped + plan.to_sequencer),
            max(half.at_follower, half.swapped + plan.to_follower), half.lease, losses,
        )  # fmt: skip
        self.side(1 - index).port.send(result, half.lease is not None)

    def _send_clear(self, index: i64, relays: i64) -> None:
        side = self.plan.sides[index]
        if relays > 0 and 0 < side.far < self.plan.hops:
            side.port.send(ClearRelays(self.circuit, min(relays, self.plan.hops)))

    def _discard(self, now: i64, index: i64, half: _Half, cause: i64) -> None:
        self.report_lost(self.side(index), half.memory, half.attempt, cause)
        self._release(now, index, half)

    def _release(self, now: i64, index: i64, half: _Half) -> None:
        self.context.pool.release(half.memory, self.circuit)
        self._forget(now, index, half)

    def _forget(self, now: i64, index: i64, half: _Half) -> None:
        self._halves(index).take(half)
        self._halves(index).forget(half.attempt)
        self.side(index).on_freed(now)
