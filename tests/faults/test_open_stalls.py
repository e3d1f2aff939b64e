"""Valid scenarios that once stalled or crashed a run."""

from rigs.faults.rig import SURE, audited, line, network, one


def test_the_largest_clock_error_runs(tmp_path):
    scenario = network(line(2), *SURE, "hardware.clock_error_ms=1e10", requests=one(deadline_ms=300))
    audited(scenario, tmp_path)
