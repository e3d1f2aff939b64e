import socket
import stat
from select import select

import pytest

from swapchain.client_protocol import messages
from swapchain.client_protocol.address import address_file, listen, read_address


def works(client, key="check"):
    return client.call("submit", peer="beech", key=key)["type"] == "status"


def test_a_site_listens_on_loopback_and_only_the_owner_can_read_its_token(lab):
    assert lab.connect("aspen").sock.getpeername()[0] == "127.0.0.1"
    assert stat.S_IMODE(address_file(lab.path, "aspen").stat().st_mode) == 0o600


def test_a_site_has_new_secrets_whenever_it_listens(tmp_path):
    first, old = listen(tmp_path, "a/b")
    first.close()
    second, new = listen(tmp_path, "a/b")
    with second:
        assert read_address(tmp_path, "a/b") == new
        assert second.getsockname() == ("127.0.0.1", new.port)
        assert len({old.token, old.proof, new.token, new.proof}) == 4


def test_a_bad_hello_ends_the_connection(lab):
    hellos = [
        ({"token": "é"}, "bad_token"),
        ({"token": read_address(lab.path, "beech").token}, "bad_token"),
        ({"version": 2}, "bad_version"),
        ({"app": "a/b"}, "bad_command"),
        ({"after": {"nowhere": 1}}, "unknown_peer"),
        ({"after": {"beech": 2**63}}, "bad_command"),
    ]
    for fields, reason in hellos:
        client = lab.connect("aspen", **fields)
        assert [message["reason"] for message in client.heard] == [reason]
        assert client.closed


def test_nothing_is_done_before_hello(lab):
    client = lab.connect("aspen", hello=False)
    client.send("submit", peer="beech", key="k")
    assert client.nth("refused")["reason"] == "bad_token"
    assert lab.connect("aspen").call("ask", peer="beech", key="k")["reason"] == "unknown_request"


@pytest.mark.parametrize(
    "line",
    [b"{", b"[1]", b"{}", b'{"type":"dance"}', b'{"type":"ask","peer":"\xff"}', b'{"x":' + b"[" * 60_000],
    ids=lambda line: repr(line[:20]),
)
def test_a_malformed_line_is_refused_and_the_connection_goes_on(lab, line):
    client = lab.connect("aspen")
    client.sock.sendall(line + b"\r\n\n")
    assert client.nth("refused")["reason"] == "bad_command"
    assert works(client)
    assert len(client.all("refused")) == 1


def test_bad_terms_are_refused_by_name(lab):
    client = lab.connect("aspen")
    bad = [
        ("key", ""), ("key", "k" * 49), ("key", "k\n"), ("pairs", 0), ("pairs", 10**30), ("deadline_ms", 1e300),
        ("hold_ms", -1), ("bases", "W"), ("min_fidelity", 2), ("kind", "both"), ("pears", 1),
    ]  # fmt: skip
    for name, value in bad:
        answer = client.call("submit", **{"peer": "beech", "key": "k", name: value})
        assert answer["reason"] == "bad_command"
        assert name in answer["message"]
    for peer in ("aspen", "n1", "nowhere"):
        assert client.call("submit", peer=peer, key="k")["reason"] == "unknown_peer"
    assert client.call("submit", peer="beech", key="k", hold_ms=86_400_000)["reason"] == "too_far"


def test_a_line_may_come_in_pieces_but_not_without_end(lab):
    client, other = lab.connect("aspen"), lab.connect("aspen")
    for byte in b'{"type":"ask","peer":"beech","key":"k"}\n':
        client.sock.sendall(bytes([byte]))
        lab.exchange()
    assert client.nth("refused")["reason"] == "unknown_request"
    for _ in range(2):
        client.sock.sendall(b"x" * (messages.LONGEST_LINE // 2 + 1))
        lab.exchange()
    assert client.nth("refused", 2)["reason"] == "line_too_long"
    assert works(other)


def test_silent_connections_cannot_lock_clients_out(lab, few_clients):
    early = lab.connect("aspen")
    for _ in range(messages.MOST_CLIENTS + 10):
        lab.connect("aspen", hello=False)
        lab.exchange()
    assert works(lab.connect("aspen")) and works(early)
    assert sum(not client.closed for client in lab.clients) == messages.MOST_CLIENTS


def test_one_client_too_many_is_told_so(lab, few_clients):
    clients = [lab.connect("aspen") for _ in range(messages.MOST_CLIENTS)]
    late = lab.connect("aspen", hello=False)
    lab.exchange()  # as through a tunnel, the hello comes some time after the connection
    assert not late.heard
    refusal = late.call("hello", token=late.address.token)
    assert (refusal["reason"], refusal["proof"]) == ("too_many_clients", late.address.proof)
    silent = [lab.connect("aspen", hello=False) for _ in range(messages.MOST_CLIENTS)]
    assert silent[0].nth("refused")["reason"] == "too_many_clients" and "proof" not in silent[0].heard[0]
    assert late.closed and not any(client.closed for client in clients)
    clients[0].close()
    lab.exchange()
    assert works(lab.connect("aspen"))


def test_a_client_that_does_not_read_is_dropped_and_misses_nothing(lab, monkeypatch):
    monkeypatch.setattr("swapchain.gateway.connection.MOST_UNREAD", 50_000)
    slow, quick = lab.connect("aspen"), lab.connect("aspen")
    slow.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    slow.reading = False
    quick.call("submit", peer="beech", key="k", kind="measure", pairs=3000)
    assert quick.nth("ended")["outcome"] == "delivered"

    slow.reading = True
    while not slow.closed:  # the system hands over what it still holds in its own time, not in the lab's
        assert select([slow.sock], [], [], 240)[0], "it was never dropped"
        slow.read()
    heard = slow.all("delivered")
    rest = lab.connect("aspen", after={"beech": heard[-1]["cursor"]})
    rest.nth("ended")
    assert rest.all("delivered")
    assert heard + rest.all("delivered") == quick.all("delivered")


def test_a_request_outlives_the_connection_that_made_it(lab):
    client = lab.connect("aspen")
    client.send("submit", peer="beech", key="k")
    lab.exchange()
    client.close()
    assert lab.connect("aspen").nth("ended")["outcome"] == "delivered"
    lab.finish()
