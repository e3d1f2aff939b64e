"""The route of a second commit is as safe as its time allows."""

import pytest
from rigs.faults.rig import line, network

from swapchain.planning.network import Network
from swapchain.planning.routes.backup_routes import backup_route, risks_along
from swapchain.planning.routes.router import Router

# The first route takes 4 ms. Going round r3, which is nearest to b, takes 5; round r2 as well 7; round all, 12.
LINKS = [*line(3, 1), "r2 r4 1.5", "r4 b 1.5", "r1 r5 3", "r5 b 3", "a r6 6", "r6 b 6"]


@pytest.mark.parametrize(
    ("limit", "relays"),
    [(3999, "r1 r2 r3"), (4999, "r1 r2 r3"), (5000, "r1 r2 r4"), (7000, "r1 r5"), (11_999, "r1 r5"), (12_000, "r6")],
)  # fmt: skip
def test_it_goes_round_more_relays_as_the_limit_grows(limit, relays):
    net = Network(network(LINKS))
    first = tuple(map(net.names.index, ["a", "r1", "r2", "r3", "b"]))
    route = backup_route(net, Router(net), first, risks_along(net, first), limit, frozenset())
    assert [net.names[node] for node in route] == ["a", *relays.split(), "b"]
