"""Messages between programs."""

from base64 import b64decode
from select import select

import pytest
from rigs.gateway.mail import read_and_leave, receive, send, strike


def kill(node, at_ms=300, for_ms=50):
    return f'fault=[{{at_ms = {at_ms}, do = "kill", nodes = ["{node}"], for_ms = {for_ms}}}]'


def test_a_message_takes_as_long_as_its_route_and_reaches_only_its_application(make_lab):
    lab = make_lab("hardware.clock_error_ms=0")
    a, b, stranger = lab.connect("aspen"), lab.connect("fern"), lab.connect("fern", app="other")
    ref, sent = stranger.send("receive", peer="aspen"), send(a, "fern", "hello")
    aspen, fern = map(lab.network.names.index, ("aspen", "fern"))
    delay = lab.runtime(aspen).node.failover.quickest(fern).delay
    assert b.call("receive", peer="aspen")["at_ms"] == pytest.approx(sent["at_ms"] + delay / 1000)
    assert not stranger.answer(ref)
    lab.finish()


def test_all_arrive_once_and_in_order_over_bad_links(make_lab):
    lab = make_lab(
        "channel.loss=0.1", "channel.duplicate=0.2", "channel.jitter_ms=2", "protocol.link_repair=false"
    )
    a, b = lab.connect("aspen"), lab.connect("fern")
    for number in range(200):
        send(a, "fern", number)
    assert [receive(b, "aspen") for _ in range(200)] == [str(number) for number in range(200)]


def test_they_outlast_a_partition(make_lab):
    lab = make_lab('fault=[{at_ms = 100, do = "partition", nodes = ["fern"], for_ms = 900}]')
    a, b = lab.connect("aspen"), lab.connect("fern")
    lab.wait(99)
    send(a, "fern", "late")
    assert b.call("receive", peer="aspen")["at_ms"] > 1000


def test_a_reader_is_told_where_the_senders_crash_may_have_lost_some(make_lab):
    lab = make_lab(kill("aspen"))
    b = lab.connect("fern")
    send(lab.connect("aspen"), "fern", "before")
    lab.wait(351 - lab.now_ms)
    send(lab.connect("aspen"), "fern", "after")
    assert [receive(b, "aspen") for _ in range(3)] == ["before", "message_lost", "after"]


def test_and_where_its_own_sites_crash_has(make_lab):
    lab = make_lab(kill("fern"))
    a = lab.connect("aspen")
    lab.wait(300)
    send(a, "fern", "lost")
    lab.wait(400)
    send(a, "fern", "after")
    b = lab.connect("fern")
    assert [receive(b, "aspen") for _ in range(2)] == ["message_lost", "after"]


def test_a_later_program_hears_nothing_of_a_crash_that_lost_none(make_lab):
    lab = make_lab(kill("aspen"))
    earlier = lab.connect("fern")
    lab.wait(700)
    earlier.close()
    send(lab.connect("aspen"), "fern", "new")
    assert receive(lab.connect("fern"), "aspen") == "new"


def test_a_sender_is_held_back_while_nobody_reads(lab):
    a, count = lab.connect("aspen"), 0
    while (answer := send(a, "beech", f"{count:16384}"))["type"] == "done":
        lab.wait(1)
        count += 1
        assert count < 600
    assert answer["reason"] == "too_many_requests" and answer["retry_ms"]
    b = lab.connect("beech")
    assert [int(receive(b, "aspen")) for _ in range(count)] == list(range(count))


def test_a_restart_of_both_sites_is_no_loss_to_a_program_that_attaches_after_it(make_lab):
    lab = make_lab('fault=[{at_ms = 300, do = "kill", nodes = ["aspen", "fern"], for_ms = 50}]')
    lab.wait(351)
    a, b = lab.connect("aspen"), lab.connect("fern")
    send(a, "fern", "first")
    assert receive(b, "aspen") == "first"


