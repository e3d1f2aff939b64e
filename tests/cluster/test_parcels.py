"""A disk that is packed into parcels and unpacked elsewhere is the disk as it was at the checkpoint."""

import os
from contextlib import closing
from types import SimpleNamespace

import pytest
from msgspec import msgpack

from swapchain.checkpoints.folder import Checkpoints, Manifest, NodeFiles
from swapchain.cluster.recovery.copier import Copier
from swapchain.cluster.recovery.copies import Copies
from swapchain.cluster.recovery.messages import Saved
from swapchain.cluster.recovery.parcels import Packer
from swapchain.errors import RunFailed
from swapchain.formats import folder as folder_module
from swapchain.formats.entries import Epoch, Frame
from swapchain.formats.folder import RunFolder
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


def copier_without_a_trace(path):
    """After a hundred steps with a checkpoint that needs the trace."""
    folder = RunFolder.create(path / "here", load_scenario("demo"), "run")
    (checkpoints := Checkpoints(folder)).begin(5000)
    checkpoints.write_manifest(5000, 0, Manifest("", {0: NodeFiles(3200)}, {}))
    copier = Copier(folder, 0, Copies(folder.path), voter=None, peers=None)
    for _ in range(100):
        copier.step(SimpleNamespace(generation=SimpleNamespace(ranks=[0, 1, 2])), {})
    return copier


def test_a_checkpoint_that_cannot_be_packed_is_reported_once(tmp_path, capfd):
    copier_without_a_trace(tmp_path)
    said = [line for line in capfd.readouterr().err.splitlines() if "No checkpoint counts from 5 ms" in line]
    assert len(said) == 1 and "0.trace" in said[0]


@pytest.mark.xfail(strict=True, reason="a parcel cannot have a trace with a gap at its end")
def test_checkpoints_go_on_without_a_trace(tmp_path):
    assert copier_without_a_trace(tmp_path).progress.saved == 5000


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
