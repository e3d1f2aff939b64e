"""The engine's parts, each on its own."""

import os
import socket
from collections import Counter
from contextlib import closing
from itertools import pairwise
from threading import Thread

import pytest

from swapchain.cluster.brief import Machine
from swapchain.cluster.courier import Courier
from swapchain.cluster.line import Line, WrongKey, ask, serve
from swapchain.cluster.machines import find_rank, read_machines
from swapchain.cluster.placement import place
from swapchain.errors import BadInput
from swapchain.planning.network import Network
from swapchain.scenario.load import load_scenario

KEY = bytes(range(32))


def test_a_large_batch_crosses_in_small_pieces_in_any_order():
    batch, receiver = os.urandom(9000), Courier(KEY, 7)
    datagrams = Courier(KEY, 1).seal(7, batch)
    assert max(map(len, datagrams)) <= 1400
    assert [receiver.open(d) for d in reversed(datagrams)] == [b""] * (len(datagrams) - 1) + [batch]


def test_only_a_genuine_datagram_opens_and_only_at_its_receiver():
    (datagram,) = Courier(KEY, 1).seal(7, b"batch")
    assert Courier(KEY, 7).open(datagram) == b"batch"
    assert Courier(KEY, 8).open(datagram) == Courier(bytes(32), 7).open(datagram) == b""
    for at in range(len(datagram)):
        assert Courier(KEY, 7).open(datagram[:at] + bytes([datagram[at] ^ 1]) + datagram[at + 1 :]) == b""
        assert Courier(KEY, 7).open(datagram[:at]) == b""


def test_a_line_needs_the_key():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        serve(listener, KEY, lambda line: line.send(line.receive(int) + 1))
        assert ask(listener.getsockname(), KEY, 1, int, 60) == 2
        with pytest.raises(WrongKey):
            ask(listener.getsockname(), bytes(32), 1, int, 60)


def test_a_message_that_is_repeated_on_a_line_is_rejected():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        lines = []
        answering = Thread(target=lambda: lines.append(Line(listener.accept()[0], KEY, calling=False)))
        answering.start()
        with closing(Line.call(listener.getsockname(), KEY, 60)) as caller:
            answering.join()
            caller.send("kill")
            caller.socket.sendall(lines[0].socket.recv(1000, socket.MSG_PEEK))
            assert lines[0].receive(str) == "kill"
            with pytest.raises(WrongKey):
                lines[0].receive(str)
        lines[0].close()


def test_a_hosts_file_as_people_save_it(tmp_path):
    text = "\ufeff# the lab\r\n\r\n  alpha cores=32 # big\r\nbeta:9000\tcores=8 ssh=me@beta python='/my env/python'\r\n"
    (tmp_path / "hosts").write_bytes(text.encode())
    assert read_machines(tmp_path / "hosts") == (
        Machine("alpha", 7400, 32),
        Machine("beta", 9000, 8, "me@beta", "/my env/python"),
    )


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("# none", "lists no machine"),
        ("a\na", "line 2: a:7400 is listed twice"),
        ("a:http", "not a port"),
        ("a cores=0", "not a positive number"),
        ("a slots=4", "'slots=4' is not understood"),
        ("-oProxyCommand=x", "not an address"),
        ("me@a", "ssh=DESTINATION"),
        ("a cores=8\nb", "every machine or for none"),
    ],
)
def test_a_bad_hosts_file_names_the_cause(tmp_path, text, words):
    (tmp_path / "hosts").write_text(text)
    with pytest.raises(BadInput, match=words):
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
    placement = place(network, [8, 8, 16, 32])
    assert placement == place(network, [8, 8, 16, 32])
    sizes = [count for _, count in sorted(Counter(placement).items())]
    assert all(1.4 * smaller < larger for smaller, larger in pairwise(sizes[1:]))
    delays = {True: [], False: []}
    for link in network.scenario.links:
        delays[placement[link.a] != placement[link.b]].append(link.delay_ab_ms + link.delay_ba_ms)
    assert len(delays[True]) < 0.1 * len(delays[False])
    assert sum(delays[True]) / len(delays[True]) > sum(delays[False]) / len(delays[False])
