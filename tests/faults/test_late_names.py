"""A circuit's pair opens only at a sequencer that then crashes, and its commit reaches the follower too late."""

from rigs.faults.rig import SURE, audited, line, network, one
from rigs.planted import assert_needed, guard

from swapchain.formats import records
from swapchain.protocol.ledger.verdicts import Follower

SETTINGS = (
    *SURE, "protocol.scheduler=greedy", "protocol.commit=leased", "hardware.relay_memories=2",
    "hardware.endpoint_memories=1",
)  # fmt: skip
FAULTS = [
    'at_ms = 12, do = "slow", links = [["r1", "b"]], by_ms = 80, for_ms = 100',
    'at_ms = 30, do = "kill", nodes = ["a"], for_ms = 20',
]
SCENARIO = network(line(1), *SETTINGS, requests=one(), faults=FAULTS)


def test_both_sites_hear_that_the_pair_is_void(tmp_path):
    run = audited(SCENARIO, tmp_path)
    first = run.records("a", records.PAIR)[0]
    assert run.records("a", records.OPEN)["time"][0] < 30_000 < run.records("b", records.OPEN)["time"][0]
    for site in "ab":
        assert run.records(site, records.VOID)["id"].tolist() == [first["value"]]


def test_the_auditor_reports_a_follower_that_keeps_the_name_to_itself(tmp_path):
    test = "faults/test_late_names.py::test_both_sites_hear_that_the_pair_is_void"
    reported = "AssertionError: .*before it had a verdict"
    assert_needed(guard(test, Follower.on_miss, "not end_role.aborted", "False", error=reported), tmp_path)
