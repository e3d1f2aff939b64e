"""A time in a table is the number that the summary, or a user, would write for it."""

import swapchain


def test_the_tables_milliseconds_are_whole_microseconds(tmp_path):
    run = swapchain.simulate("line8", {"duration_ms": 600, "warmup_ms": 0}, out=tmp_path / "run")
    for table in (run.requests, run.pairs):
        times = [time for name in table.columns if name.endswith("_ms") for time in table[name].drop_nulls()]
        assert len(times) > 100 and times == [round(time, 3) for time in times]
    assert run.site_pairs["wait_p99_ms"].max() == round(run.site_pairs["wait_p99_ms"].max(), 3)
