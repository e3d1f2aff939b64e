"""Each answer goes to its own command, and a connection that was given up cannot undo a later one's answer."""

import socket

import pytest
from rigs.gateway.crowds import LARGE, cancel_all, queue_up

from swapchain.protocol.identities import stamp_of

SUBMIT = {"peer": "fern", "key": "k", "kind": "measure", "pairs": 1000}


def forwarded(lab, monkeypatch):
    """A client as a tunnel connects it. What it sends may have been on its way for any time."""
    dial = socket.create_connection
    with monkeypatch.context() as patch:
        patch.setattr(socket, "create_connection", lambda address: dial(address, None, ("127.0.0.2", 0)))
        return lab.connect("aspen")


@pytest.mark.parametrize("word", ["submit", "ask", "cancel"])
def test_a_forwarded_submit_that_comes_after_a_later_connections_refusal_is_dropped(lab, monkeypatch, word):
    old, new = forwarded(lab, monkeypatch), lab.connect("aspen")
    fields = (
        SUBMIT | {"kind": "keep", "hold_ms": 10_000} if word == "submit" else {"peer": "fern", "key": "k"}
    )
    assert new.call(word, **fields)["type"] == "refused"
    assert old.call("submit", **SUBMIT | {"key": "another"})["type"] == "status"
    old.send("submit", **SUBMIT)
    lab.wait(200)
    assert old.closed and new.call("ask", peer="fern", key="k")["reason"] == "unknown_request"
    assert forwarded(lab, monkeypatch).call("submit", **SUBMIT)["type"] == "status"


@pytest.mark.parametrize("word", ["ask", "cancel"])
def test_a_cancel_holds_though_the_site_saw_the_forwarded_connection_last(lab, monkeypatch, word):
    """The two were opened at once. But a program that polls must not keep another's submit out."""
    new, old = lab.connect("aspen"), forwarded(lab, monkeypatch)
    assert new.call(word, peer="fern", key="k")["reason"] == "unknown_request"
    old.send("submit", **SUBMIT)
    lab.wait(200)
    assert old.closed == (not new.all("accepted")) == (word == "cancel")


@pytest.mark.parametrize("backlog", [0, 300])
@pytest.mark.parametrize("seen", [True, False])
@pytest.mark.parametrize("leaves", [True, False])
def test_a_cancel_holds_against_a_later_connection_that_was_closed_before_it(lab, leaves, seen, backlog):
    """The site may not even have taken that connection's call, which waits behind others."""
    kept = lab.connect("aspen")
    brief = [lab.connect("aspen", hello=seen) for _ in range(5)][-1]
    if not seen:
        brief.send("hello", token=brief.address.token)
    for _ in range(50):
        brief.send("ping")
    brief.send("submit", **SUBMIT)
    brief.sock.settimeout(60)
    brief.sock.sendall((b'{"type":"ping"' + b" " * 1000 + b"}\n") * backlog)
    if leaves:
        brief.sock.shutdown(socket.SHUT_WR)
    assert kept.call("cancel", peer="fern", key="k")["reason"] == "unknown_request"
    lab.wait(200)
    assert bool(kept.all("accepted")) != leaves and brief.closed == leaves


@pytest.mark.parametrize("for_ms", [1, 50])
@pytest.mark.parametrize("struck", [["aspen"], ["fern"], ["aspen", "fern"]])
@pytest.mark.parametrize("do", ["kill", "wipe", "pause"])
def test_unknown_request_is_final_wherever_a_fault_catches_the_closed_connections_submit(
    make_lab, monkeypatch, do, struck, for_ms
):
    """There is a submit in every half millisecond before the fault, so it finds some at each stage."""
    lab = make_lab(f"fault=[{{at_ms=60, do='{do}', nodes={struck}, for_ms={for_ms}}}]")
    old, keys = forwarded(lab, monkeypatch), []
    while lab.now_ms <= 60 and not old.closed:
        keys.append(str(lab.now_ms))
        old.send("submit", **SUBMIT | {"key": keys[-1], "pairs": 1})
        lab.wait(0.5)
    old.close()
    lab.until(lambda: lab.is_up("aspen"))
    new = lab.connect("aspen")
    cancels = {key: new.send("cancel", peer="fern", key=key) for key in [*keys, "never sent"]}
    lab.until(lambda: all(map(new.answer, cancels.values())))
    unknown = {key for key, ref in cancels.items() if new.answer(ref).get("reason") == "unknown_request"}
    lab.wait(1000)
    far = lab.connect("fern")
    lab.wait(1)
    for client in new, far:
        assert {event["key"] for event in client.all("accepted")} == cancels.keys() - unknown


