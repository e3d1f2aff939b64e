"""What a site answers from its ledger, and when."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace
from rigs.faults.rig import SURE, A, B, audited, line, network, one
from rigs.ledger.ends import carried, store

from swapchain.formats import records
from swapchain.formats.entries import (
    ID_NODES,
    Cancel,
    Delivered,
    Ended,
    Frame,
    Opened,
    Request,
    Summary,
    Void,
)
from swapchain.protocol.interfaces import Runtime
from swapchain.protocol.ledger.repair_messages import LedgerRepair, Outline
from swapchain.protocol.ledger.replay import Replay
from swapchain.protocol.ledger.replica import MARKING, READY, RESTORING
from swapchain.protocol.ledger.stream import Stream
from swapchain.protocol.ledger.update import LedgerUpdate
from swapchain.protocol.packed_entry import pack


@pytest.mark.parametrize("scheduler", ["auto", "greedy"])
def test_an_end_tells_of_the_others_entry_only_once_it_is_on_its_own_disk(tmp_path, scheduler):
    settings = f"protocol.scheduler={scheduler}", "hardware.disk_ms=50"
    run = audited(network(line(1), *SURE, *settings, requests=one()), tmp_path)
    assert run.records("b", records.ACCEPT)["time"][0] >= run.records("b", records.SYNC)["time"][0]


def test_an_end_tells_of_the_others_entry_only_once_its_author_has_it_on_disk(tmp_path):
    run = audited(
        network(line(1), *SURE, "protocol.scheduler=calendar", "node.a.disk_ms=50", requests=one()), tmp_path
    )
    assert run.records("b", records.SYNC)["time"][0] < run.records("a", records.SYNC)["time"][0]
    assert run.records("b", records.ACCEPT)["time"][0] >= run.records("a", records.SYNC)["time"][0]


def reconciled(a, copy, durable):
    """A restarted sequencer whose `Epoch` has just been agreed. The follower has so much of its stream on disk."""
    a.disk.write(0, msgpack.encode([Frame(B, 1, 0, copy)]))
    a.disk.done()
    peer_state, now = a.restart().endpoint.peer_states[B], a.ends.now
    repair = LedgerRepair(len(copy), 0, (Outline(len(copy), {}), Outline(0, {})), [], None)
    peer_state.on_update(now, LedgerUpdate(0, now, 1, RESTORING, 0, 0, b"", repair, False, False, 0))
    peer_state.on_update(
        now, LedgerUpdate(0, now, 2, MARKING, 1, 0, b"", None, False, False, 0, durable=durable)
    )
    return peer_state, now


def test_a_restarted_end_answers_only_once_it_has_noted_that_its_epoch_is_agreed(a):
    peer_state, now = reconciled(a, [], 0)
    peer_state.on_update(now, LedgerUpdate(0, now, 3, READY, 1, 0, b"", None, False, False, 0))
    assert not peer_state.ready
    assert peer_state.summarise().marked == now
    store(peer_state, now)
    assert peer_state.ready


def test_a_restarted_end_answers_only_once_the_author_has_stored_what_it_restored(a):
    peer_state, now = reconciled(a, [request(1, B)], 0)
    store(peer_state, now)
    assert not peer_state.ready
    peer_state.on_update(now, LedgerUpdate(0, now, 3, MARKING, 1, 0, b"", None, False, False, 0, durable=1))
    assert (peer_state.ready, len(peer_state.jobs)) == (True, 1)


def test_no_verdict_is_told_before_its_request_while_the_peer_restores(a):
    peer_state, theirs = a.endpoint.peer_state(B), request(1, B)
    peer_state.on_update(
        0, LedgerUpdate(0, 0, 1, READY, 0, 0, carried([pack(theirs)]), None, False, False, 0)
    )
    peer_state.append(0, Ended(theirs.id, 2, 0))
    store(peer_state, 0)
    peer_state.on_update(9, LedgerUpdate(5, 0, 1, RESTORING, 1, 0, b"", None, False, False, 0))
    assert peer_state.summarise().lengths == (0, 0)
    peer_state.on_update(9, LedgerUpdate(5, 0, 2, READY, 1, 0, b"", None, False, False, 0, durable=1))
    assert peer_state.summarise().lengths == (1, 1)


def test_a_request_may_be_leased_for_only_once_its_own_write_is_done(a):
    endpoint, first, second = a.endpoint, ID_NODES, 2 * ID_NODES
    for identity in (first, second):  # the second waits for the first's write
        endpoint.submit(0, B, Request(identity, "key", identity, False, 1, 10**7, 1000))
        endpoint.flush(0)
    endpoint.stored(2000)
    assert {job.id: job.durable for job in endpoint.peer_states[B].jobs.values()} == {
        first: True,
        second: False,
    }


def test_a_request_that_is_sent_again_after_a_wipe_is_entered_once(tmp_path):
    wipe = 'at_ms = 12, do = "wipe", nodes = ["a"], for_ms = 5'
    run = audited(network(line(1), *SURE, requests=one(1), faults=[wipe]), tmp_path)
    assert len(run.records("a", records.SUBMIT)) == 2
    assert (run.summary.accepted, run.summary.delivered) == (1, 1)


def test_a_request_that_the_ledger_may_hold_is_never_refused(ends, a):
    endpoint = a.restart().endpoint
    for stamp in [*range(10**6, 10**6 + 20_001), 1]:  # the last was first sent to an earlier incarnation
        identity = stamp * ID_NODES
        endpoint.submit(ends.now, B, Request(identity, "key", identity, False, 1, 10**7, 1000))
    held = endpoint.peer_states[B].held
    assert (len(held), ("key", ID_NODES) in held) == (20_001, True)


def late(a, verdicts, entries):
    """A sequencer becomes ready with these verdicts, and only then gets the follower's entries that they answer."""
    a.disk.write(0, msgpack.encode([Frame(B, 0, 0, verdicts)]))
    a.disk.done()
    peer_state, now, length = a.restart().endpoint.peer_states[B], a.ends.now, len(verdicts)
    empty = LedgerRepair(0, length, (Outline(0, {}), Outline(length, {})), [], None)
    peer_state.on_update(now, LedgerUpdate(0, now, 1, READY, length, 0, b"", empty, False, False, 0))
    peer_state.on_update(now, LedgerUpdate(0, now, 2, READY, length + 1, 0, b"", None, False, False, 0))
    store(peer_state, now)
    assert peer_state.ready
    packed = [pack(entry) for entry in entries]
    peer_state.on_update(
        now, LedgerUpdate(0, now, 3, READY, length + 1, 0, carried(packed), None, False, False, 0)
    )
    return peer_state, peer_state.ledger.own.between(length + 1, peer_state.ledger.own.length)


