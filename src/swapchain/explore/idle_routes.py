"""Checks the Rule that an idle route refuses nobody as `overloaded`."""

from collections.abc import Iterator
from typing import Final

import numpy as np

from swapchain.audit.findings import ms
from swapchain.audit.rows import NEVER, REFUSED, Rows
from swapchain.explore.history import History
from swapchain.formats.entries import OVERLOADED
from swapchain.planning.network import Network

_LEFT_OVER: Final = 4  # base timeouts for which bookings and circuits may outlast their request


def refusals_when_idle(history: History, network: Network, requests: Rows) -> Iterator[str]:
    """Some other request must have been open while the refused one waited, or just before.

    A fault may keep a site from learning that a request has ended. If both sites lost their disks at once, a request
    may be open again after its clients were told of its end, which the table of requests does not show. Nor does it
    show that a request was open until its site died, if it was sent again afterwards and then refused.
    """
    if network.scenario.protocol.admit:
        return
    refused = requests["outcome"] == REFUSED
    interrupted = [
        history.stopped(network.names[src], submitted, ended)
        for src, submitted, ended in requests[["src", "submitted", "ended"]].tolist()
    ]
    others = requests[~refused | np.array(interrupted, bool)]
    ends = np.where(others["ended"] < 0, NEVER, others["ended"])
    crossing = sum(span.out + network.jitter for spans in network.spans for span in spans.values())
    for request in requests[refused & (requests["reason"] == OVERLOADED)]:
        since, until = request["submitted"] - _LEFT_OVER * network.base_timeout - crossing, request["ended"]
        if history.may_be_lost(frozenset(network.names[request[end]] for end in ("src", "dst")), until):
            continue
        beside = (others["submitted"] <= until) & (ends >= since) & (others["id"] != request["id"])
        if not beside.any() and not history.disturbed(since, until):
            site = network.names[request["src"]]
            yield f"{site} refused request {request['id']} as overloaded at {ms(until)}, with no other open"
