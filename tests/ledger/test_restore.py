"""How fast a long ledger comes back, and in how much memory."""

import re
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from multiprocessing import get_context
from pathlib import Path

import pytest
from msgspec import msgpack
from rigs.faults.rig import REPAIRED, SURE, UNREPAIRED, A, B, Run, audited, line, network

from swapchain.formats import records
from swapchain.formats.entries import DELIVERED, ID_NODES, Delivered, Epoch, Frame, Opened, Request, Void
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Ask
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.protocol.interfaces import Runtime
from swapchain.protocol.ledger.repair_messages import Chunk, FetchEntries, Outline
from swapchain.protocol.ledger.restore import CHUNK
from swapchain.protocol.ledger.stream import Stream, outlives
from swapchain.protocol.packed_entry import pack
from swapchain.sim.simulation import Simulation
from swapchain.storage.store import Store

CLIENTS = [(Ask(A, B, "measure"), 20), (Ask(B, A), 20)]


def ask_at(site, at_ms):
    return [(Ask(A, B) if site == "a" else Ask(B, A), at_ms)]


def delivered_at(run, site):
    """When the one open-loop request of this site was delivered, in milliseconds."""
    submits, outcomes = run.records(site, records.SUBMIT), run.records(site, records.OUTCOME)
    (outcome,) = outcomes[outcomes["id"] == submits["id"][submits["value"] < 0][0]]
    assert outcome["flags"] == DELIVERED
    return outcome["time"] / 1000


@pytest.mark.parametrize(("loss", "repair"), [(0, REPAIRED), (0.01, REPAIRED), (0.01, UNREPAIRED)])
@pytest.mark.parametrize("site", "ab")
def test_a_new_request_is_delivered_within_400_ms_of_a_wipe(tmp_path, site, loss, repair):
    wipe = f'at_ms = 20000, do = "wipe", nodes = ["{site}"], for_ms = 5'
    settings = (f"channel.loss={loss}", repair, "duration_ms=20400")
    scenario = network(line(3), *settings, clients=CLIENTS, requests=ask_at(site, 20005), faults=[wipe])
    assert delivered_at(audited(scenario, tmp_path), site) < 20400


def write_history(folder, pairs):
    """Both disks as they are after so many delivered requests, half from each end. Each is three entries."""
    for me in (A, B):
        lengths = [0, 0]
        with closing(Store(folder.disk(me), durable=False)) as store:
            for first in range(0, pairs, 100):
                streams = [], []
                for n in range(first, first + 100):
                    request, chain = (2 * n + 1) * ID_NODES + n % 2, (2 * n + 2) * ID_NODES
                    streams[n % 2].append(Request(request, f"#{n % 40}", request, False, 1, 10**7, 1000))
                    streams[B].append(Opened(chain, request, 0, 0))
                    streams[A].append(Delivered(chain, request, 0, 0, 0.9, (0, 0), (0, 0)))
                store.append(0, [Frame(A + B - me, s, lengths[s], streams[s]) for s in (A, B)])
                lengths = [lengths[s] + len(streams[s]) for s in (A, B)]


def peak_megabytes():
    return int(re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1]) / 1024


def restart_on_history(path, pairs, site, loss, wipe):
    """Both ends start on a long ledger at 2 ms. Returns the run, and how much the process grew."""
    faults = ['at_ms = 0, do = "kill", nodes = ["a", "b"], for_ms = 2']
    settings = (*SURE, f"channel.loss={loss}", UNREPAIRED, "duration_ms=10")
    scenario = network(line(3), *settings, requests=ask_at(site, 3), faults=faults)
    folder = RunFolder.create(path, scenario, "sim")
    write_history(folder, pairs)
    if wipe:
        folder.disk("ab".index(site)).unlink()
    simulation = Simulation(Planner(Network(scenario)), folder)
    before = peak_megabytes()
    simulation.run(None)
    return Run(folder, None), peak_megabytes() - before


@pytest.mark.parametrize(("site", "loss", "wipe"), [("a", 0, True), ("b", 0.01, True), ("a", 0, False)])
def test_a_million_entries_come_back_quickly_and_are_never_all_in_memory(tmp_path, site, loss, wipe):
    """20 s of traffic leave 35,000 entries. At 400 ms for those, a million would take 11 s."""
    with ProcessPoolExecutor(1, get_context("spawn")) as pool:
        run, growth = pool.submit(restart_on_history, tmp_path, 333_400, site, loss, wipe).result()
    assert delivered_at(run, site) < 2000
    assert growth < 60  # megabytes, for both ends together
    pair = run.records(site, records.DELIVER)[0]
    assert int(pair["a"]) + (int(pair["c"]) << 16) == 333_400  # its position follows on from all the others


def test_a_restoring_end_fetches_no_more_than_its_disk_has_taken(ends, a, b):
    b.append(*range(300 * CHUNK))
    ends.run()
    a.wipe()
    for _ in range(20):
        a.take(b.take(a.send()).send())
    assert a.ledger.copy.length == 256 * CHUNK
    a.sync()
    assert a.ledger.copy.base == 256 * CHUNK  # and it has dropped those from memory
    ends.settle()


def test_a_restore_slows_down_to_what_a_small_buffer_takes(ends, a, b):
    """The way takes 8 chunks a round trip, and drops the rest."""
    b.append(*range(200 * CHUNK))
    ends.run()
    a.wipe()
    sent = Counter()

    def overflows(line):
        sent[ends.now // 8000] += "returns" in line
        return "returns" in line and sent[ends.now // 8000] > 8

    ends.run(lose=overflows)
    assert a.stage == "READY"
    assert sent.total() < 2 * 200


def test_the_largest_chunk_fits_a_message():
    huge = 2**62
    request = Request(huge, "k" * 80, huge, True, huge, huge, huge, True, 0.5, "XYZ", 65535)
    assert len(msgpack.encode(Chunk(FetchEntries(1, huge, huge, huge), [request] * CHUNK))) < 45_000


def restarted(times, *more):
    """A stream whose author has restarted so often, with an entry after its first `Epoch`."""
    stream = Stream(Runtime(), B, 0, {})
    stream.accept(0, [pack(each) for each in (Epoch(1), Void(1, 1), *map(Epoch, range(2, times + 1)), *more)])
    return stream


def test_an_outline_fits_a_message_after_any_number_of_restarts():
    outline = restarted(20_000).outline()
    assert len(msgpack.encode(outline)) < 10_000
    assert outlives(outline, Outline(0, {})) and not outlives(outline, Outline(1, {0: 1}))


@pytest.mark.parametrize(
    ("restarts", "more", "kept"),
    [(3000, (), 3001), (2900, (), 2901), (2900, (Void(2, 2),), 2901), (100, (Void(2, 2),), 0)],
)
def test_a_shortened_outline_leaves_no_divergent_entry(restarts, more, kept):
    old = restarted(restarts, *more)
    old.align(restarted(3000).outline())
    assert old.length == kept


def test_a_shortened_outline_of_an_old_disk_cuts_nothing():
    current = restarted(3000)
    current.align(restarted(1000).outline())
    assert current.length == 3001


def test_restored_entries_wait_for_no_group_commit(tmp_path):
    wipe = 'at_ms = 300, do = "wipe", nodes = ["a"], for_ms = 5'
    run = audited(network(line(1), *SURE, clients=CLIENTS, faults=[wipe]), tmp_path)
    syncs = run.records("a", records.SYNC)["time"]
    first, second = syncs[syncs > 305_000][:2]
    assert second - first == 2000  # one write's time
