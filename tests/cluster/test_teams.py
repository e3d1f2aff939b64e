"""Clients that have only a host's address and their team's token."""

import asyncio
import json
import os
import signal
import socket
import ssl
from contextlib import ExitStack, contextmanager, suppress
from hashlib import sha256
from pathlib import Path

import pytest
from rigs.cluster.fleet import Fleet, lose, voters_of
from rigs.cluster.rig import HANG_TIMEOUT, until
from rigs.cluster.takeovers import UP, all_run, assert_audited, attach, endless

from swapchain.client import Delivered, Ended, Refusal, Void, aio, connect
from swapchain.errors import BadInput

PORT = 7500


def add_token(rig, folder, team, *options):
    return rig.do("token", "add", folder, team, "--wait", HANG_TIMEOUT, *options).split()[0]


def revoke(rig, folder, *words):
    rig.do("token", "revoke", folder, *words, "--wait", HANG_TIMEOUT)


def reach(address, site, token, **options):
    return connect(address, site, token=token, timeout_s=HANG_TIMEOUT, reconnect_s=HANG_TIMEOUT, **options)


@contextmanager
def refused(reason):
    with pytest.raises(Refusal) as caught:
        yield
    assert caught.value.reason == reason


def why_kept_out(*arguments, **options):
    try:
        with reach(*arguments, **options):
            return None
    except Refusal as refusal:
        return refusal.reason


def verdicts(events):
    return [(type(e), int(e.cursor), e.history) for e in events if isinstance(e, Delivered | Void | Ended)]


