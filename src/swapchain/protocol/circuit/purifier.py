"""Purification in a circuit: two segments between the same two nodes become one better one.

    leader  --PurifyStep-->  partner        Each applies its gate and measures the spent half. The partner compares the
    leader  <--Purified----  partner        bits, and answers with a lost segment if they disagree.

A leader has passed no lease on through either half, and passes none on through the kept one until the answer has
come. So no commit can exist for either segment, and whatever goes wrong, both nodes may discard them. That holds even
for a partner that is an end and has leased them: the step is to it what an abort is.

A step changes the kept segment's correction and noise. Both nodes remember the change, and add it to every result that
comes to them along that segment. So the relays between them know nothing of it, and each end hears of it once.
"""

from typing import Final

from mypy_extensions import i64, mypyc_attr

from swapchain.formats import records
from swapchain.hardware.device import purified_bits, tested_bit
from swapchain.noise import PairState, best_rotation, purified
from swapchain.protocol.circuit.losses import losses_of, state_of, storage_losses
from swapchain.protocol.circuit.plan import CircuitNodePlan
from swapchain.protocol.circuit.side import SideListener, Try
from swapchain.protocol.circuit_messages import Losses, Purified, PurifyStep, SegmentLost, SwapResult
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import NEVER

_MOST_STEPS: Final = 255  # for one half: the auditor numbers them in a byte
_NO_LOSSES: Final = Losses(0, 0, 0)


@mypyc_attr(acyclic=True)
class Purity:
    """What purification has done to one half, and what is still planned. `partners` has a place for each step."""

    def __init__(self, link_try: Try, link: Losses, heard: SwapResult, partners: list[int]) -> None:
        self.attempt: Final = link_try.attempt
        self.memory: Final = link_try.memory
        self.loaded: Final = link_try.loaded
        self.heard = heard  # the result that reaches furthest, as it came
        self.swapped_with: i64 = -1  # the try on the other side
        self.steps: i64 = 0  # that it has come through
        self.planned: i64 = 0  # of those
        self.waiting = False  # for the answer to a step that this node leads
        self._partners: Final = partners
        self._turn: i64 = 0  # what its steps have done to the correction
        self._own = link  # the losses of its link, and what its steps have done to the segment's
        self._far: i64 = -1  # the partner of its last step
        self._rounds: i64 = 0  # with that partner

    def partner(self) -> i64:
        """Of the next planned step, or -1."""
        return self._partners[self.planned] if self.planned < len(self._partners) else -1

    def ready(self) -> bool:
        """Whether it may be swapped, leased or measured."""
        return not self.waiting and self.planned == len(self._partners)

    def rounds(self) -> i64:
        """Since the segment last grew."""
        return self._rounds if self.heard.far == self._far else 0

    def correction(self) -> i64:
        return self.heard.correction ^ self._turn

    def losses(self) -> Losses:
        """Of the segment, as if its two outer halves had not been stored."""
        return self._own if self.heard.losses is None else self._own.plus(self.heard.losses)

    def known(self) -> SwapResult:
        heard = self.heard
        return SwapResult(
            heard.circuit, self.attempt, heard.far, self.correction(), heard.stored, heard.oldest, heard.far_loaded,
            heard.at_sequencer, heard.at_follower, heard.lease, self.losses(),
        )  # fmt: skip

    def come_through(self, partner: i64, turn: i64, change: Losses) -> None:
        self.planned += i64(partner == self.partner())
        self.steps += 1
        self._rounds = self._rounds + 1 if partner == self._far else 1
        self._far, self._turn, self._own, self.waiting = (
            partner,
            self._turn ^ turn,
            self._own.plus(change),
            False,
        )


