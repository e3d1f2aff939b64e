"""However the work is split, over processes, chunks or the rounds of a live audit, the result is the same."""

import errno
import shutil

import msgspec
import numpy as np
import pytest
from rigs.audit.forging import blocks, result

from swapchain.audit import live
from swapchain.audit.check import audit
from swapchain.audit.context import RunContext
from swapchain.audit.pipeline.exchange import FileExchange
from swapchain.audit.pipeline.partial_result import PartialResult
from swapchain.audit.pipeline.phases import Auditor, Buckets
from swapchain.audit.summary import summarise
from swapchain.audit.traces import TraceState
from swapchain.formats import records as r
from swapchain.formats.folder import RunFolder

# Short memories and links make a short horizon, so that most chains are settled before the last round.
ROUGH = (
    "duration_ms=4000",
    "hardware.fade_ms=20",
    "channel.loss=0.01",
    "protocol.link_repair=false",
    """fault=[{at_ms = 300, do = "kill", nodes = ["n4"], when = "after_swap", for_ms = 900},
              {at_ms = 700, do = "wipe", nodes = ["beech"], for_ms = 20},
              {at_ms = 900, do = "pause", nodes = ["aspen"], for_ms = 3000}]""",
)


@pytest.fixture
def rough(demo):
    """A run with faults, and with forged corrections so that there are findings to compare."""
    run = demo(*ROUGH)
    records = run.read("beech")
    records["flags"][np.flatnonzero(records["kind"] == r.OPEN)[::7]] ^= 1
    run.write("beech", records)
    return run


def test_several_processes(rough):
    assert result(rough, workers=3) == result(rough)


def test_two_machines_that_each_have_half_of_the_traces(rough, tmp_path):
    """They share only the buckets' files, and the trace states and partial results as bytes."""
    nodes, buckets = range(len(rough.scenario().nodes)), Buckets(chains=5, ledgers=3)
    machines, trace_states, total = [], [], PartialResult()

    def sent(value, kind):
        return msgspec.msgpack.decode(msgspec.msgpack.encode(value), type=kind)

    for me in (0, 1):
        folder = RunFolder(shutil.copytree(rough.path, tmp_path / f"machine{me}"))
        for node in nodes[1 - me :: 2]:
            folder.trace(node).unlink()
            folder.disk(node).unlink(missing_ok=True)
        machines.append(Auditor(RunContext(folder), FileExchange(tmp_path / "buckets"), buckets))
        share, totals = machines[me].map_nodes([TraceState(node) for node in nodes[me::2]])
        trace_states += sent(share, list[TraceState])
        total.merge(sent(totals, PartialResult))
    trace_states.sort(key=lambda trace_state: trace_state.node)
    for bucket in range(buckets.chains):
        total.merge(sent(machines[bucket % 2].reduce_chains(bucket, trace_states), PartialResult))
    for bucket in range(buckets.ledgers):
        total.merge(sent(machines[bucket % 2].reduce_ledgers(bucket, trace_states), PartialResult))
    summary = summarise(machines[0].context, trace_states, total, 0)
    assert msgspec.structs.replace(summary, wall_s=0) == result(rough)[0]


def test_small_chunks(rough, monkeypatch):
    whole = result(rough)
    monkeypatch.setattr("swapchain.audit.disks._BATCH", 13)
    monkeypatch.setattr("swapchain.audit.traces.CHUNK", 97)
    assert result(rough) == whole


def test_live_rounds_that_drop_the_traces(rough):
    whole, before = result(rough), blocks(rough)
    for until in range(310_000, 4_000_000, 455_555):
        found = live.advance(rough, until)
    assert found.counts["physics"] > 0
    assert blocks(rough) < before / 3
    assert result(rough) == whole
    assert audit(rough).audited_live_until_ms == until / 1000


def interrupt(*_):
    raise KeyboardInterrupt


def test_a_round_that_is_killed_loses_nothing(rough, monkeypatch):
    whole = result(rough)
    live.advance(rough, 1_000_000)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(live, "sync", interrupt)
        live.advance(rough, 3_000_000)
    assert result(rough) == whole
    live.advance(rough, 3_500_000)
    assert result(rough) == whole


def test_a_round_that_finds_the_disk_full_gives_its_room_back(run, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(live, "pack_shelves", full)
    with pytest.raises(OSError):
        live.advance(run, 400_000)
    assert list((run.path / "audit").iterdir()) == []


def test_dropped_traces_without_their_checkpoint_are_unchecked(run):
    live.advance(run, 400_000)
    (run.path / "audit" / "checkpoint").unlink()
    summary = audit(run)
    assert summary.findings == {}
    assert summary.unchecked
