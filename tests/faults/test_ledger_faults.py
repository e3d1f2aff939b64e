"""A ledger through wiped and old disks, and updates that come late."""

from contextlib import closing

import pytest
from rigs.faults.rig import REPAIRED, SURE, UNREPAIRED, A, B, audited, line, network, one

from swapchain.audit.check import audit
from swapchain.formats import records
from swapchain.formats.entries import UNREACHABLE, Delivered, Epoch, Frame, Request
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Ask
from swapchain.protocol.interfaces import Runtime
from swapchain.protocol.ledger.stream import Stream
from swapchain.protocol.packed_entry import pack
from swapchain.sim.simulation import simulate
from swapchain.storage.store import Store, fold


def ledger(folder, node):
    with closing(Store(folder.disk(node))) as store:
        return fold(store.frames())[A + B - node]


def test_a_rollback_reaches_back_past_a_wipe(tmp_path):
    with closing(Store(tmp_path / "0.db")) as store:

        def boots():
            return [frame.entries[0].boot for frame in store.frames()]

        for time in (1, 2):
            store.append(time, [Frame(1, 0, 0, [Epoch(time)])])
        store.roll_back(-1, now=3)
        store.append(5, [Frame(1, 0, 0, [Epoch(5)])])
        assert boots() == [5]
        store.roll_back(1, now=6)
        assert boots() == [1]
        store.roll_back(4, now=7)
        assert boots() == []
        store.roll_back(5, now=8)
        assert boots() == [5]


def test_a_stream_takes_entries_in_any_order_and_any_number_of_times():
    stream, entries = Stream(Runtime(), B, 0, {}), [Epoch(boot) for boot in range(6)]
    for first, end in ((4, 6), (2, 5), (4, 6), (0, 1), (0, 2), (1, 3)):
        stream.accept(first, [pack(entry) for entry in entries[first:end]])
    assert stream.between(0, stream.length) == entries


@pytest.mark.parametrize("repair", [REPAIRED, UNREPAIRED])
@pytest.mark.parametrize("site", "ab")
def test_a_long_ledger_comes_back_whole_over_a_lossy_channel(tmp_path, site, repair):
    noise = (
        "channel.loss=0.03",
        repair,
        "channel.duplicate=0.1",
        "channel.jitter_ms=1",
        "duration_ms=3000",
    )
    clients = [(Ask(A, B, "measure"), 20), (Ask(B, A), 20)]
    wipe = f'at_ms = 2999, do = "wipe", nodes = ["{site}"], for_ms = 5'
    run = audited(network(line(1), *noise, clients=clients, faults=[wipe]), tmp_path)
    assert ledger(run.folder, A) == ledger(run.folder, B)
    # More than one window, and long since trimmed from memory.
    assert min(map(len, ledger(run.folder, A))) > 600


def test_an_update_from_before_a_wipe_does_not_land_on_a_reused_place(tmp_path):
    """The update reaches b at 19 ms: after a's next incarnation has asked, and before its epoch takes place 0."""
    faults = [
        'at_ms = 0, do = "slow", links = [["a", "r1"]], by_ms = 12, for_ms = 4',
        'at_ms = 5, do = "wipe", nodes = ["a"], for_ms = 3',
    ]
    run = audited(network(line(1), *SURE, requests=one(1), faults=faults), tmp_path)
    assert ledger(run.folder, A) == ledger(run.folder, B)
    assert [type(entry) for entry in ledger(run.folder, B)[0][:2]] == [Epoch, Request]


def test_an_old_disk_gives_up_its_divergent_suffix(tmp_path):
    faults = [
        'at_ms = 0, do = "partition", nodes = ["a"], for_ms = 20',
        'at_ms = 20, do = "wipe", nodes = ["a"], for_ms = 1',
        'at_ms = 400, do = "rollback", nodes = ["a"], to_ms = 19, for_ms = 1',
    ]
    run = audited(network(line(1), *SURE, requests=one(1) + one(450), faults=faults), tmp_path)
    syncs = run.records("a", records.SYNC)
    assert syncs["id"][syncs["time"] == 401_000].tolist() == [1]  # the request that b never heard of
    assert ledger(run.folder, A) == ledger(run.folder, B)
    assert run.summary.delivered == 2


def test_an_outcome_waits_for_a_partition_to_heal(tmp_path):
    cut = 'at_ms = 9, do = "partition", nodes = ["b"], for_ms = 900'
    run = audited(network(line(1), *SURE, requests=one(deadline_ms=100), faults=[cut]), tmp_path)
    assert run.summary.expired == 1
    assert all(run.records(site, records.OUTCOME)["time"].min() > 909_000 for site in "ab")


def test_a_ledger_lost_with_both_disks_is_reported_and_starts_afresh(tmp_path):
    wipe = 'at_ms = 200, do = "wipe", nodes = ["a", "b"], for_ms = 1'
    summary = audit(simulate(network(line(1), *SURE, requests=one() + one(400), faults=[wipe]), tmp_path))
    assert (summary.findings, summary.exit_status) == ({}, 1)
    assert [type(entry) for entry in ledger(RunFolder(tmp_path), B)[0]] == [Epoch, Request, Delivered]
    assert "lost with both ends' disks" in summary.unchecked[0]


def test_an_unreconciled_ledger_holds_only_so_many_new_requests(tmp_path):
    faults = [
        'at_ms = 1, do = "kill", nodes = ["a"], for_ms = 5',
        'at_ms = 0, do = "kill", nodes = ["b"], for_ms = 100',
    ]
    requests = one(0, deadline_ms=2000) + one(30, deadline_ms=1) * 20_004
    run = audited(network(line(1), *SURE, requests=requests, faults=faults), tmp_path)
    refusals = run.records("a", records.REFUSE)  # the audit has seen to it that the others got answers
    assert list(refusals["c"][refusals["time"] < 100_000]) == [UNREACHABLE] * 5
