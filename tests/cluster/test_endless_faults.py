"""A run ends although a fault is to last for months."""

import swapchain

KILL = 'fault=[{at_ms=100, do="kill", nodes=["r3"]%s}]'


def test_a_fault_that_outlasts_every_request_by_far_is_a_lasting_one(rig):
    short = "line8", "--set=duration_ms=200", "--set=warmup_ms=0", "--set=demand.*.*.clients=2"
    rig.do("sim", *short, "--set", KILL % "", "--out", rig.out)
    lasting = swapchain.Run(rig.out)
    for engine in ("sim", "run"):
        rig.do(engine, *short, "--set", KILL % ", for_ms=1e10", "--out", rig.path / engine)
        run = swapchain.Run(rig.path / engine)
        assert run.folder.facts().end == lasting.folder.facts().end
        assert run.requests.equals(lasting.requests)
