"""A disk that is packed into parcels and unpacked elsewhere is the disk as it was at the checkpoint."""

import os
import shutil
from contextlib import closing
from types import SimpleNamespace

import pytest
from msgspec import msgpack
from rigs.cluster.folders import flip

from swapchain.audit.traces import TraceState, read_chunks
from swapchain.checkpoints.folder import Checkpoints, Manifest, NodeFiles
from swapchain.cluster.map import Map, Saved, Shard
from swapchain.cluster.recovery.copier import Copier
from swapchain.cluster.recovery.copies import Copies
from swapchain.cluster.recovery.parcels import Packer
from swapchain.errors import BadInput, RunFailed
from swapchain.formats import folder as folder_module
from swapchain.formats import records as r
from swapchain.formats.entries import Epoch, Frame
from swapchain.formats.folder import RunFolder
from swapchain.runtime.trace_files import MappedTrace, seal, trace_window
from swapchain.scenario.load import load_scenario
from swapchain.storage import store as store_module
from swapchain.storage.store import Store

SITE = 3


def write(folder, times):
    with closing(Store(folder.disk(SITE))) as store:
        for time in times:
            store.overwrite(
                store.last()[0], [(time, msgpack.encode([Frame(4, 0, store.last()[0], [Epoch(time)])]))]
            )


def times_on(folder):
    with closing(Store(folder.disk(SITE))) as store:
        return [time for time, _ in store.writes(0, 1 << 30)], store.last_packed()


@pytest.mark.parametrize("rolled_back", [None, 150, 205])
def test_a_disk_is_unpacked_as_it_was_at_each_checkpoint(tmp_path, monkeypatch, rolled_back):
    """It is rolled back to 50 between the two checkpoints, or after the second and before that is packed."""
    monkeypatch.setattr(store_module, "PACK_SIZE", 200)
    folder, copies = RunFolder.create(tmp_path / "here", load_scenario("demo"), "run"), tmp_path / "copies"
    packer, parcels, held = Packer(folder, copies), [], Copies(tmp_path)

    def pack(time):
        (checkpoints := Checkpoints(folder)).begin(time)
        checkpoints.finish(time, 0, Manifest("", {SITE: NodeFiles(0)}, {}))
        parcels.append(packer.pack(Saved(1, time, (0,)), 0))

    write(folder, range(130))
    pack(100)
    write(folder, range(130, rolled_back or 210))
    if rolled_back:
        with closing(Store(folder.disk(SITE))) as store:
            store.roll_back(50, rolled_back)
        write(folder, range(rolled_back, 230))
    pack(200)
    second = [*range(51), *range(150, 200)] if rolled_back == 150 else [*range(200)]
    for parcel, expected in zip(parcels, ([*range(100)], second), strict=True):
        there = RunFolder.create(tmp_path / os.urandom(4).hex(), load_scenario("demo"), "run")
        Packer(there, copies).unpack(2, [parcel], frozenset([SITE]), set(), lambda _, its: held.read(its))
        times, packed = times_on(there)
        assert times == expected and packed > 50


def test_a_trace_is_copied_once_and_a_damaged_copy_is_not_used(tmp_path):
    folder, there = (RunFolder.create(tmp_path / name, load_scenario("demo"), "run") for name in "ab")
    own, holder, trace = Copies(folder.path), Copies(there.path), os.urandom(2 << 20)
    packer, asked = Packer(folder, own.path), []
    folder.trace(0).write_bytes(trace)
    for time, length in ((100, 1_600_000), (200, 1_920_000)):
        (checkpoints := Checkpoints(folder)).begin(time)
        checkpoints.write_manifest(time, 0, Manifest("", {0: NodeFiles(length)}, {}))
        own.add(parcel := packer.pack(Saved(1, time, (0,)), 0))
        holder.fetch(parcel, lambda extents: asked.extend(extents) or own.read(extents))
        holder.add(parcel)
        holder.keep_only(parcel.saved.__eq__)
    assert 1_920_000 < sum(size for _, _, size in asked) < 1_930_000

    def unpack():
        Packer(there, holder.path).unpack(2, [parcel], frozenset([0]), set(), lambda _, its: holder.read(its))

    unpack()
    assert there.trace(0).read_bytes() == trace[:1_920_000]
    bundle = holder.path / "1-100-0-traces-trace"
    content = bundle.read_bytes()
    bundle.write_bytes(content[:999] + bytes([content[999] ^ 1]) + content[1000:])
    with pytest.raises(RunFailed, match="is damaged"):
        unpack()
    bundle.unlink()
    assert not Copies(there.path).held