def test_a_report_that_comes_after_its_verdict_gets_no_second_one(a):
    own = request(1, A)
    verdicts = [own, Void(6, own.id), Delivered(7, own.id, 0, 0, 1.0, (0, 0), (0, 0))]
    _, appended = late(a, verdicts, [Opened(chain, own.id, 0, 0) for chain in (6, 7, 8)])
    assert appended == [Void(8, own.id)]


def test_a_request_that_comes_after_its_verdicts_inherits_them(a):
    served, failed, begun = request(1, B), request(2, B), replace(request(3, B), pairs=3)
    pairs = [Delivered(r.id + 1, r.id, 0, 0, 1.0, (0, 0), (0, 0)) for r in (served, begun)]
    peer_state, _ = late(a, [*pairs, Ended(failed.id, 3, 5)], [served, failed, begun])
    assert [(job.id, job.delivered, job.told_pairs) for job in peer_state.jobs.values()] == [(begun.id, 1, 1)]


def replay(verdicts, reports):
    """The order in which two streams are gone through, and what is left unanswered."""
    streams = Stream(Runtime(), B, 0, {}), Stream(Runtime(), B, 1, {})
    for stream, entries in zip(streams, (verdicts, reports), strict=True):
        stream.accept(0, [pack(entry) for entry in entries])
        stream.told = stream.length
    merged = Replay(*streams, A, Summary(), ID_NODES)
    return [entry for _, _, entry in merged.entries()], (merged.unmatched.unanswered(), merged.cancels)


def request(stamp, site):
    return Request(stamp * ID_NODES + site, "", 0, False, 1, 0, 0)


def test_replay_reads_the_followers_stream_only_as_far_as_each_verdict_needs():
    first, second, third = (request(stamp, B) for stamp in (1, 2, 3))
    opened, delivered = Opened(7, first.id, 0, 0), Delivered(7, first.id, 0, 0, 1.0, (0, 0), (0, 0))
    late_void, ended = Void(8, first.id), Ended(second.id, 2, 0)
    order, unanswered = replay([delivered, late_void, ended], [first, opened, second, third])
    assert order == [first, opened, delivered, late_void, second, ended, third]
    assert unanswered == ([], {})


def test_replay_leaves_only_reports_with_no_verdict_and_cancels_of_open_requests():
    over, own, other = request(1, A), request(2, A), request(3, B)
    voided, waiting = Opened(7, own.id, 0, 0), Opened(8, own.id, 0, 0)
    verdicts = [over, own, Void(7, own.id), Ended(over.id, 2, 0), Cancel(other.id, 5)]
    reports = [Cancel(over.id, 5), other, voided, waiting, Cancel(own.id, 5)]
    assert replay(verdicts, reports)[1] == ([(8, own.id)], {other.id: 5, own.id: 5})


def test_replay_puts_a_request_before_its_void_though_it_entered_after_a_younger_one():
    waited, younger = request(1, B), request(2, B)
    verdicts = [Ended(younger.id, 2, 0), Void(7, waited.id)]
    assert replay(verdicts, [younger, waited])[0] == [younger, verdicts[0], waited, verdicts[1]]
