"""Bursts of a thousand messages, and writes of thousands of entries, change nothing between `run` and `sim`."""

import pytest
from polars.testing import assert_frame_equal

from swapchain import Run

FILES = {
    "nodes.csv": "name,role,memories\na,endpoint,1024\nb,endpoint,1024\nr,relay,1024\n",
    "links.csv": "a,b,delay_ab_ms,delay_ba_ms\na,r,0.5,0.5\nr,b,0.5,0.5\n",
    "load.csv": "src,dst,clients\na,b,2\n",
    "scenario.toml": """
        duration_ms = 60
        network = { nodes = "nodes.csv", links = "links.csv" }
        hardware = { link_success = 0.9, disk_ms = 4 }
        load = { demand = "load.csv", pairs = 10000 }
        fault = [{ at_ms = 45, do = "kill", nodes = ["a"], for_ms = 1 }]
    """,
}


QUICK = "link.*.*.delay_ab_ms=0.01", "link.*.*.delay_ba_ms=0.01", "hardware.clock_error_ms=0", "duration_ms=1"
SLOWED = 'fault=[{at_ms=20, do="slow", links=[["a", "r"]], by_ms=0.05, one_way=true}]'


@pytest.mark.parametrize(
    ("settings", "hosts"),
    [
        (["protocol.scheduler=greedy", "load.kind=measure"], 1),
        (["protocol.scheduler=calendar", SLOWED], 2),
        (["protocol.scheduler=greedy", "load.kind=measure", *QUICK, "fault=[]"], 2),
    ],
)
def test_run_gives_the_tables_of_sim(rig, settings, hosts):
    for name, text in FILES.items():
        (rig.path / name).write_text(text)
    options = ["scenario.toml", *(word for setting in settings for word in ("--set", setting))]
    rig.do("sim", *options, "--out", "sim")
    if hosts > 1:
        (rig.path / "ssh").write_text('for command; do :; done\nexec sh -c "$command"\n')
        rig.write_hosts(hosts)
        options += ["--hosts", "hosts", "--ssh", "sh ssh", "--wait", "240"]
    rig.do("run", *options, "--out", rig.out)
    real, simulated = Run(rig.out), Run(rig.path / "sim")
    assert len(simulated.pairs) >= 20_000
    for table in ("requests", "pairs", "nodes"):
        assert_frame_equal(getattr(real, table), getattr(simulated, table), check_row_order=False)
