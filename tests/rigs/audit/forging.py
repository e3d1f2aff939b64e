"""Ways to forge a run's records, and to compare what audits make of them."""

import shutil
from contextlib import closing, contextmanager
from itertools import permutations
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

import numpy as np
from msgspec import json, msgpack
from msgspec.structs import replace

from swapchain.audit import live
from swapchain.audit.check import audit, audit_tables
from swapchain.audit.context import RunContext
from swapchain.audit.rows import RECORD
from swapchain.formats import entries as e
from swapchain.formats import records as r
from swapchain.formats.folder import RunFolder
from swapchain.formats.trace_sums import add_sums, cut_sums
from swapchain.storage.store import Store, fold

STEP = 97_001


def write_trace(path, records):
    cut_sums(path, 0)
    records.tofile(path)
    add_sums(path)


def audit_both_ways(run, gist=dict):
    """The whole audit, once one in rounds has found the same violations, or the same `gist` of them.

    The rounds end just before and after the forged record, and at steps that are shorter than any chain's horizon.
    """
    with patch("swapchain.audit.findings.SHOWN", 10**6):
        whole, end = audit(run), min(RunContext(run).end([]), 3_000_000)
        near = [time + step for time in getattr(run, "forged_at", ()) for step in (0, 1)]
        for borders in filter(None, [sorted([*range(STEP, end, STEP), *near]), near[1:]]):
            with (
                TemporaryDirectory(dir=run.path.parent) as home,
                patch("swapchain.audit.pipeline.checkpoint._PATIENCE", 4),
                patch("swapchain.audit.live.sync"),
            ):
                copy = RunFolder(shutil.copytree(run.path, Path(home, "run")))
                for border in borders:
                    live.advance(copy, border, workers=1)
                assert gist(audit(copy).findings) == gist(whole.findings), borders
    return whole


class Run(RunFolder):
    """A run folder whose traces can be read and forged by node name."""

    forged_at = ()  # the time of the record that was last forged

    def number(self, name):
        return [node.name for node in self.scenario().nodes].index(name)

    def read(self, name):
        return np.fromfile(self.trace(self.number(name)), RECORD)

    def write(self, name, records):
        """As if the node had recorded just that."""
        before = self.read(name)[: len(records)]
        self.forged_at = before["time"][before != records[: len(before)]][:1].tolist()
        write_trace(self.trace(self.number(name)), records)

    def forget_faults(self):
        """As if the engine had never logged them."""
        self.fault_log(0).unlink()
        self.set_facts()

    def set_scenario(self, **changes):
        (self.path / "scenario.json").write_bytes(json.encode(replace(self.scenario(), **changes)))
        self.set_facts()

    def set_facts(self, **changes):
        self.write_facts(replace(self.facts(), **changes))

    def set_header(self, **changes):
        (self.path / "run.json").write_bytes(json.encode(replace(self.header(), **changes)))


def change(**amounts):
    def forge(records, at):
        for field, amount in amounts.items():
            records[field][at] = int(records[field][at]) + amount
        return records

    return forge


def flip(field, bits):
    def forge(records, at):
        records[field][at] ^= bits
        return records

    return forge


def remove(records, at):
    return np.delete(records, at)


def repeat(records, at):
    return np.insert(records, at, records[at])


def result(run, workers=1):
    tables = audit_tables(run, workers)
    assert tables.summary.violations["physics"] > 0
    summary = replace(tables.summary, wall_s=0, audit_wall_s=0, audited_live_until_ms=None)
    return summary, tables.requests.tobytes(), tables.pairs.tobytes(), tables.busy.tolist()


def blocks(run):
    return sum(trace.stat().st_blocks for trace in (run.path / "traces").iterdir())


def void_pair(run, pair):
    """On both disks of beech and clover."""
    for here, there in permutations([run.number("beech"), run.number("clover")]):
        with forged_stream(run.disk(here), there) as stream:
            at = next(at for at, entry in enumerate(stream) if getattr(entry, "chain", 0) == pair)
            stream[at] = e.Void(stream[at].chain, stream[at].request)


@contextmanager
def forged_stream(disk, peer):
    """Stream 0 of a ledger. Each place is written when it was before, and any new ones with the last."""
    with closing(Store(disk)) as store:
        yield (stream := (before := fold(store.frames())[peer][0]).copy())
        writes = [(time, msgpack.decode(frames)) for time, frames in store.writes(0, 1 << 40)]
        for frame in (frame for _, frames in writes for frame in frames if frame[:2] == [peer, 0]):
            first, stop = min(frame[2], len(stream)), frame[2] + len(frame[3])
            frame[2:] = first, stream[first : stop if stop < len(before) else None]
        store.overwrite(0, [(time, msgpack.encode(frames)) for time, frames in writes])


UNEXPLAINED = "no fault, loss or late message explains it"


def says(run, heading, words, audit=audit_both_ways):
    findings = audit(run).findings
    assert any(words in finding for finding in findings.get(heading, [])), findings


def withhold(run, *kinds):
    """Void a late pair of beech, n2, n3, n4 and clover, and take these records of it from clover. Returns its time."""
    records = run.read("clover")
    opening = records[(records["kind"] == r.OPEN) & (records["b"] == run.number("beech"))][-20]
    run.write("clover", records[(records["id"] != opening["id"]) | ~np.isin(records["kind"], kinds)])
    void_pair(run, opening["id"])
    return int(opening["time"])
