"""In the audit of many machines, each asks only its neighbours for rows."""

import zlib
from types import SimpleNamespace

import pytest
from msgspec import msgpack

from swapchain.audit.check import audit
from swapchain.audit.context import RunContext
from swapchain.audit.pipeline.exchange import FileExchange
from swapchain.audit.pipeline.partial_result import PartialResult
from swapchain.audit.pipeline.phases import Auditor, Buckets
from swapchain.audit.summary import summarise
from swapchain.audit.traces import TraceState
from swapchain.cluster.audit import final
from swapchain.cluster.control.api import PhaseRequest, PhaseResult
from swapchain.formats.scenario_model import Ask, Demand, Link, Node, Scenario
from swapchain.sim.simulation import simulate

SHARDS = range(6)


@pytest.fixture
def run(tmp_path):
    """A line with a site at each relay, which asks for pairs with the next. Each shard has one site and its relay."""
    nodes = tuple(Node(f"n{at:02}", at % 2 == 1, 8) for at in range(2 * len(SHARDS)))
    ends = [(2 * at, 2 * at + 1) for at in SHARDS] + [(2 * at, 2 * at + 2) for at in SHARDS[:-1]]
    links = tuple(Link(a, b, 1, 1, 0.9, 0.99) for a, b in ends)
    demand = tuple(Demand(Ask(2 * at + 1, 2 * at + 3, "keep"), 2) for at in SHARDS[:-1])
    return simulate(Scenario(nodes, links, duration_ms=300, warmup_ms=0, demand=demand), tmp_path / "run")


def test_the_leader_names_only_neighbours_and_their_rows_are_all_that_is_needed(run, tmp_path, monkeypatch):
    buckets = Buckets(12, 12).by_machine([node // 2 for node in range(2 * len(SHARDS))])
    named, states = {shard: set() for shard in SHARDS}, []

    class Exchange(FileExchange):
        def read(self, table, bucket):
            others = [tmp_path / str(it) for *key, it in self.holders if key == [-1, table, bucket]]
            return b"".join(FileExchange(path).read(table, bucket) for path in [self.path, *others])

    def do_phase(_, shard, request, kind):
        auditor = Auditor(RunContext(run), Exchange(tmp_path / str(shard)), buckets)
        auditor.exchange.holders = msgpack.decode(zlib.decompress(request.holders))
        named[shard] |= {holder for *_, holder in auditor.exchange.holders}
        result = [], PartialResult()
        if request.phase == "map":
            result = auditor.map_nodes([TraceState(2 * shard), TraceState(2 * shard + 1)])
        else:
            for bucket in buckets.share(request.phase, shard, len(SHARDS)):
                result[1].merge(getattr(auditor, f"reduce_{request.phase}")(bucket, states))
        return PhaseResult(final.squeezed((result, run.audit_index(auditor.exchange.path))))

    monkeypatch.setattr(final, "_ask", do_phase)
    phases, totals = final.Phases(SimpleNamespace(), buckets), PartialResult()
    for phase in ("map", "chains", "ledgers"):
        states += phases.run(PhaseRequest(phase, "a", [*SHARDS], 0, b"", None, [], b"", b""), totals)
    assert named == {shard: {shard - 1, shard + 1} & {*SHARDS} for shard in SHARDS}
    summary, whole = summarise(RunContext(run), states, totals, 0), audit(run)
    assert summary.held and summary.pairs_delivered == whole.pairs_delivered > 50
    assert summary.by_hops == whole.by_hops and not summary.unchecked