@contextmanager
def bare(address, token, **hello):
    """As the manual has it. Gives the first answer, and a function that exchanges one more line."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE

    def greet():
        plain = socket.create_connection((address.partition(":")[0], PORT), HANG_TIMEOUT)
        secure = stack.enter_context(tls.wrap_socket(plain))
        assert sha256(secure.getpeercert(True)).hexdigest() == token.partition(".")[0]
        lines = stack.enter_context(secure.makefile())

        def call(**command):
            secure.sendall(json.dumps(command).encode() + b"\n")
            return json.loads(lines.readline() or "null")

        with suppress(ConnectionError):
            return (first := call(**{"type": "hello", "token": token} | hello)) and (first, call)

    with ExitStack() as stack:
        yield until(greet, "a host answers")


@pytest.fixture
def address(lab):
    address = f"{lab.write_hosts(1)[0]}:{PORT}"
    lab.do("up", "scenario.toml", "--out", lab.out, "--speed", 0.2, "--listen", address)
    return address


def test_a_token_opens_its_teams_applications_until_it_is_revoked(lab, address, monkeypatch):
    first, second = add_token(lab, lab.out, "red"), add_token(lab, lab.out, "red", "--priority", 3)
    first_id = lab.do("token", "list", lab.out).splitlines()[1].split()[1]

    async def receive():
        async with aio.connect(address, "b", reconnect_s=HANG_TIMEOUT) as far:
            return await far.receive("a"), (await far.accept()).key

    monkeypatch.setenv("SWAPCHAIN_TOKEN", f"{second}\n")
    with reach(address, "a", first) as near, reach(address, "a", second) as colleague:
        with refused("priority_too_high"):
            near.submit("b", priority=3)
        request = endless(near, "b")
        near.send("b", b"hello")
        assert asyncio.run(receive()) == (b"hello", "endless")
        with connect(lab.out, "a", "red:default", timeout_s=HANG_TIMEOUT) as owner:
            owner.cancel(request)
        told = verdicts(near.follow(request))
        revoke(lab, lab.out, "red", first_id)
        with refused("revoked"):
            near.submit("b", "late")
        with refused("unknown_request"):
            colleague.ask("b", "late")

        (proxy,) = (pid for pid in lab.processes() if b"teams.proxy" in command_of(pid))
        os.kill(proxy, signal.SIGKILL)
        assert colleague.ask("b", "endless").outcome == "failed"
    assert lab.down() == []

    stored = [file for file in lab.out.rglob("*") if file.is_file()]
    assert not any(second[-32:].encode() in file.read_bytes() for file in stored)
    with_the_key = [lab.out / "generation.json", *lab.out.glob("council/*/*")]
    assert [file.stat().st_mode & 0o077 for file in with_the_key] == [0, 0, 0]

    lab.up()
    assert why_kept_out(address, "a", first) == "revoked"
    with reach(address, "b", second) as far:
        assert verdicts(far.follow(far.accept())) == told
    lab.down()
    lab.do("up", "--out", lab.out, "--listen", "off")
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection((address.partition(":")[0], PORT))


def command_of(pid):
    with suppress(OSError):
        return Path(f"/proc/{pid}/cmdline").read_bytes()
    return b""


def test_wrong_input_is_refused_with_its_reason(lab, address, monkeypatch):
    monkeypatch.delenv("SWAPCHAIN_TOKEN", raising=False)
    pin, _, secret = (token := add_token(lab, lab.out, "red")).partition(".")
    assert why_kept_out(address, "a", f"{pin}.{'0' * 32}") == "bad_token"
    assert why_kept_out(address, "a", token, app="blue:default") == "bad_command"
    with pytest.raises(Refusal, match="was not sent"), reach(address, "a", f"{'0' * 64}.{secret}"):
        pass
    for *arguments, message in [
        (address, "a", None, "needs a whole token"),
        (address, "r", token, "its sites include a, b"),
        (lab.out, "a", token, "must be ADDRESS:PORT"),
    ]:
        with pytest.raises(BadInput, match=message), reach(*arguments):
            pass
    for fields, reason in [
        ({"limits": {"priority": 9, "connections": 9}}, "bad_command"),
        ({"type": "ping"}, "bad_command"),
        ({"version": 2}, "bad_version"),
    ]:
        with bare(address, token, site="a", ref=7, **fields) as (answer, _):
            assert (answer["reason"], answer["ref"]) == (reason, 7)

    assert "no team's name" in lab.do("token", "add", lab.out, "red:x", status=2)
    assert "from 1 to 2000" in lab.do("token", "add", lab.out, "red", "--connections", 0, status=2)
    assert "has no token" in lab.do("token", "revoke", lab.out, "blue", status=2)
    assert "cannot listen" in lab.do("up", "scenario.toml", "--out", "other", "--listen", address, status=2)


def test_a_team_goes_on_through_two_losses_a_join_and_a_restore_and_no_other_can_interfere(rig):
    fleet = Fleet(rig, 5)
    (rig.path / "light.csv").write_text("src,dst,clients\naspen,dogwood,1\n")
    prefix = fleet.addresses[0].rpartition(".")[0]
    addresses = [f"{prefix}.{rank + 1}:{PORT}" for rank in range(6)]
    for rank in range(5):
        fleet.start(rank, *UP, "--set", "load.demand=light.csv", "--listen", addresses[0])
    nodes = all_run(fleet)
    lost = nodes["aspen"]["machine"], (nodes["aspen"]["machine"] + 1) % 5
    given, other = addresses[lost[0]], (lost[1] + 1) % 5
    red = add_token(rig, fleet.folder(lost[0]), "red", "--connections", 1)
    blue = add_token(rig, fleet.folder(lost[0]), "blue", "--connections", 1)

    with ExitStack() as stack:
        rival = stack.enter_context(reach(addresses[other], "aspen", blue))
        assert until(lambda: why_kept_out(given, "aspen", blue), "its limit holds") == "too_many_clients"
        near = stack.enter_context(reach(given, "aspen", red))
        stream = near.follow(request := endless(near, "beech"))
        heard = [next(stream) for _ in range(5)]
        with refused("unknown_request"):
            rival.cancel(request)
        rival.cancel(own := endless(rival, "beech"))
        assert next(rival.events()).request == own.request != request.request
        revoke(rig, fleet.folder(lost[0]), "blue")
        with refused("revoked"):
            list(rival.events())

        all_run(fleet)
        until(lambda: len(voters_of(fleet, other)) == 5, "all have seats")
        for rank in lost:
            lose(fleet, rank, "empty", None)
        all_run(fleet, other, but=lost)
        before = near.ask("beech", "endless").delivered
        until(lambda: near.ask("beech", "endless").delivered > before, "the request goes on")
        near.cancel(request)
        told = verdicts([*heard, *stream])
    assert [cursor for _, cursor, _ in told] == [*range(1, len(told) + 1)]

    def assert_as_before(address):
        assert why_kept_out(address, "beech", blue) == "revoked"
        with reach(address, "beech", red) as far:
            assert verdicts(far.follow(far.accept("aspen", "endless"))) == told

    with bare(addresses[other], red, site="clover", client="bare") as (welcome, _):
        assert sorted(welcome["hosts"]) == addresses[:5]
    words = "--address", f"{prefix}.6", "--key", "key", "--out", rig.out, "--listen", addresses[5]
    rig.start("host", "--join", fleet.addresses[other], *words, "--wait", HANG_TIMEOUT)
    rig.wait_for(lambda status: len(status["machines"]) == 6, "it has joined", fleet.folder(other))
    all_run(fleet, other, but=lost)
    assert_as_before(addresses[5])
    with attach(fleet.folder(other), "aspen") as unrelated, refused("unknown_request"):
        unrelated.ask("beech", "endless")

    rig.do("backup", fleet.folder(other), "file", "--wait", HANG_TIMEOUT)
    assert_audited(fleet, other, *lost)
    rig.expect_no_processes()
    rig.do("restore", "file", "--out", "restored")
    assert (rig.path / "restored/generation.json").stat().st_mode & 0o077 == 0
    rig.do("up", "--out", "restored", "--listen", given)
    assert why_kept_out(given, "beech", red) == "revoked"
    red = add_token(rig, "restored", "red", "--connections", 1)
    assert_as_before(given)
