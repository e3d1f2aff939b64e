"""Heartbeats, RPC connections, hosts files and the partition of nodes, each on its own."""

import os
import socket
import ssl
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import pairwise

import pytest
from rigs.cluster.rig import until

from swapchain.cluster.config import Machine
from swapchain.cluster.hosts_file import find_rank, read_machines
from swapchain.cluster.net.rpc import RpcConnection, WrongKey, ask, serve
from swapchain.cluster.placement.borders import Borders, delays_of
from swapchain.cluster.placement.partition import weigh
from swapchain.errors import BadInput
from swapchain.planning.network import Network
from swapchain.scenario.load import load_scenario

KEY = bytes(range(32))


def test_a_connection_needs_the_key():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        serve(listener, KEY, lambda connection: connection.send(connection.receive(int) + 1))
        assert ask(listener.getsockname(), KEY, 1, int, 60) == 2
        with pytest.raises(WrongKey):
            ask(listener.getsockname(), bytes(32), 1, int, 60)


@pytest.fixture
def connections():
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
        answering = pool.submit(lambda: RpcConnection(listener.accept()[0], KEY, calling=False))
        with (
            closing(RpcConnection.call(listener.getsockname(), KEY, 60)) as caller,
            closing(answering.result()) as called,
        ):
            yield caller, called


def test_a_message_that_is_repeated_on_a_connection_is_rejected(connections):
    caller, called = connections
    caller.send("kill")
    until(called.has_message, "it has come")
    recorded = socket.socket.recv(called.socket, 1000, socket.MSG_PEEK)
    assert b"kill" not in recorded and called.socket.version() == "TLSv1.3"
    os.write(caller.socket.fileno(), recorded)
    assert called.receive(str) == "kill"
    with pytest.raises(ssl.SSLError):
        called.receive(str)


def test_a_connection_carries_both_ways_at_once(connections):
    message = os.urandom(20 << 20)
    with ThreadPoolExecutor(4) as pool:
        sent = [pool.submit(connection.send, message) for connection in connections]
        assert list(pool.map(lambda connection: connection.receive(bytes), connections)) == [message] * 2
        assert [future.result() for future in sent] == [None] * 2


def test_a_caller_without_the_certificate_gets_no_answer():
    anonymous = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    anonymous.check_hostname, anonymous.verify_mode = False, ssl.CERT_NONE
    with socket.create_server(("127.0.0.1", 0)) as listener:
        serve(listener, KEY, lambda connection: connection.send("secret"))
        with (
            anonymous.wrap_socket(socket.create_connection(listener.getsockname())) as caller,
            pytest.raises((ssl.SSLError, ConnectionError)),
        ):
            caller.recv(100)


def test_a_hosts_file_as_people_save_it(tmp_path):
    text = "\ufeff# the lab\r\n\r\n  alpha cores=32 # big\r\nbeta:9000\tcores=8 ssh=me@beta python='/my env/python'\r\n"
    (tmp_path / "hosts").write_bytes(text.encode())
    assert read_machines(tmp_path / "hosts") == (
        Machine("alpha", 7400, 32),
        Machine("beta", 9000, 8, "me@beta", "/my env/python"),
    )


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("# none", "lists no machine"),
        ("a\na", "line 2: a:7400 is listed twice"),
        ("a\nb:7401\nA:7400", "line 3: A:7400 clashes with a:7400"),
        ("a:http", "not a port"),
        ("a cores=0", "not a positive number"),
        ("a slots=4", "'slots=4' is not understood"),
        ("-oProxyCommand=x", "not an address"),
        ("me@a", "ssh=DESTINATION"),
        ("a cores=8\nb", "every machine or for none"),
    ],
)
def test_a_bad_hosts_file_names_the_cause(tmp_path, text, cause):
    (tmp_path / "hosts").write_text(text)
    with pytest.raises(BadInput, match=cause):
        read_machines(tmp_path / "hosts")


@pytest.mark.parametrize("variable", ["SLURM_PROCID", "OMPI_COMM_WORLD_RANK", "PMIX_RANK", "PMI_RANK"])
def test_the_rank_comes_from_the_job_scheduler_unless_it_is_given(monkeypatch, variable):
    machines = (Machine("a", 1), Machine("b", 1))
    monkeypatch.setattr(os, "environ", {variable: "1"})
    assert (find_rank(None, machines), find_rank(0, machines)) == (1, 0)
    with pytest.raises(BadInput, match=f"{variable} is 1"):
        find_rank(None, machines[:1])


def test_placement_follows_the_cores_and_cuts_few_and_slow_links():
    network = Network(load_scenario("continental"))
    borders = Borders(weigh(network), delays_of(network), cores := [8, 8, 16, 32])
    placement = borders.draw(dict(enumerate(cores)), [])
    assert placement == borders.draw(dict(enumerate(cores)), [])
    sizes = [count for _, count in sorted(Counter(placement).items())]
    assert all(1.4 * smaller < larger for smaller, larger in pairwise(sizes[1:]))
    delays = {True: [], False: []}
    for link in network.scenario.links:
        delays[placement[link.a] != placement[link.b]].append(link.delay_ab_ms + link.delay_ba_ms)
    assert len(delays[True]) < 0.1 * len(delays[False])
    assert sum(delays[True]) / len(delays[True]) > sum(delays[False]) / len(delays[False])