@pytest.mark.parametrize("word", ["send", "measure", "teleport", "take"])
def test_no_command_takes_effect_once_its_client_has_spoken_on_a_later_connection(lab, word):
    old, far = lab.connect("aspen", client="c"), lab.connect("beech")
    old.send("submit", peer="beech", key="k", kind="qubit")
    pair = {"pair": old.nth("opened")["pair"]}
    new = lab.connect("aspen", client="c")
    assert old.call("ping") and new.call("ping")
    fields = {
        "send": {"peer": "beech", "data": ""},
        "measure": pair | {"basis": "Z"},
        "teleport": pair | {"basis": "Z", "bit": 0},
        "take": pair,
    }
    if not old.closed:
        old.send(word, **fields[word])
    ref = far.send("receive", peer="aspen")
    lab.exchange()
    assert new.call("take", **pair)["type"] == "qubit"
    lab.wait(100)
    assert not far.answer(ref)


def test_nor_if_the_site_learns_whose_connection_it_was_only_afterwards(lab):
    old, new, far = lab.connect("aspen"), lab.connect("aspen"), lab.connect("beech")
    new.call("ping", client="c")
    old.send("ping", client="c")
    old.send("send", peer="beech", data="")
    ref = far.send("receive", peer="aspen")
    lab.wait(100)
    assert old.closed and not new.closed and not far.answer(ref)


@pytest.mark.parametrize("leaves", [True, False])
@pytest.mark.parametrize("direct", [True, False])
def test_a_late_message_of_a_client_with_no_name_goes_only_if_that_is_still_there(
    lab, monkeypatch, direct, leaves
):
    old, far = lab.connect("aspen") if direct else forwarded(lab, monkeypatch), lab.connect("beech")
    lab.connect("aspen").call("send", peer="beech", data="Mg==")
    old.send("send", peer="beech", data="MQ==")
    if leaves:
        old.sock.shutdown(socket.SHUT_WR)
    lab.until(lambda: old.closed or old.all("done"))
    for _ in range(2):
        far.send("receive", peer="aspen")
    lab.wait(100)
    assert [each["data"] for each in far.all("received")] == ["Mg==", "MQ=="][: 2 - leaves]


@pytest.mark.parametrize("still_there", [True, False])
def test_a_forwarded_connection_outlasts_any_number_of_others_keys_if_it_pings(lab, monkeypatch, still_there):
    monkeypatch.setattr("swapchain.gateway.connection.MOST_OVERTAKEN", 8)
    old, new = forwarded(lab, monkeypatch), lab.connect("aspen")
    for key in range(20):
        new.call("ask", peer="fern", key=str(key))
    for _ in range(1 + still_there):
        old.call("ping", heard=len(old.heard))
    old.send("submit", **SUBMIT)
    lab.wait(200)
    assert bool(new.all("accepted")) == still_there != old.closed


@pytest.mark.parametrize("is_named", [True, False])
def test_and_thousands_between_two_pings_unless_one_is_its_own(lab, monkeypatch, is_named):
    old, new = forwarded(lab, monkeypatch), lab.connect("aspen")
    new.call("ask", peer=SUBMIT["peer"], key=SUBMIT["key"] if is_named else "another")
    for key in range(5000):
        ref = new.send("ask", peer="fern", key=str(key))
        if key % 500 == 499:
            lab.until(lambda ref=ref: new.answer(ref))
    old.send("submit", **SUBMIT)
    lab.wait(200)
    assert old.closed == is_named != bool(new.all("accepted"))


def test_and_as_many_as_a_site_answers_between_an_idle_clients_pings(lab, monkeypatch):
    forwarded(lab, monkeypatch)
    (connection,) = lab.gateways[0].subscriptions
    for key in range(200_000):
        connection.overtake(("default", "fern", False, str(key)))
    # One name can match by chance.
    assert not all(connection._is_overtaken(("default", "fern", False, key)) for key in "abc")
    assert connection._is_overtaken(("default", "fern", False, "7"))


def test_a_forwarded_cancel_does_not_end_what_a_later_connection_has_submitted(lab, monkeypatch):
    old, new = forwarded(lab, monkeypatch), lab.connect("aspen")
    new.call("submit", **SUBMIT)
    old.send("cancel", peer="fern", key="k")
    assert new.nth("ended")["outcome"] == "delivered"


