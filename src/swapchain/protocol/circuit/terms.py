"""What pair two leases make.

A circuit has no timetable to say when a pair opens. Both ends work it out, in whole numbers and from the same facts:
the two leases, and the times and storage of the swaps between them. So they agree without another message.
"""

from typing import Final

from swapchain.formats.entries import CONFIRMED, LEASED, MEASURED
from swapchain.planning.network import Network
from swapchain.protocol.circuit.plan import CircuitNodePlan
from swapchain.protocol.circuit_messages import SwapResult


class Terms:
    def __init__(self, grade: int, expiry: int, stored: int, correction: int, heard: tuple[int, int]) -> None:
        self.grade: Final = grade
        self.expiry: Final = expiry
        # A half that is kept counts as minus its load time, so the present must be added twice.
        self.stored: Final = stored
        self.correction: Final = correction
        self.heard: Final = (
            heard  # by when the sequencer and the follower have the commit, if nothing is lost
        )


def terms_of(network: Network, plan: CircuitNodePlan, own: SwapResult, far: SwapResult) -> Terms | None:
    """`own` is what this end sends with its lease, and `far` the commit. None if they are too late for a pair."""
    assert own.lease is not None and far.lease is not None
    error, stored = network.clock_error, own.stored + far.stored
    at_sequencer = max(own.at_sequencer, far.at_sequencer) + 2 * error
    at_follower = max(own.at_follower, far.at_follower) + 2 * error
    expiry = min(own.lease.expiry, far.lease.expiry)
    opens = max(at_sequencer, at_follower)
    if plan.measured:
        if stored > plan.most_stored:
            return None
        grade, tail = MEASURED, network.base_timeout
    else:
        stored -= own.far_loaded + far.far_loaded
        expiry = min(expiry, (plan.most_stored - stored) // 2 - 2 * error - 1)
        confirmed = max(at_sequencer + plan.confirms[0], at_follower + plan.confirms[1])
        grade, tail = LEASED, network.longest_tail
        if plan.grade == CONFIRMED and (plan.strict or confirmed + plan.hold + error <= expiry):
            grade, opens = CONFIRMED, confirmed
    needed = opens + plan.hold + error
    if needed > expiry:
        return None
    return Terms(grade, min(expiry, needed + tail), stored, far.correction, (at_sequencer, at_follower))
