"""One record of a good run is changed or removed. Each forgery must be noticed, by the check made for it."""

from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace
from rigs.audit.forging import audit_both_ways, change, flip, forged_stream, remove, repeat

from swapchain.audit.check import audit
from swapchain.formats import entries as e
from swapchain.formats import records as r
from swapchain.storage.store import Store, fold

FORGERIES = [
    ("n4", r.LOAD, change(a=100), "memory", "has only 16 memories"),
    ("n4", r.LOAD, change(b=100), "physics", "not neighbours"),
    ("n4", r.LOAD, repeat, "memory", "reuses the identity"),
    ("n4", r.SWAP, repeat, "memory", "it was empty"),
    ("n4", r.SWAP, change(id=1), "memory", "but it held chain"),
    ("n4", r.SWAP, flip("c", 1), "use", "never joined"),
    ("n4", r.SWAP, flip("flags", 1), "physics", "swaps give"),
    ("n4", r.SWAP, change(time=25_000), "physics", "could not arrive before"),
    ("clover", r.LEASE, remove, "use", "the other end held no lease"),
    ("clover", r.LEASE, change(value=1), "use", "leases differ"),
    ("clover", r.LEASE, change(value=-50_000), "use", "its lease expired"),
    ("clover", r.LEASE, change(value=20_000_000), "outcome", "past the deadline"),
    ("clover", r.LEASE, change(value=10_000), "use", "its half fades at"),
    ("clover", r.LEASE, change(c=1), "memory", "names another try"),
    ("clover", r.COMMIT, remove, "use", "no commit to confirm"),
    ("clover", r.OPEN, remove, "use", "it never opened"),
    ("clover", r.OPEN, remove, "use", "it was not open"),
    ("clover", r.OPEN, repeat, "memory", "had opened that identity before"),
    ("clover", r.OPEN, change(value=1), "outcome", "not accepted yet"),
    ("clover", r.OPEN, change(c=500), "physics", "claimed fidelity"),
    ("clover", r.MEASURE, change(time=60_000), "physics", "faded at"),
    ("clover", r.ACCEPT, remove, "outcome", "never told"),
    ("clover", r.ACCEPT, change(time=-50_000), "outcome", "on both disks only at"),
    ("clover", r.DELIVER, remove, "order", "never told of delivered pair"),
    ("clover", r.DELIVER, repeat, "order", "the one before was at place"),
    ("clover", r.DELIVER, change(id=1), "outcome", "no such pair"),
    ("clover", r.OUTCOME, remove, "outcome", "never told"),
    ("clover", r.OUTCOME, repeat, "outcome", "had not asked again"),
    ("clover", r.OUTCOME, change(flags=1), "outcome", "the ledger has it delivered"),
    ("clover", r.SUBMIT, change(id=1), "dropped", "neither refused nor entered"),
    ("clover", r.SUBMIT, change(kind=r.REFUSE - r.SUBMIT), "outcome", "it is in the ledger"),
]