def test_a_quiet_nodes_records_keep_no_copy_of_the_traces_that_were_dropped(tmp_path, monkeypatch):
    folder, there = (RunFolder.create(tmp_path / name, load_scenario("demo"), "run") for name in "ab")
    own, step, quiet = Copies(folder.path), 1 << 19, os.urandom(10 * r.SIZE)
    packer, busy = Packer(folder, own.path), os.urandom(10 * step)
    folder.trace(0).write_bytes(busy)
    folder.trace(1).write_bytes(quiet)
    monkeypatch.setattr("swapchain.cluster.recovery.audit_share.let_go", lambda _, rounds: {0: rounds * step})
    for time in range(1, 11):
        files = {0: NodeFiles(time * step), 1: NodeFiles(time * r.SIZE)}
        (checkpoints := Checkpoints(folder)).begin(time)
        checkpoints.write_manifest(time, 0, Manifest("", files, {}))
        packer.let_go(time - 1)
        own.add(parcel := packer.pack(Saved(1, time, (0,)), 0))
        own.keep_only(parcel.saved.__eq__)
    assert sum(file.stat().st_size for file in own.path.iterdir()) < 2 * step
    Packer(there, own.path).unpack(2, [parcel], frozenset([0, 1]), set(), lambda _, its: own.read(its))
    assert (there.trace(0).read_bytes()[-step:], there.trace(1).read_bytes()) == (busy[-step:], quiet)


def copier_after_a_hundred_steps(path, manifest):
    folder = RunFolder.create(path / "here", load_scenario("demo"), "run")
    (checkpoints := Checkpoints(folder)).begin(5000)
    checkpoints.write_manifest(5000, 0, manifest)
    copier = Copier(folder, 0, Copies(folder.path), SimpleNamespace(get=lambda *_: None))
    for _ in range(100):
        copier.step(Map(generation=1, shards=tuple(Shard(rank, 1, (), rank) for rank in range(3))), None, 0)
    return copier


def test_a_checkpoint_that_cannot_be_packed_is_reported_once(tmp_path, capfd):
    copier_after_a_hundred_steps(tmp_path, Manifest("", {0: NodeFiles(0)}, {"0.node": 1}))
    said = [line for line in capfd.readouterr().err.splitlines() if "No checkpoint counts from 5 ms" in line]
    assert len(said) == 1 and "0.node" in said[0]


def test_checkpoints_go_on_without_a_trace(tmp_path):
    copier = copier_after_a_hundred_steps(tmp_path, Manifest("", {0: NodeFiles(3200)}, {}))
    assert copier.saved == 5000


class TracedNode:
    """It makes one record a microsecond, and a checkpoint after every 1,000."""

    def __init__(self, path):
        self.folder = RunFolder.create(path / "here", load_scenario("demo"), "run")
        self.path, self.copies = self.folder.trace(0), Copies(self.folder.path)
        self.packer, self.time = Packer(self.folder, self.copies.path), 0
        self.unpack(self.packer, 1, [])
        self.start()

    def start(self):
        self.trace = MappedTrace(self.path, trace_window())

    def checkpoint(self):
        for time in range(self.time, self.time + 1000):
            self.trace.now = time
            self.trace.record(r.CANCEL, time)
        self.time += 1000
        self.files = NodeFiles(self.trace.length(), trace_time=self.time - 1)
        (checkpoints := Checkpoints(self.folder)).begin(self.time)
        checkpoints.write_manifest(self.time, 0, Manifest("", {0: self.files}, {}))
        return self.packer.pack(Saved(1, self.time, (0,)), 0)

    def unpack(self, packer, generation, parcels):
        packer.unpack(generation, parcels, frozenset([0]), set(), lambda _, its: self.copies.read(its))


