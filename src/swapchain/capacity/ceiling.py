"""The most that the planner's timetables could deliver if they packed perfectly: a linear programme.

There is one variable for each plan of each stream: its requests per second. No node may give more memory time than
it has. Every chain counts for what it books, so a request takes its pairs' memory time over their chance.
"""

from dataclasses import dataclass
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import linprog
from scipy.sparse import csr_array, vstack

from swapchain.capacity.demand import Stream
from swapchain.errors import RunFailed
from swapchain.planning.planner import Planner
from swapchain.planning.stays import booked_time

_HOPELESS: Final = (
    1e9  # node-seconds for one request: beyond this a plan delivers nothing, and would upset the solver
)


@dataclass(frozen=True)
class Ceiling:
    rate: float  # requests per simulated second
    unlimited: float  # the rate that the same clients and arrivals would reach if memories were free
    use: NDArray[np.float64]  # for each node, the share of its memory time that is taken
    worth: NDArray[np.float64]  # for each node, the requests per second that one more memory would add


def ceiling(planner: Planner, streams: list[Stream]) -> Ceiling:
    """`streams` must not be empty, and each must have plans."""
    memories = np.array(planner.network.memories, float)
    load, owner = _matrices(planner, streams)
    most = np.array([_most_asked(planner, stream) for stream in streams])
    limits = np.concatenate([np.ones(len(memories)), most])
    rows: Any = vstack([load, owner])  # SciPy's type stubs know of no sparse input
    solved = linprog(-np.ones(load.shape[1]), rows, limits, method="highs")
    if solved.x is None or solved.fun is None:
        raise RunFailed(f"the capacity ceiling could not be solved: {solved.message}")
    prices = -np.asarray(solved["ineqlin"].marginals)[: len(memories)]
    return Ceiling(abs(solved.fun), float(most.sum()), np.asarray(load @ solved.x), prices / memories)


def _matrices(
    planner: Planner, streams: list[Stream]
) -> tuple["csr_array[np.float64]", "csr_array[np.float64]"]:
    """For each plan: the share of each node that one request a second takes, and the stream that it serves."""
    memories = planner.network.memories
    shares, nodes, columns, owners = [], [], [], list[int]()
    for number, stream in enumerate(streams):
        for plan in stream.offer.plans:
            chains = stream.ask.pairs / max(plan.chance, 1e-300)
            for place, node in enumerate(plan.table.nodes):
                time = booked_time(planner.network, plan.table, place)
                shares.append(min(chains * time / 1e6 / memories[node], _HOPELESS))
                nodes.append(node)
                columns.append(len(owners))
            owners.append(number)
    count = len(owners)
    return (
        csr_array((shares, (nodes, columns)), shape=(len(memories), count)),
        csr_array((np.ones(count), (owners, np.arange(count))), shape=(len(streams), count)),
    )


def _most_asked(planner: Planner, stream: Stream) -> float:
    """Requests per second. A client waits at least for its request's write, one chain, and the verdict."""
    network, ask = planner.network, stream.ask
    chain = min(plan.lead + plan.table.opens for plan in stream.offer.plans)
    quickest = chain + sum(planner.router.round_trip(ask.src, ask.dst, frozenset())) + 2 * network.disk
    return stream.clients * 1e6 / quickest + stream.arrivals * 1000 / max(network.scenario.duration_ms, 1)