def of_a_delivered_pair(run, records, kind):
    """A record from the middle of the run; if it names a chain, one that clover's application got."""
    candidates = records["kind"] == kind
    if kind <= r.OPEN:
        clover = run.read("clover")
        candidates &= np.isin(records["id"], clover["id"][clover["kind"] == r.DELIVER])
    places = np.flatnonzero(candidates)
    return places[len(places) // 2]


def but_for_the_submission(findings):
    """A round that ends between a request's submission and its acceptance also finds that its SUBMIT is gone."""
    return {
        (heading, each) for heading in findings for each in findings[heading] if "never submitted" not in each
    }


@pytest.mark.parametrize(("node", "kind", "forge", "heading", "words"), FORGERIES)
def test_a_forged_record_is_noticed(run, node, kind, forge, heading, words):
    records = run.read(node)
    run.write(node, forge(records, of_a_delivered_pair(run, records, kind)))
    findings = audit_both_ways(run, but_for_the_submission if kind == r.SUBMIT else dict).findings
    assert any(words in finding for finding in findings.get(heading, [])), findings


def test_a_link_pair_between_the_hardwares_ticks_is_noticed(demo):
    run = demo("hardware.attempt_ms=0.7")
    assert audit(run).exit_status == 0
    run.set_scenario(hardware=replace(run.scenario().hardware, attempt_ms=1.4))
    assert "away from the hardware's tick" in audit_both_ways(run).findings["physics"][0]


def test_a_finding_names_the_pair_the_nodes_and_the_time(run):
    records = run.read("clover")
    at = of_a_delivered_pair(run, records, r.OPEN)
    run.write("clover", change(c=500)(records, at))
    opened, far = records[at], run.scenario().nodes[records["b"][at]].name
    (finding,) = audit(run).findings["physics"]
    assert finding.startswith(
        f"clover opened pair {opened['id']} with {far} at {opened['time'] / 1000:.3f} ms"
    )


def rewrite(run, names, forge):
    """Forge stream 0 of beech's ledger with the last site named, on these ends' disks."""
    for name in names:
        peer = run.number("beech") + run.number(names[-1]) - run.number(name)
        with forged_stream(run.disk(run.number(name)), peer) as stream:
            forge(stream, [i for i, entry in enumerate(stream) if isinstance(entry, e.Delivered)])


def exchange_two_pairs(stream, pairs):
    stream[pairs[3]], stream[pairs[4]] = stream[pairs[4]], stream[pairs[3]]


def lose_the_last_pair(stream, pairs):
    del stream[pairs[-1] :]


def void_a_delivered_pair(stream, pairs):
    stream.append(e.Void(stream[pairs[0]].chain, stream[pairs[0]].request))


def deliver_one_too_many(stream, pairs):
    stream.append(stream[pairs[0]])


def void_a_pair_that_opened(stream, pairs):
    at = next(at for at in pairs if stream[at].grade != e.MEASURED)
    stream[at] = e.Void(stream[at].chain, stream[at].request)


def void_a_measured_pair(stream, pairs):
    at = next(at for at in pairs if stream[at].grade == e.MEASURED)
    stream[at] = e.Void(stream[at].chain, stream[at].request)


def end_a_request_without_a_verdict(stream, pairs):
    at = next(at for at in pairs if stream[at].grade != e.MEASURED)
    stream[at] = e.Ended(stream[at].request, e.FAILED, e.CANCELLED)


def end_a_request_before_the_verdict(stream, pairs):
    pair = next(stream[at] for at in pairs if stream[at].grade != e.MEASURED)
    end_a_request_without_a_verdict(stream, pairs)
    stream.append(e.Void(pair.chain, pair.request))


def enter_a_request_twice(stream, pairs):
    stream.append(next(entry for entry in stream if isinstance(entry, e.Request)))


@pytest.mark.parametrize(
    ("disks", "forge", "heading", "words"),
    [
        (["clover"], exchange_two_pairs, "order", "the two disks differ"),
        (["clover"], lose_the_last_pair, "outcome", "but its disk holds"),
        (["beech", "clover"], exchange_two_pairs, "order", "the ledger has it at place"),
        (["beech", "clover"], lose_the_last_pair, "outcome", "has no outcome on both disks"),
        (["beech", "clover"], void_a_delivered_pair, "outcome", "both delivered and void"),
        (["beech", "clover"], deliver_one_too_many, "outcome", "follows request"),
        (["beech", "clover"], enter_a_request_twice, "outcome", "entered twice"),
        (["beech", "clover"], void_a_pair_that_opened, "outcome", "neither end has crashed"),
        (["beech", "clover"], end_a_request_without_a_verdict, "outcome", "ended before it had a verdict"),
        (["beech", "clover"], end_a_request_before_the_verdict, "outcome", "ended before it had a verdict"),
        (["beech", "dogwood"], void_a_measured_pair, "outcome", "neither end missed it"),
    ],
)
def test_a_forged_ledger_is_noticed(run, monkeypatch, disks, forge, heading, words):
    monkeypatch.setattr("swapchain.audit.findings.SHOWN", 100)
    rewrite(run, disks, forge)
    # Rounds have other words for an entry that names a request which they have let go.
    late = forge in (void_a_delivered_pair, deliver_one_too_many, enter_a_request_twice)
    findings = audit_both_ways(run, bool if late else dict).findings
    assert any(words in finding for finding in findings.get(heading, [])), findings


def test_an_identity_in_two_ledgers_is_noticed_without_any_trace(run):
    with closing(Store(run.disk(run.number("beech")))) as store:
        other = fold(store.frames())[run.number("dogwood")][0]
    chain = next(entry.chain for entry in other if isinstance(entry, e.Delivered))

    def reuse(stream, pairs):
        stream[pairs[0]] = replace(stream[pairs[0]], chain=chain)

    rewrite(run, ["beech", "clover"], reuse)
    for trace in run.path.glob("traces/*.trace"):
        trace.unlink()
    assert audit(run).findings["memory"] == [
        f"beech has pair {chain} as delivered both with clover and with dogwood"
    ]


def test_a_clock_that_went_back_across_a_restart_is_noticed(run):
    rewrite(run, ["beech", "clover"], lambda stream, _: stream.extend([e.Epoch(900_000), e.Epoch(800_000)]))
    assert "its clock went back" in audit_both_ways(run).findings["memory"][0]
