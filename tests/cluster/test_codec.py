"""Every kind of message crosses a socket unchanged, and what the codec does not know raises."""

import os

import pytest
from librt.strings import BytesWriter

from swapchain.cluster import _native
from swapchain.cluster.net import codec
from swapchain.cluster.net.codec import HEAD, write_head, write_message
from swapchain.cluster.net.inboxes import make_inbox
from swapchain.protocol import circuit_messages as circuit
from swapchain.protocol import messages
from swapchain.protocol.peer_messages import decode_short_message

BIG = (1 << 50) + 3
SAMPLES = [
    messages.Book(BIG, BIG + 1, b"table", 5, 6, BIG + 2, True, b"update", 1662),
    messages.Herald(BIG, 2, 3, True),
    messages.Lease(BIG, 2, 3, -4, 5),
    messages.Abort(BIG, 2, 3, 386),
    messages.Ping(BIG, True, False, BIG - 1, 7),
    messages.LossReport(1, 2, 3),
    messages.route_along((7, 8, 9), b"peer message", True, 1),
    circuit.BookCircuit(BIG, BIG + 1, b"table", 5, BIG + 2, b"\1\3", False, b"update"),
    circuit.CircuitHerald(BIG, 2, 3, -4),
    circuit.LinkClaim(BIG, 65535, -BIG, 3),
    circuit.PairsWanted(BIG, 65535, 1_000_000, 70_000),
    circuit.SwapResult(BIG, 1, 2, 3, 4, 5, 6, 7, 8, circuit.EndLease(9, 10, BIG + 1, BIG + 2)),
    circuit.SwapResult(BIG, 1, 2, 3, 4, 5, 6, 7, 8, circuit.EndLease(9, 1, 2, 3), circuit.Losses(4, 5, 6)),
    circuit.SwapResult(BIG, 1, 2, 3, -4, 5, 6, 7, 8, None, circuit.Losses(BIG, -2, 3)),
    circuit.PurifyStep(
        BIG, 65535, 65534, 3, 4, 254, 1, 2, circuit.Losses(5, -6, 7), circuit.Losses(8, 9, BIG), 2
    ),
    circuit.Purified(BIG, 2, 3, 254, circuit.Losses(-BIG, 5, 6)),
    circuit.SegmentLost(BIG, 2),
    circuit.ClearRelays(BIG, 2),
]


def fields(value):
    if not type(value).__module__.startswith("swapchain"):
        return value
    found = {name: getattr(value, name) for name in dir(value) if not name.startswith("_")}
    return type(value), {name: fields(field) for name, field in found.items() if not callable(field)}


def leaves(kind):
    return {leaf for child in kind.__subclasses__() for leaf in leaves(child)} or {kind}


def batch_of(*sent):
    out = BytesWriter()
    write_head(out, 3)
    for message in sent:
        write_message(out, 100, 250, message, 6)
    return out


def test_every_kind_of_message_is_read_as_it_was_written_from_batches_laid_end_to_end():
    assert {type(message) for message in SAMPLES} == leaves(messages.LinkMessage)
    batches, at = 2 * batch_of(*SAMPLES).getvalue(), 0
    for _ in range(2):
        assert codec.sender_in(batches, at) == 3
        at += HEAD
        for message in SAMPLES:
            assert codec.sender_in(batches, at) < 0
            assert fields(codec.read_message(batches, at)) == fields(message)
            assert [read(batches, at) for read in (codec.sent_of, codec.due_of, codec.tag_of)] == [
                100,
                250,
                6,
            ]
            at = codec.end_of(batches, at)
    assert at == len(batches)


@pytest.mark.parametrize("length", range(18))
def test_a_routed_message_is_passed_on_as_the_protocol_would(length):
    routed = messages.route_along((7, 40_000, 65_535), bytes(range(238, 238 + length)), place=length % 2)
    batch, out = batch_of(routed, SAMPLES[0]).getvalue(), batch_of()
    assert codec.next_hop(batch, HEAD) == routed.node(routed.place + 1)
    codec.pass_on(batch, HEAD, out, 100, 250, 6)
    assert out.getvalue() == batch_of(routed.passed_on()).getvalue()
    assert fields(codec.read_message(out.getvalue(), HEAD)) == fields(routed.passed_on())
    assert fields(codec.read_message(batch, codec.end_of(batch, HEAD))) == fields(SAMPLES[0])


def test_no_message_has_a_next_hop_that_the_node_must_see():
    others = [message for message in SAMPLES if not isinstance(message, messages.Routed)]
    suspect, arrived = (
        messages.route_along((1, 2), b"", suspect=True),
        messages.route_along((1, 2), b"", place=1),
    )
    for message in (*others, suspect, arrived):
        assert codec.next_hop(batch_of(message).getvalue(), HEAD) == -1


@pytest.mark.parametrize("number", [-1, 1 << 16])
def test_a_narrow_field_does_not_spill_into_its_neighbour(number):
    for message in (messages.Herald(1, number, 0, False), messages.Herald(1, 0, number, False)):
        with pytest.raises(OverflowError):
            batch_of(message)


def test_joined_datagrams_are_all_received_however_many_have_come():
    inbox, sent = make_inbox(), []
    assert _native.receive_joined(inbox) == b""
    while len(sent) < 30 and _native.send(inbox, datagram := bytes([len(sent)]) * 30_001):
        sent.append(datagram)
    assert len(sent) > 4 and _native.receive_joined(inbox) == b"".join(sent)
    os.close(inbox)


def test_an_unknown_message_raises_and_leaves_the_batch_whole():
    out = batch_of(SAMPLES[0])
    before = out.getvalue()
    with pytest.raises(TypeError, match="LinkMessage"):
        write_message(out, 100, 250, messages.LinkMessage(), 8)
    assert out.getvalue() == before


def test_an_unknown_kind_is_not_read_as_another():
    batch = bytearray(batch_of(SAMPLES[1]).getvalue())
    batch[HEAD + 8] |= 15
    with pytest.raises(ValueError, match="kind 15"):
        codec.read_message(bytes(batch), HEAD)
    with pytest.raises(ValueError, match="kind 99"):
        decode_short_message(bytes([99, *range(16)]))
