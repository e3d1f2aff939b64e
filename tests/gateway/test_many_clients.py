"""A site takes thousands of connections, and those that are idle cost it nothing."""

import json
import socket
import sys
from contextlib import ExitStack

from swapchain.files.descriptors import allow_most_files


def call_many(lab, stack, count):
    """Returns the answers to their hellos."""
    gateway, socks = lab.gateways[0], []
    for number in range(count):
        socks.append(stack.enter_context(socket.create_connection(("127.0.0.1", gateway.address.port), 60)))
        hello = {"type": "hello", "token": gateway.address.token, "app": f"app{number}"}
        socks[-1].sendall(json.dumps(hello).encode() + b"\n")
        lab.exchange()
    return [json.loads(each.recv(1 << 16)) for each in socks]


def lines_run(work):
    count = 0

    def trace(frame, event, _):
        nonlocal count
        count += "gateway" in frame.f_globals["__name__"]
        return trace

    sys.settrace(trace)
    try:
        work()
    finally:
        sys.settrace(None)
    return count


def test_2000_connections_add_nothing_to_the_work_for_anothers_request(lab):
    def request():
        client.send("submit", peer="beech", key=str(len(client.heard)))
        pair = client.nth("opened", len(client.all("opened")) + 1)["pair"]
        client.call("measure", pair=pair, basis="Z")
        lab.wait(100)

    allow_most_files()
    client = lab.connect("aspen")
    alone = lines_run(request)
    with ExitStack() as stack:
        answers = call_many(lab, stack, 2000)
        assert [each.get("reason") for each in answers] == [None] * 1999 + ["too_many_clients"]
        assert lines_run(request) < 1.5 * alone


def test_clients_leave_a_site_the_files_that_it_needs_itself(make_lab, monkeypatch):
    monkeypatch.setattr("resource.getrlimit", lambda _: (556, 556))
    with ExitStack() as stack:
        *welcomes, refusal = call_many(make_lab(), stack, 301)
    assert {each["type"] for each in welcomes} == {"welcome"}
    assert refusal["message"] == "a site takes 300 connections"


def test_a_ping_needs_no_simulated_time_unless_a_command_is_before_it(lab):
    client, gateway = lab.connect("aspen"), lab.gateways[0]
    first, _, second = client.send("ping"), client.send("qubit"), client.send("ping")
    for _ in range(3):
        gateway.receive()
    client.read()
    assert client.answer(first) and not client.answer(second)
    lab.exchange()
    assert [each["type"] for each in client.heard] == ["welcome", "pong", "qubit", "pong"]
