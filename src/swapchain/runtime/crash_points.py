"""Faults with a `when`: they wait inside a node for a bad moment, and raise `InjectedCrash` there.

An *effect* is anything that can be noticed outside the node: a message, a disk write or a trace record. A crash
point sees each effect before it happens, so a crash can fall between any two of one step.
"""

from swapchain.formats import records
from swapchain.formats.scenario_model import Fault
from swapchain.hardware.device import Device
from swapchain.hardware.trace import Observer
from swapchain.protocol.circuit_messages import SegmentLost, SwapResult
from swapchain.protocol.messages import Abort, Lease, LinkMessage
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.protocol.nodes.relay import RelayNode


class InjectedCrash(Exception):
    """The node has reached the moment that its fault was waiting for. The engine must now kill it."""


class CrashPoint(Observer):
    """Fires at the nth of the moments that a subclass counts."""

    def __init__(self, nth: int) -> None:
        self._left = nth

    def before_effect(self) -> None:
        pass

    def allows_send(self, message: LinkMessage) -> bool:
        self.before_effect()
        return True

    def before_sync(self) -> None:
        """A write is about to be reported durable."""

    def after_step(self) -> None:
        pass

    def _count(self) -> None:
        self._left -= 1
        if self._left <= 0:
            raise InjectedCrash


class CrashPoints(CrashPoint):
    """All that wait in one incarnation of a node, by their faults' numbers. Each sees every moment."""

    def __init__(self, waiting: dict[int, CrashPoint]) -> None:
        super().__init__(0)
        self.waiting = waiting
        self.current = -1  # after `InjectedCrash`, the fault that fired

    def before_effect(self) -> None:
        for number, crash_point in self.waiting.items():
            self.current = number
            crash_point.before_effect()

    def allows_send(self, message: LinkMessage) -> bool:
        out = True
        for number, crash_point in self.waiting.items():
            self.current = number
            out = crash_point.allows_send(message) and out
        return out

    def before_sync(self) -> None:
        for number, crash_point in self.waiting.items():
            self.current = number
            crash_point.before_sync()

    def after_step(self) -> None:
        for number, crash_point in self.waiting.items():
            self.current = number
            crash_point.after_step()


class AfterSwap(CrashPoint):
    """Holds back every swap result until enough swaps are done."""

    def __init__(self, device: Device, swaps: int) -> None:
        super().__init__(1)
        self._device = device
        self._enough = device.swaps + swaps

    def allows_send(self, message: LinkMessage) -> bool:
        failed_swap = isinstance(message, Abort) and message.cause == records.SWAP_FAILED
        return not (failed_swap or isinstance(message, (Lease, SwapResult, SegmentLost)))

    def after_step(self) -> None:
        if self._device.swaps >= self._enough:
            self._count()


class BetweenCommits(CrashPoint):
    """A chain's result, or that of a swap in a circuit, has gone one way and is about to go the other."""

    def __init__(self, nth: int, device: Device) -> None:
        super().__init__(nth)
        self._sent_one_way: set[int] = set()
        self._device = device
        self._swaps_told = device.swaps
        self._half_told = False  # a circuit's relay sends a swap's two results one straight after the other

    def allows_send(self, message: LinkMessage) -> bool:
        if isinstance(message, SwapResult):
            if self._half_told:
                self._count()
            self._half_told, self._swaps_told = self._device.swaps > self._swaps_told, self._device.swaps
        elif isinstance(message, SegmentLost):
            self._swaps_told = self._device.swaps
        elif isinstance(message, Lease):
            if message.chain in self._sent_one_way:
                self._count()
            self._sent_one_way.add(message.chain)
        return True

    def after_step(self) -> None:
        self._swaps_told = self._device.swaps


class MidStep(CrashPoint):
    def before_effect(self) -> None:
        self._count()


class MidSync(CrashPoint):
    def before_sync(self) -> None:
        self._count()


class MidReconcile(CrashPoint):
    def __init__(self, nth: int, endpoint: Endpoint) -> None:
        super().__init__(nth)
        self._endpoint = endpoint

    def before_effect(self) -> None:
        if any(peer_state.ledger.reconciling() for peer_state in self._endpoint.peer_states.values()):
            self._count()


def make_crash_point(fault: Fault, node: RelayNode, device: Device) -> CrashPoint:
    if fault.when == "after_swap":
        return AfterSwap(device, fault.in_flight)
    if fault.when == "between_commits":
        return BetweenCommits(fault.nth, device)
    if fault.when == "mid_sync":
        return MidSync(fault.nth)
    if fault.when == "mid_reconcile":
        assert isinstance(node, Endpoint)
        return MidReconcile(fault.nth, node)
    return MidStep(fault.nth)
