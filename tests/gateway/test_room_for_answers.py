"""A command waits until its answer has room, and a reader that asks for much at once loses nothing in silence."""

import json
from base64 import b64decode
from select import select

import pytest
from rigs.gateway.mail import receive, send

COUNT = 150


def say(client, commands):
    client.sock.sendall(json.dumps(commands).encode() + b"\n")


def read_until(lab, client, found):
    """The system hands over what it holds in its own time, and not in the lab's."""
    client.reading = True
    while not (found() or client.closed):
        lab.wait(0.5)
        select([client.sock] * (not client.closed), [], [], 0.01)


def send_many(lab):
    sender = lab.connect("aspen")
    for number in range(COUNT):
        send(sender, "fern", f"{number:<16000}")
    lab.wait(100)


def ask_for_all(lab, *last):
    reader = lab.connect("fern")
    reader.reading = False
    say(reader, [{"type": "receive", "peer": "aspen"}] * COUNT + [*last])
    lab.exchange()
    return reader


def numbers(reader):
    return [int(b64decode(each["data"])) for each in reader.all("received")]


@pytest.mark.parametrize("asks_first", [False, True])
def test_many_receives_at_once_get_all_their_messages(lab, asks_first):
    if asks_first:
        reader = ask_for_all(lab)
    send_many(lab)
    if not asks_first:
        reader = ask_for_all(lab)
    read_until(lab, reader, lambda: len(reader.all("received")) == COUNT)
    assert numbers(reader) == list(range(COUNT))
    reader.call("withdraw", peer="aspen")
    reader.close()
    send(lab.clients[asks_first], "fern", "next")
    assert receive(lab.connect("fern"), "aspen") == "next"


@pytest.mark.parametrize("last", [[], [{"type": "withdraw", "peer": "aspen"}]])
def test_if_their_reader_vanishes_the_next_is_told_that_some_may_be_missing(lab, last):
    send_many(lab)
    ask_for_all(lab, *last).close()
    lab.wait(10)
    assert receive(lab.connect("fern"), "aspen") == "message_lost"


def test_large_answers_cost_no_qubits(lab):
    client = lab.connect("aspen")
    first, *others = (client.call("qubit")["qubit"] for _ in range(10))
    client.call("gates", gates=[{"gate": "ry", "qubits": [each], "angle": 1} for each in (first, *others)])
    client.call("gates", gates=[{"gate": "cnot", "qubits": [first, each]} for each in others])
    say(client, [{"type": "peek", "qubit": first, "whole": True}] * 80)
    read_until(lab, client, lambda: len(client.all("peeked")) == 80)
    assert not client.closed and client.call("measure", qubit=first, basis="Z")["type"] == "measured"


def test_a_hello_has_room_for_a_cursor_with_every_peer(make_lab, tmp_path):
    names = [f"{number:é>100}" for number in range(70)]
    (tmp_path / "nodes.csv").write_text(
        "name,role\nhub,endpoint\n" + "".join(f"{n},endpoint\n" for n in names)
    )
    links = "".join(f"hub,{name},1,1\n" for name in names)
    (tmp_path / "links.csv").write_text(f"a,b,delay_ab_ms,delay_ba_ms\n{links}")
    (tmp_path / "star.toml").write_text('[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n')
    lab = make_lab(scenario=tmp_path / "star.toml")
    client = lab.connect("hub", after=dict.fromkeys(names, 0), last=dict.fromkeys(names, "0" * 16))
    assert client.heard[0]["type"] == "welcome"
