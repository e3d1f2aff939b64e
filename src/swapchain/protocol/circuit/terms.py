"""What pair two leases make.

A circuit has no timetable to say when a pair opens. Both ends work it out, in whole numbers and from the same facts:
the two leases, and the times and storage of the swaps between them. So they agree without another message.
"""

from mypy_extensions import i64

from swapchain.formats.entries import CONFIRMED
from swapchain.noise import unweighed
from swapchain.planning.network import Network
from swapchain.protocol.agreement.terms import Terms
from swapchain.protocol.circuit.plan import CircuitNodePlan
from swapchain.protocol.circuit_messages import SwapResult


def heard_at(network: Network, own: SwapResult, far: SwapResult, follower: bool) -> i64:
    """By when the follower, or else the sequencer, has the commit if nothing is lost."""
    sent = max(own.at_follower, far.at_follower) if follower else max(own.at_sequencer, far.at_sequencer)
    return sent + 2 * network.clock_error


def _stored(network: Network, plan: CircuitNodePlan, first: SwapResult, last: SwapResult) -> i64:
    """Without that of the halves that the ends keep."""
    if plan.end_noise is None or first.losses is None or last.losses is None:
        return first.stored + last.stored
    losses = first.losses.plus(last.losses)
    if plan.measured:
        return plan.end_noise.stored(losses, 0, 0)
    # The losses are exact up to a time before which neither end can open the pair.
    out, back = plan.crossings
    last_act = max(heard_at(network, first, last, False) - back, heard_at(network, first, last, True) - out)
    until = last_act - 4 * network.clock_error
    at_first, at_last = until - first.far_loaded, until - last.far_loaded
    return plan.end_noise.stored(losses, at_first, at_last) - at_first - at_last


def terms_of(network: Network, plan: CircuitNodePlan, own: SwapResult, far: SwapResult) -> Terms | None:
    """`own` is what this end sends with its lease, and `far` the commit. None if they are too late for a pair."""
    assert own.lease is not None and far.lease is not None
    error: i64 = network.clock_error
    first = far if plan.last else own
    last = own if plan.last else far
    stored = _stored(network, plan, first, last)
    at_sequencer, at_follower = heard_at(network, own, far, False), heard_at(network, own, far, True)
    expiry = min(own.lease.expiry, far.lease.expiry)
    opens = max(at_sequencer, at_follower)
    if plan.measured:
        if stored > plan.most_stored:
            return None
        tail = network.base_timeout
    else:
        stored += plan.noise.ends_loaded(first.far_loaded, last.far_loaded)
        expiry = min(expiry, unweighed(plan.most_stored - stored, plan.noise.ends) - 2 * error - 1)
        tail = network.longest_tail
        if plan.grade == CONFIRMED:
            opens = max(at_sequencer + plan.confirms[0], at_follower + plan.confirms[1])
    needed = opens + plan.hold + error
    if needed > expiry:
        return None
    return Terms(plan.grade, min(expiry, needed + tail), far.correction, stored)
