"""The clocks differ by much more than the links' delays, so the links try at different moments."""

import pytest

import swapchain

SCENARIO = """
duration_ms = 20000
network = { nodes = "nodes.csv", links = "links.csv" }
load = { demand = "demand.csv", kind = "measure" }
[hardware]
relay_memories = 16
endpoint_memories = 8
fade_ms = 9600
coherence_ms = 1000
clock_error_ms = 19.2
"""
FILES = {
    "scenario.toml": SCENARIO,
    "nodes.csv": "name,role\nq,relay\nr,relay\na,endpoint\nt,relay\ns,relay\nc,endpoint\nb,endpoint\n",
    "links.csv": "a,b,delay_ab_ms,delay_ba_ms,link_success\nq,c,0,0,\na,r,0,0,\nr,s,0,0,\ns,t,0,0,\nt,b,0,0,0.4\n",
    "demand.csv": "src,dst,clients\nb,a,1\n",
}
UNLUCKY = pytest.mark.xfail(
    reason="the plan works only with other draws of the clocks", strict=True, raises=AssertionError
)


@pytest.mark.parametrize("fidelity", [0.9, pytest.param(0.95, marks=UNLUCKY)])
def test_a_request_on_an_idle_route_is_served_or_refused(tmp_path, fidelity):
    for name, text in FILES.items():
        (tmp_path / name).write_text(text)
    run = swapchain.simulate(
        tmp_path / "scenario.toml", {"load.min_fidelity": fidelity}, out=tmp_path / "run"
    )
    assert run.summary.delivered or run.summary.refused
