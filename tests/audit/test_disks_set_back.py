"""A round reads a site's disk while the run goes on, so a wipe or a rollback can come at any point of that."""

from contextlib import closing

import pytest
from msgspec import msgpack

from swapchain.audit.disks import read_disk
from swapchain.audit.traces import TraceState
from swapchain.formats.entries import Frame, Void
from swapchain.storage.store import Store

WRITES, UNTIL = 200, 1500  # write n begins at 10 n


def write(store, first, count, start):
    """Each write has one entry, which names the time of the write."""
    times = [start + 10 * n for n in range(1, count + 1)]
    for place, time in enumerate(times, first):
        store.overwrite(place, [(time, msgpack.encode([Frame(1, 0, place, [Void(time, time)])]))])
    return times


def read(path, state, reading, until):
    rows = [row for part in read_disk(path, state, reading, until, live=True) for row in part]
    return {int(row["place"]): int(row["chain"]) for row in rows}


@pytest.mark.parametrize("later_writes", [20, 400], ids=["shorter", "longer"])
@pytest.mark.parametrize("kept", [0, 30], ids=["wipe", "rollback"])
@pytest.mark.parametrize("moment", ["half-way", "at its end"])
def test_the_next_round_reads_all_that_the_disk_then_has(tmp_path, monkeypatch, moment, kept, later_writes):
    monkeypatch.setattr("swapchain.storage.store.PACK_SIZE", 400)
    path, state, now = tmp_path / "0.db", TraceState(0), []
    with closing(Store(path, durable=False)) as store:
        before = write(store, 0, WRITES, 0)

        def set_back():
            store.roll_back(10 * kept or -1, 5000)
            now.extend(before[:kept] + write(store, kept, later_writes, 5000))

        def runs_after(*arguments, usual=Store.runs_after):
            for number, step in enumerate(usual(*arguments)):
                yield step
                if moment == "half-way" and number == 2:
                    set_back()
            if moment == "at its end":
                set_back()

        with monkeypatch.context() as patch:
            patch.setattr(Store, "runs_after", runs_after)
            first = read(path, state, 0, UNTIL)
        assert len(first) > kept and [*first.values()] == before[: len(first)]
        assert (read(path, state, 1, 100_000), state.reading) == (dict(enumerate(now)), 1)
