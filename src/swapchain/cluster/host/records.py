"""What a host that joins asks of the others, and what their answers say of each machine's ledgers."""

from swapchain.cluster.control.api import Records
from swapchain.cluster.control.heartbeat import Membership
from swapchain.cluster.control.reservations import Reservations
from swapchain.cluster.host_context import HostContext


def records_of(context: HostContext, membership: Membership, stored: Reservations) -> Records:
    sure, copies = (
        membership.state.sure,
        context.copies,
    )  # first, since a host is sure only after it has doubted
    return Records(sure, stored.by_rank, context.takeovers.votes, copies.held(), copies.in_doubt())


def is_whole(owner: int, records: Records) -> bool:
    """Whether the machine that gave these has no reason to doubt its copy of the owner's ledgers."""
    return owner in records.vouches or (records.sure and owner not in records.in_doubt)
