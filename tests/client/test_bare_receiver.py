"""examples/receiver.mjs, against a site that the test plays."""

import json
import shutil

import pytest
from rigs.cluster.rig import HANG_TIMEOUT

from swapchain.client_protocol.address import FORWARDED, listen

pytestmark = pytest.mark.skipif(not shutil.which("node"), reason="Node.js is not installed")
PAIR = {"request": "1", "peer": "a", "pair": "7"}


def lines(*messages):
    return "".join(f"{json.dumps(each)}\n" for each in messages).encode()


def serve(server, address):
    """One pair, whose use is answered only after the request's end."""
    server.settimeout(HANG_TIMEOUT)
    with server.accept()[0] as client, client.makefile() as commands:
        commands.readline()
        client.sendall(
            lines(
                {"type": "welcome", "site": "b", "proof": address.proof, "run": "r"},
                {"type": "opened"} | PAIR,
                {"type": "delivered", "cursor": 1, "position": 0, "bit": None} | PAIR,
                {"type": "ended", "cursor": 2} | PAIR,
            )
        )
        client.sendall(lines({"type": "measured", "bit": 1, "ref": json.loads(commands.readline())["ref"]}))
        commands.read()


@pytest.mark.parametrize(("place", "impostor"), [("", False), ("", True), (FORWARDED, False)])
def test_it_finds_its_site_believes_no_other_and_waits_for_its_bits(cluster, examples, place, impostor):
    (cluster.out / place).mkdir(parents=True)
    (cluster.out / "run.json").touch()
    server, address = listen(cluster.out / place, "b")
    with server:
        receiver = cluster.attach("node", examples / "receiver.mjs", cluster.out, "b")
        if impostor:
            server.settimeout(HANG_TIMEOUT)
            with server.accept()[0] as client:
                client.recv(4096)
                client.sendall(lines({"type": "refused", "reason": "history_lost", "ref": None}))
        serve(server, address)
    assert json.loads(receiver.communicate(timeout=HANG_TIMEOUT)[0]) == [
        {"pair": "7", "position": 0, "bit": 1}
    ]


@pytest.mark.parametrize("site", ["b", "é/" * 60], ids=["short", "hashed"])
def test_it_resumes_with_the_history_of_its_cursor(cluster, examples, site):
    cluster.out.mkdir()
    (cluster.out / "run.json").touch()
    server, address = listen(cluster.out, site)
    server.settimeout(HANG_TIMEOUT)
    welcome, hellos = {"type": "welcome", "site": site, "proof": address.proof, "run": "r"}, []
    with server:
        cluster.attach("node", examples / "receiver.mjs", cluster.out, site)
        for _ in range(2):
            with server.accept()[0] as client, client.makefile() as commands:
                hellos.append(json.loads(commands.readline()))
                client.sendall(lines(welcome, {"type": "void", "cursor": 1, "history": "5e"} | PAIR))
    assert (hellos[1]["after"], hellos[1].get("last")) == ({"a": 1}, {"a": "5e"})


def test_it_does_not_use_the_addresses_in_a_copy_of_a_folder(cluster, examples):
    cluster.out.mkdir()
    (cluster.out / "run.json").touch()
    original, _ = listen(cluster.out, "b")
    copy = shutil.copytree(cluster.out, cluster.path / "copy")
    (copy / FORWARDED).mkdir()
    own, address = listen(copy / FORWARDED, "b")  # which it tries second
    with original, own:
        cluster.attach("node", examples / "receiver.mjs", copy, "b")
        serve(own, address)
        original.setblocking(False)
        with pytest.raises(BlockingIOError):
            original.accept()
