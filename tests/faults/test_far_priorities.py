"""Priorities that are far apart hold in whatever order the requests come."""

import numpy as np
import pytest
from rigs.faults.rig import A, B, audited, line, network

from swapchain.formats.scenario_model import Ask


@pytest.mark.parametrize("ends", [(A, B), (B, A)])
@pytest.mark.parametrize("priorities", [(1, 100), (0.01, 1), (1, 1000), (1, 3, 100), (1, 3, 1000)])
def test_a_heavy_request_that_comes_last_gets_its_share(tmp_path, ends, priorities):
    *light, heavy = priorities
    requests = [(Ask(A, B, pairs=60_000, deadline_ms=4000, priority=p), 1 + at) for at, p in enumerate(light)]
    requests.append((Ask(*ends, pairs=60_000, deadline_ms=4000, priority=heavy), 300))
    tables = audited(network(line(1, 3), "duration_ms=4000", requests=requests), tmp_path).tables
    served = tables.pairs["request"][
        (tables.pairs["delivered"] > 2_000_000) & (tables.pairs["delivered"] < 3_900_000)
    ]
    got = [np.sum(served == request) for request in np.sort(tables.requests, order="submitted")["id"]]
    assert len(served) > 3000
    assert got == pytest.approx([len(served) * p / sum(priorities) for p in priorities], rel=0.1, abs=3)


@pytest.mark.parametrize("heavy", [4, 24])
def test_a_few_heavy_clients_leave_the_rest_of_a_relay_to_the_others(tmp_path, heavy):
    def delivered(priority):
        clients = [(Ask(A, B), 150), (Ask(2, 3, priority=priority), heavy)]
        links = ["a r1 3", "r1 b 3", "c r1 3", "r1 d 3"]
        scenario = network(links, "duration_ms=1500", "protocol.scheduler=calendar", clients=clients)
        return audited(scenario, tmp_path).summary.delivered

    assert delivered(1000) > 0.9 * delivered(1)
