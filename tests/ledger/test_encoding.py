"""The protocol's own encoders: of peer messages, of a pair's entries, and of the frames that a disk stores."""

import pytest
from librt.strings import BytesWriter
from msgspec import msgpack
from msgspec.structs import astuple
from rigs.ledger.ends import carried, entries_in

from swapchain.formats.entries import BASES, Delivered, Frame, Opened, Request, Void
from swapchain.protocol.interfaces import Runtime
from swapchain.protocol.job import Job
from swapchain.protocol.ledger.repair_messages import FetchEntries, LedgerRepair
from swapchain.protocol.ledger.stream import Stream
from swapchain.protocol.ledger.update import LedgerUpdate, decode_peer_message
from swapchain.protocol.packed_entry import pack, pack_delivered, pack_opened, pack_request
from swapchain.protocol.peer_messages import (
    Confirm,
    LinkDown,
    Poll,
    Query,
    Surcharge,
    Watermark,
    encode_peer_message,
)
from swapchain.runtime.applications import result

HUGE = 2**60


@pytest.mark.parametrize("first", [0, 127, 128, 65_535, 65_536, 2**40])
@pytest.mark.parametrize("count", [1, 15, 16, 70_000])
def test_a_streams_frame_is_what_a_store_reads(first, count):
    stream, entries = (
        Stream(Runtime(), 300, 1, {(300, 1): (first, {})}),
        [Void(n, HUGE) for n in range(count)],
    )
    stream.accept(first, [pack(entry) for entry in entries])
    out = BytesWriter()
    stream.write_frame(out)
    assert msgpack.decode(out.getvalue(), type=Frame) == Frame(300, 1, first, entries)


@pytest.mark.parametrize("chain", [0, 127, 128, 255, 256, 65_535, 65_536, 2**32 - 1, 2**32, HUGE])
def test_a_pairs_entries_are_those_of_the_format(chain):
    report, verdict = (
        (chain, HUGE - chain, 3, chain),
        (HUGE - chain, chain, 2, -1, 0.875, (1, 3), (0, 1)),
    )
    for ours, entry in (
        (pack_opened(*report), Opened(*report)),
        (pack_delivered(*verdict), Delivered(*verdict)),
    ):
        assert (ours.entry(), ours.chain, ours.request) == (entry, entry.chain, entry.request)
        assert ours.data == msgpack.encode(entry)
    assert pack(Opened(*report)).reported() == report[2:]


@pytest.mark.parametrize("correction", range(4))
@pytest.mark.parametrize("follower", [False, True])
def test_an_ends_result_is_read_from_the_encoded_verdict(correction, follower):
    for bases, bits in ((1, 2), (0, 1)), ((3, 1), (1, 0)), ((2, 3), (1, 1)):
        pair = Delivered(HUGE, 300, 2, correction, 0.9, bases, bits)
        assert pack(pair).result(follower) == result(pair, follower)


@pytest.mark.parametrize("number", [0, 127, 128, 255, 256, 65_535, 65_536, 2**32 - 1, 2**32, 2**63 - 1])
@pytest.mark.parametrize("key", ["", "k" * 31, "k" * 32, "é" * 128, "k" * 65_536], ids=len)
@pytest.mark.parametrize(("measure", "bases"), [(False, "XYZ"), (True, "XYZ"), (True, "Z"), (True, "XYZZ")])
def test_a_request_is_that_of_the_format_and_its_job_has_its_terms(number, key, measure, bases):
    terms = {"id": number, "serial": number // 2, "measure": measure, "pairs": number // 3}
    terms |= {"deadline": number, "hold": number // 5, "confirmed": not measure, "min_fidelity": 0.75}
    terms |= {"planner": number % 65_536 - 1, "priority": 2.5}
    request = Request(key=key, bases=bases, qubit=measure, **terms)
    ours = pack_request(*[each.encode() if isinstance(each, str) else each for each in astuple(request)])
    assert ours.data == msgpack.encode(request)
    job = Job(1, ours.data, True, 0)
    assert {name: getattr(job, name) for name in terms} == terms
    assert (job.bases, job.request) == (bytes(BASES[name] for name in bases if measure), request)


def test_a_job_reads_whole_numbers_in_the_fields_for_floats():
    job = Job(1, pack(Request(1, "k", 0, True, 1, 2, 3, False, 1, "XZ", 7, 1000)).data, True, 0)
    assert (job.min_fidelity, job.bases, job.planner, job.priority) == (1.0, b"\x01\x02", 7, 1000.0)


@pytest.mark.parametrize(
    ("kind", "fields"),
    [
        (LinkDown, {"path": (65_535, 0, 7)}),
        (Query, {"chain": HUGE}),
        (Poll, {}),
        (Surcharge, {"thousandths": 20_500}),
        (Watermark, {"time": HUGE, "length": 9}),
    ],
)
def test_a_peer_message_arrives_as_it_was_sent(kind, fields):
    payload = decode_peer_message(encode_peer_message(kind(**fields)))
    assert (type(payload), {name: getattr(payload, name) for name in fields}) == (kind, fields)


@pytest.mark.parametrize("asks", [False, True])
def test_a_confirm_arrives_as_it_was_sent(asks):
    fields = {"grade": 2, "expiry": 1 << 45, "correction": 3, "stored": -(1 << 46)}
    fields |= {
        "holder": HUGE,
        "attempt": 65_534,
        "far_attempt": 65_533,
        "pair": HUGE - 1,
        "request": HUGE - 2,
    }
    fields |= {"asks": asks, "from_relay": not asks}
    confirm = decode_peer_message(encode_peer_message(Confirm(**fields)))
    assert {name: getattr(confirm, name) for name in fields} == fields


@pytest.mark.parametrize("repair", [None, LedgerRepair(1, 2, None, [FetchEntries(0, 1, 2, 3)], None)])
@pytest.mark.parametrize("urgent", [False, True])
def test_an_update_arrives_as_it_was_sent(repair, urgent):
    fields = {"boot": HUGE, "to_boot": 2, "number": 4, "stage": 3, "copy": 5, "first": 6, "backlog": 7}
    fields |= {"repair": repair, "urgent": urgent, "again": not urgent, "kept_out": 2**31 - 1, "crowding": 8}
    fields |= {"light": 20_000}
    entries = [Void(1, 2), Void(HUGE, 4)]
    update = decode_peer_message(
        encode_peer_message(LedgerUpdate(entries=carried([pack(entry) for entry in entries]), **fields))
    )
    assert {name: getattr(update, name) for name in fields} == fields
    assert [(packed.chain, packed.request) for packed in entries_in(update)] == [(1, 2), (HUGE, 4)]
    assert [packed.entry() for packed in entries_in(update)] == entries
