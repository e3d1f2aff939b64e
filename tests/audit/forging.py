"""Ways to forge a run's records, and to compare what audits make of them."""

from contextlib import closing
from itertools import permutations

import numpy as np
from msgspec import json
from msgspec.structs import replace

from swapchain.audit.check import audit_tables
from swapchain.audit.rows import RECORD
from swapchain.formats import entries as e
from swapchain.formats.folder import RunFolder
from swapchain.storage.store import Store, fold


class Run(RunFolder):
    """A run folder whose traces can be read and forged by node name."""

    def number(self, name):
        return [node.name for node in self.scenario().nodes].index(name)

    def read(self, name):
        return np.fromfile(self.trace(self.number(name)), RECORD)

    def write(self, name, records):
        records.tofile(self.trace(self.number(name)))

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
        with closing(Store(run.disk(here))) as store:
            stream = fold(store.frames())[there][0]
            at = next(at for at, entry in enumerate(stream) if getattr(entry, "chain", 0) == pair)
            stream[at] = e.Void(stream[at].chain, stream[at].request)
            store.append(1 << 40, [e.Frame(there, 0, 0, stream)])