@pytest.mark.parametrize("read", [0, 1, 2])
def test_a_crash_that_loses_unread_messages_is_told_to_the_next_reader(make_lab, read):
    lab = make_lab(kill("fern"))
    a, b = lab.connect("aspen"), lab.connect("fern")
    for number in range(2):
        send(a, "fern", number)
    lab.wait(100)
    assert [int(receive(b, "aspen")) for _ in range(read)] == list(range(read))
    b.call("withdraw", peer="aspen")
    lab.wait(600)
    send(a, "fern", "after")
    b, expected = lab.connect("fern"), ["message_lost"] * (read < 2) + ["after"]
    assert all(receive(b, "aspen") == each for each in expected)


def test_a_connection_withdraws_only_its_own_receives(lab):
    a, b, other = lab.connect("aspen"), lab.connect("fern"), lab.connect("fern")
    withdrawn, kept = b.send("receive", peer="aspen"), other.send("receive", peer="aspen")
    lab.wait(1)
    assert b.call("withdraw", peer="aspen")["type"] == "done"
    send(a, "fern", "hello")
    lab.wait(200)
    assert b.answer(withdrawn)["reason"] == "withdrawn"
    assert b64decode(other.answer(kept)["data"]) == b"hello"


@pytest.fixture
def lent(lab):
    """Two messages have come, and a connection whose reader is `r` has been given the first, under the ref 2."""
    a, b = lab.connect("aspen"), lab.connect("fern")
    for text in "first", "second":
        send(a, "fern", text)
    lab.wait(100)
    assert b.call("receive", peer="aspen", reader="r", got=0)["ref"] == 2
    return b


@pytest.mark.parametrize("got, expected", [(0, "first"), (2, "second")])
def test_the_site_keeps_a_message_unless_the_program_got_it_and_others_wait_to_know(lab, lent, got, expected):
    other = lab.connect("fern")
    ref = other.send("receive", peer="aspen")
    lab.wait(100)
    assert not other.answer(ref)
    lent.call("withdraw", peer="aspen", reader="r", got=got)
    assert b64decode(lab.until(lambda: other.answer(ref))["data"]).decode() == expected


@pytest.mark.parametrize("got, expected", [(0, "first"), (2, "second")])
def test_its_word_counts_even_if_the_close_overtakes_it(lab, lent, got, expected):
    lent.send("withdraw", peer="aspen", reader="r", got=got)
    (connection,) = lab.gateways[lab.network.names.index("fern")].subscriptions
    select([connection.wire.sock], [], [])
    connection.close()
    assert receive(lab.connect("fern"), "aspen") == expected


@pytest.mark.parametrize("noticed", [True, False])
@pytest.mark.parametrize("got, expected", [(0, "first"), (2, "second")])
def test_a_reader_whose_connection_broke_gets_each_message_once(lab, lent, got, expected, noticed):
    if noticed:
        lent.close()
    again = lab.connect("fern")
    answer = again.call("receive", peer="aspen", reader="r", got=got)
    assert b64decode(answer["data"]).decode() == expected
    assert noticed or lent.call("receive", peer="aspen", reader="r")["reason"] == "withdrawn"


def test_an_earlier_program_reads_again_once_a_later_one_of_its_name_has_left(lab):
    earlier, later = lab.connect("fern"), lab.connect("fern")
    earlier.call("ping", client="earlier")
    later.call("ping", client="later")
    send(lab.connect("aspen"), "fern", "first")
    assert later.call("receive", peer="aspen", reader="r", got=0)["type"] == "received"
    assert earlier.call("receive", peer="aspen", reader="r", got=0)["reason"] == "withdrawn"
    later.close()
    lab.wait(100)
    assert earlier.call("receive", peer="aspen", reader="r", got=0)["type"] == "received"


def test_another_reader_is_told_if_nobody_knows_whether_a_message_arrived(lab):
    a, b, other = lab.connect("aspen"), lab.connect("fern"), lab.connect("fern")
    for text in "first", "second", "third":
        send(a, "fern", text)
    assert [receive(b, "aspen") for _ in range(2)] == ["first", "second"]
    ref = other.send("receive", peer="aspen")
    lab.wait(100)
    b.close()
    assert lab.until(lambda: other.answer(ref)).get("reason") == "message_in_doubt"
    assert [receive(other, "aspen") for _ in range(2)] == ["second", "third"]