@pytest.mark.parametrize("leaves", [True, False])
def test_a_submit_behind_other_commands_is_dropped_only_if_its_client_has_left(lab, leaves):
    old, new = lab.connect("aspen"), lab.connect("aspen")
    for _ in range(200):
        old.send("ask", peer="fern", key="another")
    old.send("submit", **SUBMIT)
    if leaves:
        old.sock.shutdown(socket.SHUT_WR)
    assert new.call("ask", peer="fern", key="k")["reason"] == "unknown_request"
    lab.wait(200)
    assert bool(new.all("accepted")) != leaves


@pytest.mark.parametrize("leaves", [True, False])
def test_so_is_one_ahead_of_more_than_the_site_can_receive(lab, leaves):
    """The connection's end then waits in the client's kernel."""
    old, new = lab.connect("aspen"), lab.connect("aspen")
    assert new.call("cancel", peer="fern", key="k")["reason"] == "unknown_request"
    old.send("submit", **SUBMIT)
    old.sock.settimeout(60)
    old.sock.sendall((b'{"type":"ping"' + b" " * 1000 + b"}\n") * 300)
    if leaves:
        old.sock.shutdown(socket.SHUT_WR)
    lab.wait(200)
    assert bool(new.all("accepted")) != leaves and old.closed == leaves


def test_what_is_read_to_see_that_waits_for_a_new_reading_of_the_clock(lab):
    """The site may have been paused since the last, and a use would be dated before it was sent."""
    old, new, gateway = lab.connect("aspen"), lab.connect("aspen"), lab.gateways[0]
    new.call("ask", peer="fern", key="k")
    old.send("cancel", peer="fern", key="k")
    gateway.serve(lab.now)
    late = old.send("ping")
    gateway.serve(lab.now)
    old.read()
    assert old.answer(late - 1) and not old.answer(late)
    assert lab.until(lambda: old.answer(late))


def test_a_turn_goes_on_after_a_stall_has_answered_the_rest_of_its_lines(lab, monkeypatch):
    client, gateway = lab.connect("aspen"), lab.gateways[0]

    def stall_once(*arguments, handle=gateway._commands.handle):
        monkeypatch.setattr(gateway._commands, "handle", handle)
        gateway.serve_stalled()
        handle(*arguments)

    monkeypatch.setattr(gateway._commands, "handle", stall_once)
    pings = [client.send("ping") for _ in range(3)]
    lab.exchange()
    assert sorted(pong["ref"] for pong in client.all("pong")) == pings


def test_an_ask_does_not_get_the_refusal_of_a_submit_whose_client_has_left(lab):
    submitter, _ = queue_up(lab)
    asker = lab.connect("aspen")
    ref = asker.send("ask", peer="beech", key="8")
    lab.exchange()
    submitter.close()
    lab.exchange()
    for gateway in lab.gateways.values():
        gateway.refuse_new_requests(lab.now)
    assert lab.until(lambda: asker.answer(ref))["reason"] == "unknown_request"


@pytest.mark.parametrize("wrong", [{"version": 9}, {"app": "no spaces"}, {"after": {"nobody": 1}}])
def test_a_refused_hello_has_its_ref_and_the_proof_only_for_the_token(lab, wrong):
    owner, stranger = lab.connect("aspen", **wrong), lab.connect("aspen", token="guess", **wrong)
    assert owner.answer(1)["type"] == stranger.answer(1)["type"] == "refused"
    assert owner.answer(1)["proof"] == owner.address.proof and "proof" not in stranger.answer(1)


def test_a_full_connection_is_not_refused_a_key_that_is_on_its_way(lab, monkeypatch):
    queue_up(lab)
    monkeypatch.setattr("swapchain.gateway.requests.MOST_WAITING", 0)
    full = lab.connect("aspen")
    first, second = (full.send("submit", key="8", **LARGE) for _ in range(2))
    lab.exchange()
    assert full.answer(first) is None and full.answer(second)["reason"] == "too_many_requests"


def test_each_copy_of_a_submit_has_its_deadline_from_when_it_was_read(lab):
    client, _ = queue_up(lab)
    copies = [
        client.send("submit", key="twice", **LARGE | {"pairs": 500, "deadline_ms": 3000}) for _ in range(2)
    ]
    lab.exchange()
    read_ms = lab.now_ms
    assert lab.until(lambda: client.answer(copies[0]))["reason"] == "overloaded" and lab.now_ms > read_ms + 50
    cancel_all(lab, client)
    answer = lab.until(lambda: client.answer(copies[1]))
    assert answer["type"] == "refused" or stamp_of(int(answer["request"])) / 1000 < read_ms + 1