def as_the_audit_sees(trace):
    """The times of the node's own records, and the gaps."""
    state, times = TraceState(0), []
    for first, chunk in read_chunks(trace):
        if first > state.read:
            state.note_hole(int(chunk["time"][0]))
        state.note(chunk)
        state.read, times = first + len(chunk), times + chunk["time"][chunk["kind"] == r.CANCEL].tolist()
    return times, state.gaps


@pytest.mark.parametrize("in_place", [False, True])
@pytest.mark.parametrize("harm", ["deleted", "older", "restarted"])
def test_a_parcel_has_a_gap_for_what_a_trace_has_lost(tmp_path, harm, in_place):
    node = TracedNode(tmp_path)
    node.checkpoint()
    older = shutil.copy(node.path, tmp_path / "older")
    node.checkpoint()
    older.replace(node.path) if harm == "older" else node.path.unlink()
    node.checkpoint()
    if harm == "restarted":
        seal(node.path, node.time, lost=True)
        node.start()
    for _ in range(4):  # by when a new trace is longer than the lost one
        parcel = node.checkpoint()
    there = node.folder if in_place else RunFolder.create(tmp_path / "there", load_scenario("demo"), "run")
    node.unpack(node.packer if in_place else Packer(there, node.copies.path), 2, [parcel])
    times, gaps = as_the_audit_sees(there.trace(0))
    assert node.files.ends_in(there.trace(0))
    assert times == [*(range(3000, 7000) if harm == "restarted" else range(2000))]
    assert all(any(a <= time <= b for a, b in gaps) for time in {*range(7000)}.difference(times))


@pytest.mark.parametrize("in_place", [False, True])
@pytest.mark.parametrize("flipped", ["before", "after"])
def test_damage_is_noticed_in_a_trace_that_a_host_puts_back(tmp_path, flipped, in_place):
    node = TracedNode(tmp_path)
    node.trace.record(r.BOOT, 0)
    if flipped == "before":
        flip(node.path, 8)
    parcel = node.checkpoint()
    there = node.folder if in_place else RunFolder.create(tmp_path / "there", load_scenario("demo"), "run")
    node.unpack(node.packer if in_place else Packer(there, node.copies.path), 2, [parcel])
    if flipped == "after":
        flip(there.trace(0), 8)
    times, gaps = as_the_audit_sees(there.trace(0))
    assert times == [*range(127, 1000)] and [until for _, until in gaps] == [127]


def test_a_run_does_not_go_back_with_an_older_copy_of_a_trace(tmp_path):
    """The copy is long enough, since a mapped trace has room beyond its records."""
    node = TracedNode(tmp_path)
    node.checkpoint()
    older = shutil.copy(node.path, tmp_path / "older")
    node.checkpoint()
    older.replace(node.path)
    with pytest.raises(BadInput, match="needs more of"):
        Checkpoints(node.folder).go_back(node.time, [Manifest("", {0: node.files}, {})], [0], [])


def test_a_log_that_goes_while_the_evidence_is_synced(tmp_path, monkeypatch):
    folder, synced, sync = RunFolder.create(tmp_path, load_scenario("demo"), "run"), [], folder_module.sync
    folder.disk(SITE).touch()
    (log := folder.disk(SITE).with_suffix(".db-wal")).touch()

    def close_and_sync(path):
        log.unlink(missing_ok=True)
        sync(path)
        synced.append(path)

    monkeypatch.setattr(folder_module, "sync", close_and_sync)
    folder.sync_evidence()
    assert {folder.disk(SITE), folder.disks} <= set(synced)
