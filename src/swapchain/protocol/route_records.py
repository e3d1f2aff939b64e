"""Writes into a site's trace which routes it books, and on what terms."""

from zlib import crc32

from msgspec import msgpack

from swapchain.formats import records
from swapchain.formats.routes import BookedRoute, CircuitTerms
from swapchain.planning.circuits.plan import CircuitPlan
from swapchain.planning.circuits.timing import FOREVER
from swapchain.policies.loading import policy_name
from swapchain.protocol.context import NodeContext


def record_route(context: NodeContext, nodes: tuple[int, ...], circuit: CircuitTerms | None = None) -> int:
    """Returns the tag by which later records name it."""
    data = msgpack.encode(BookedRoute(nodes, circuit))
    tag = crc32(data) >> 1
    for part, at in enumerate(range(0, len(data), 8)):
        piece = data[at : at + 8]
        word = int.from_bytes(piece, "little", signed=True)
        context.trace.record(records.ROUTE, tag, word, part, nodes[-1], len(piece))
    return tag


def record_circuit_route(context: NodeContext, plan: CircuitPlan) -> int:
    protocol, table = context.network.scenario.protocol, plan.table
    policy = policy_name("nested" if table.stages else protocol.order, protocol.policy)
    cutoff = table.cutoff if table.cutoff < FOREVER else None
    terms = CircuitTerms(policy, plan.size.timing.nest.describe(), cutoff, table.stages)
    return record_route(context, table.nodes, terms)