def test_word_of_missing_messages_is_kept_like_a_message(make_lab):
    lab = make_lab(kill("aspen"))
    b = lab.connect("fern")
    for _ in range(2):
        assert b.call("receive", peer="aspen", got=0)["reason"] == "message_lost"
        b.call("withdraw", peer="aspen", got=0)


@pytest.mark.parametrize("loses", [True, False])
@pytest.mark.parametrize("struck", [["aspen"], ["aspen", "fern"]])
@pytest.mark.parametrize("do", ["kill", "wipe", "move"])
def test_a_later_reader_is_told_just_if_the_senders_restart_lost_a_message(make_lab, do, struck, loses):
    """A site that moves to another machine takes only its disk along."""
    cut = strike("partition", "fern", at_ms=570)
    lab = make_lab(f"fault=[{cut}, {strike(do.replace('move', 'kill'), *struck)}]")
    send(a := lab.connect("aspen"), "fern", 1)
    assert read_and_leave(lab, 1) == ["1"]
    lab.wait(590 - lab.now_ms)
    if loses:
        send(a, "fern", 2)
    for note in lab.path.glob("traces/*.mailing") if do == "move" else ():
        note.unlink()
    lab.wait(600)
    send(lab.connect("aspen"), "fern", 3)
    assert read_and_leave(lab, 1) == ["message_lost" if loses else "3"]


def test_a_note_outlasts_a_move_and_then_a_wipe(make_lab):
    faults = strike("kill", "aspen", at_ms=200), strike("wipe", "aspen"), strike("kill", "fern", at_ms=1000)
    lab = make_lab(f"fault=[{', '.join(faults)}]")
    send(lab.connect("aspen"), "fern", 1)
    (lab.path / "traces" / "0.mailing").unlink()
    lab.wait(1400)
    send(lab.connect("aspen"), "fern", 2)
    assert read_and_leave(lab, 2) == ["message_lost", "2"]


def test_a_message_that_was_read_is_not_sent_to_the_next_incarnation(make_lab):
    """Its acknowledgement is lost, so only the reply says that it was read."""
    cut = "{at_ms=100, do='cut', links=[['fern', 's1']], one_way=true, for_ms=495}"
    lab = make_lab(f"fault=[{cut}, {strike('kill', 'fern')}]", "protocol.link_repair=false")
    a, b = lab.connect("aspen"), lab.connect("fern")
    lab.wait(110)
    send(a, "fern", 1)
    assert receive(b, "aspen") == "1"
    b.call("withdraw", peer="aspen")
    lab.wait(595.5 - lab.now_ms)
    b.send("send", peer="aspen", data="")
    lab.wait(600)
    send(a, "fern", 2)
    assert read_and_leave(lab, 1) == ["2"]


@pytest.mark.parametrize("ready", [True, False])
def test_receives_that_are_sent_together_each_get_their_own_message(lab, ready):
    a, b = lab.connect("aspen"), lab.connect("fern")
    for number in range(4):
        send(a, "fern", number)
    lab.wait(100 * ready)
    refs = [b.send("receive", peer="aspen", reader="r", got=0) for _ in range(3)]
    lab.wait(100)
    assert [b64decode(b.answer(ref)["data"]) for ref in refs] == [b"0", b"1", b"2"]
    again = lab.connect("fern").call("receive", peer="aspen", reader="r", got=refs[1])
    assert b64decode(again["data"]) == b"2"


def test_a_client_does_not_lose_word_of_a_restart_with_its_connection(make_lab):
    lab = make_lab(kill("aspen"))
    first = lab.connect("fern", client="c")
    lab.wait(700)
    first.close()
    send(lab.connect("aspen"), "fern", "new")
    assert receive(lab.connect("fern", client="c"), "aspen") == "message_lost"
