"""While a site is down, any local user can listen on its port."""

import json
import socket

import pytest
from rigs.client.quiet_runs import take_port
from rigs.cluster.rig import HANG_TIMEOUT

from swapchain.client import connect
from swapchain.client_protocol.address import read_address


@pytest.mark.parametrize("whole_cluster", [False, True])
def test_whoever_takes_a_port_gets_no_token_that_works_and_is_not_believed(pair_of_sites, whole_cluster):
    folder = pair_of_sites.out
    with connect(folder, "a", timeout_s=HANG_TIMEOUT, reconnect_s=HANG_TIMEOUT) as site:
        first = read_address(folder, "a")
        pair_of_sites.down() if whole_cluster else pair_of_sites.do("fault", folder, "kill", "a")
        with take_port(first) as server, server.accept()[0] as heard, heard.makefile("rw") as lines:
            hello = json.loads(lines.readline())
            welcome = {"type": "welcome", "site": "a", "peers": ["false"], "version": 1}
            print(json.dumps(welcome | {"proof": hello["token"]}), file=lines, flush=True)
            server.accept()[0].close()  # it has hung up, and tries again
            assert site.peers == ["b"]
        pair_of_sites.do(*(("up", "--out", folder) if whole_cluster else ("fault", folder, "heal")))
        assert list(site.follow(site.submit("b")))[-1].outcome == "delivered"

    now = read_address(folder, "a")
    with socket.create_connection((now.host, now.port), HANG_TIMEOUT) as sock, sock.makefile("rw") as lines:
        print(json.dumps(hello), file=lines, flush=True)
        assert json.loads(lines.readline())["reason"] == "bad_token"