class HalfHolder(SideListener):
    """What a `Purifier` needs of its role. `index` is a side's."""

    def purity(self, index: i64, attempt: i64) -> Purity | None:
        """Of a half that the node still knows of."""
        raise NotImplementedError

    def holds(self, index: i64, attempt: i64) -> bool:
        """Whether such a half is in its memory, and has no commit."""
        raise NotImplementedError

    def unready(self, index: i64) -> list[Purity]:
        """Of the halves that it holds and may not use yet, oldest first."""
        raise NotImplementedError

    def on_spent(self, now: i64, index: i64, attempt: i64) -> None:
        """A step has emptied the half's memory."""
        raise NotImplementedError

    def on_purified(self, now: i64, index: i64, purity: Purity) -> None:
        raise NotImplementedError

    def give_up(self, now: i64, index: i64, attempt: i64, cause: i64) -> None:
        """Discard a half that it `holds`."""
        raise NotImplementedError


@mypyc_attr(acyclic=True)
class _Step:
    """One that this node leads."""

    def __init__(self, index: i64, sent: PurifyStep, due: i64) -> None:
        self.index: Final = index
        self.sent: Final = sent
        self.due: Final = due  # when it is given up


class Purifier:
    """One node's part in the steps of one circuit. Each call names the role, so that the two make no cycle."""

    def __init__(self, context: NodeContext, plan: CircuitNodePlan, circuit: i64) -> None:
        self._context: Final = context
        self._plan: Final = plan
        self._circuit: Final = circuit
        self._noise: Final = context.network.noise[context.me]
        self._swap: Final = losses_of(self._noise.swap)
        self._links: Final = [losses_of(side.state(1)) for side in plan.sides]
        self._led: Final[list[_Step]] = []  # and unanswered, oldest first

    def begin(self, index: i64, link_try: Try) -> Purity:
        side, loaded = self._plan.sides[index], link_try.loaded
        link = SwapResult(
            self._circuit, link_try.attempt, side.far, 0, 0, loaded, loaded, 0, 0, None, _NO_LOSSES
        )
        return Purity(link_try, self._links[index], link, side.partners)

    def amended(self, role: HalfHolder, index: i64, result: SwapResult) -> SwapResult:
        """With the link that it came over, and the steps that this node has made on its segment."""
        purity = role.purity(index, result.attempt)
        if purity is None:
            return result
        if result.reaches_further(purity.heard.far, purity.heard.lease, self._plan.place):
            purity.heard = result
        return purity.known()

    def across_swap(self, purity: Purity, stored: i64) -> Losses:
        """For the other side of this node's swap, whose two halves were stored for so long."""
        return purity.losses().plus(self._swap).plus(storage_losses(self._noise, stored))

    def fidelity(self, now: i64, purity: Purity, far_stored: i64) -> float:
        return self._state(now, purity, far_stored).fidelity()

    def lead_planned(self, now: i64, role: HalfHolder) -> None:
        """Give up the steps that are overdue, and start the planned ones. The node nearer the sequencer leads."""
        while self._led and self._led[0].due <= now:
            step = self._led.pop(0)
            if role.holds(step.index, step.sent.attempt):
                role.give_up(now, step.index, step.sent.attempt, records.TOO_LATE)
            self._plan.sides[step.index].port.send(SegmentLost(self._circuit, step.sent.spent))
        index = len(self._plan.sides) - 1
        if self._plan.last or not self._plan.sides[index].partners:
            return
        singles: dict[int, Purity] = {}
        for purity in role.unready(index):
            if not purity.waiting and purity.heard.far == purity.partner():
                # It would take a new half with it, and the half that replaces it would be as old by its own turn.
                if now - purity.heard.far_loaded >= self._plan.outlasted[purity.heard.far]:
                    continue
                older = singles.pop(purity.planned, None)
                if older is None:
                    singles[purity.planned] = purity
                else:
                    self.lead(now, role, index, purity, older)

    def next_due(self) -> i64:
        return self._led[0].due if self._led else NEVER

    def lead(self, now: i64, role: HalfHolder, index: i64, kept: Purity, spent: Purity) -> None:
        """Start a step on two halves that the role holds, if they are fit for one."""
        partner, plan = kept.heard.far, self._plan
        if spent.heard.far != partner or not self._fit(now, kept, spent):
            return
        rotation = self._rotation(now, index, kept, spent)
        bit = self._context.pool.purify(kept.memory, spent.memory, self._circuit, rotation)
        first, second = kept.correction(), spent.correction()
        step = PurifyStep(
            self._circuit, kept.attempt, spent.attempt, plan.place, partner, kept.steps,
            bit ^ tested_bit(first, second, rotation), first ^ purified_bits(first, second, rotation),
            self._stored(now, kept, kept.losses()), self._stored(now, spent, spent.losses()), rotation,
        )  # fmt: skip
        self._led.append(_Step(index, step, now + plan.round_trip + plan.sides[index].silence))
        kept.waiting = True
        plan.sides[index].port.send(step)
        role.on_spent(now, index, spent.attempt)

    def on_step(self, now: i64, role: HalfHolder, index: i64, step: PurifyStep) -> bool:
        """Returns whether there is something to decide. A step that cannot be done gets no answer."""
        kept, spent, plan = role.purity(index, step.attempt), role.purity(index, step.spent), self._plan
        if kept is None:
            plan.sides[index].port.send(SegmentLost(self._circuit, step.attempt))
        if kept is None or spent is None:
            return False
        if step.partner != plan.place:
            if kept.swapped_with >= 0 and spent.swapped_with >= 0:
                plan.sides[1 - index].port.send(step.on_tries(kept.swapped_with, spent.swapped_with))
            return False
        if not (
            role.holds(index, step.attempt) and role.holds(index, step.spent) and self._fit(now, kept, spent)
        ):
            return False
        agree = self._context.pool.purify(kept.memory, spent.memory, self._circuit, step.rotation) == step.bit
        role.on_spent(now, index, step.spent)
        if not agree:
            role.give_up(now, index, step.attempt, records.IMPURE)
            return True
        before = self._stored(now, kept, step.kept_losses)
        other = state_of(self._stored(now, spent, step.spent_losses))
        leader = self._context.network.noise[plan.nodes[step.leader]]
        after = purified(state_of(before), other, leader, self._noise, step.rotation)[0]
        change = losses_of(after).minus(before)
        plan.sides[index].port.send(Purified(self._circuit, step.attempt, step.leader, step.number, change))
        kept.come_through(step.leader, step.turn, change)
        role.on_purified(now, index, kept)
        return True

    def on_answer(self, now: i64, role: HalfHolder, index: i64, answer: Purified) -> bool:
        kept = role.purity(index, answer.attempt)
        if kept is None:
            return False
        if answer.leader != self._plan.place:
            if kept.swapped_with >= 0:
                self._plan.sides[1 - index].port.send(answer.on_try(kept.swapped_with))
            return False
        for step in self._led:
            sent = step.sent
            if step.index == index and sent.attempt == answer.attempt and sent.number == answer.number:
                self._led.remove(step)
                kept.come_through(sent.partner, sent.turn, answer.change)
                role.on_purified(now, index, kept)
                return True
        return False

    def _rotation(self, now: i64, index: i64, kept: Purity, spent: Purity) -> int:
        """A planned step has its rotation in the table. A policy's step gets the one that suits its two segments."""
        if kept.partner() >= 0:
            return self._plan.sides[index].rotations[kept.planned]
        first, second = [self._state(now, each, now - each.heard.far_loaded) for each in (kept, spent)]
        return best_rotation(first, second)

    def _state(self, now: i64, purity: Purity, far_stored: i64) -> PairState:
        far = self._context.network.noise[self._plan.nodes[purity.heard.far]]
        return state_of(self._stored(now, purity, purity.losses()).plus(storage_losses(far, far_stored)))

    def _fit(self, now: i64, kept: Purity, spent: Purity) -> bool:
        fresh = now - min(kept.loaded, spent.loaded) < self._plan.lifetime
        return (
            fresh
            and kept is not spent
            and not kept.waiting
            and not spent.waiting
            and kept.steps < _MOST_STEPS
        )

    def _stored(self, now: i64, purity: Purity, losses: Losses) -> Losses:
        return losses.plus(storage_losses(self._noise, now - purity.loaded))
