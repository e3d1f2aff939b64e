"""Under `up`, a majority restarts the nodes of a machine that stays silent."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from msgspec import json
from rigs.cluster.fleet import deliver_five, lose, pairs_of, two_sites_on_one_machine
from rigs.cluster.rig import HANG_TIMEOUT, until
from rigs.cluster.takeovers import UP, all_run, assert_audited, attach, bring_up, endless

from swapchain.client import Delivered, Ended
from swapchain.client_protocol.address import FORWARDED, Address, address_file, find_addresses
from swapchain.files.durable import boot_id
from swapchain.formats.folder import RunFolder


@pytest.mark.parametrize(("count", "traces"), [(3, "--keep-traces"), (4, "--drop-traces")])
def test_the_sites_of_a_destroyed_machine_go_on_elsewhere_and_their_clients_find_them(rig, count, traces):
    fleet, nodes, a, b, lost, other = bring_up(rig, count, traces)
    told = deliver_five(fleet.folder(lost), a, b, "precious")
    far = next(name for name, node in nodes.items() if node["endpoint"] and node["machine"] != lost)
    with ExitStack() as stack:
        near_site = stack.enter_context(attach(fleet.folder(lost), a))
        far_site = stack.enter_context(attach(fleet.folder(other), far))
        requests = endless(near_site, far), far_site.accept(a, "endless")
        streams = near_site.follow(requests[0]), far_site.follow(requests[1])
        heard = [[next(stream) for _ in range(5)] for stream in streams]
        lose(fleet, lost, "empty", None)
        after = all_run(fleet, other, but=[lost])
        known = near_site.ask(far, "endless").delivered
        until(lambda: near_site.ask(far, "endless").delivered > known, "more pairs are delivered")
        near_site.cancel(requests[0])
        ends = [[*before, *stream] for before, stream in zip(heard, streams, strict=True)]
    here, there = ([(e.position, e.pair) for e in end if isinstance(e, Delivered)] for end in ends)
    assert here == there and len({pair for _, pair in here}) == len(here)
    assert all(isinstance(end[-1], Ended) and end[-1].delivered == len(here) for end in ends)
    assert pairs_of(fleet, other, b, a) == told and len(told) == 5
    assert all(after[name]["pid"] == node["pid"] for name, node in nodes.items() if node["machine"] != lost)
    unchecked = assert_audited(fleet, other, lost)["unchecked"]
    assert any(text.startswith(f"{a}'s memories") for text in unchecked)
    folder = RunFolder(fleet.folder(other))
    names = [node.name for node in folder.scenario().nodes]
    crashed = {names[node] for event in folder.faults() if event.do == "kill" for node in event.nodes}
    assert crashed == {name for name, node in nodes.items() if node["machine"] == lost}
    rig.expect_no_processes()


@pytest.mark.parametrize("comes_back", ["whole", "old", "empty"])
def test_a_machine_that_comes_back_is_a_spare_and_inherits_from_the_next_that_is_lost(rig, comes_back):
    fleet, _, a, b, lost, other = bring_up(rig, 3)
    rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(lost))
    shutil.copytree(fleet.folder(lost), rig.path / "old")
    rig.signal_all(signal.SIGCONT, SLURM_PROCID=str(lost))
    told = deliver_five(fleet.folder(lost), a, b, "precious")
    lose(fleet, lost, comes_back, rig.path / "old")
    all_run(fleet, other, but=[lost])
    fleet.start(lost, *UP)
    nodes = all_run(fleet, other)
    assert lost not in {node["machine"] for node in nodes.values()}
    assert pairs_of(fleet, lost, b, a) == told
    assert rig.status(fleet.folder(other))["spares"] == [f"{fleet.addresses[lost]}:7400"]
    if comes_back != "whole":  # from here on it makes no difference
        assert_audited(fleet, lost, lost)
        return

    second = nodes[a]["machine"]
    later = deliver_five(fleet.folder(lost), a, b, "later")
    lose(fleet, second, "empty", None)
    assert lost in {node["machine"] for node in all_run(fleet, lost, but=[second]).values()}
    assert pairs_of(fleet, lost, b, a) == told and not {*told} & {*later}
    assert deliver_five(fleet.folder(lost), a, b, "last")
    assert_audited(fleet, lost, lost, second)


def test_a_machine_that_was_only_paused_gives_no_answer_from_before_the_takeover(rig):
    fleet, _, a, b, paused, other = bring_up(rig, 3)
    deliver_five(fleet.folder(paused), a, b, "first")
    with attach(fleet.folder(paused), a) as stale, ThreadPoolExecutor() as pool:
        rig.signal_all(signal.SIGSTOP, SLURM_PROCID=str(paused))
        all_run(fleet, other, but=[paused])
        deliver_five(fleet.folder(other), a, b, "meanwhile")
        asked = pool.submit(stale.ask, b, "meanwhile")
        rig.signal_all(signal.SIGCONT, SLURM_PROCID=str(paused))
        assert asked.result().delivered == 5
    all_run(fleet, other)
    assert_audited(fleet, paused)
    assert [host.wait(HANG_TIMEOUT) for host in fleet.hosts.values()] == [0, 0, 0]


def test_a_client_on_the_launchers_machine_leaves_a_machine_that_hangs(rig):
    rig.write_hosts(3)
    (rig.path / "ssh").write_text(
        'for word; do place=$command; command=$word; done; PLACE=$place sh -c "$command"'
    )
    hosts = "--hosts", "hosts", "--ssh", "sh ssh", "--out", rig.out
    rig.do("up", *hosts, *UP[1:])
    status = rig.status()
    a, b = two_sites_on_one_machine(status["nodes"])
    told = deliver_five(rig.out, a, b, "precious")
    place = list(status["machines"])[status["nodes"][a]["machine"]].partition(":")[0]
    with attach(rig.out, a) as site:
        rig.signal_all(signal.SIGSTOP, PLACE=place)
        assert site.ask(b, "precious").delivered == len(told)
        rig.kill_all(PLACE=place)
    rig.wait_for(lambda s: len(s["nodes"]) == s["nodes_in_all"] and s["phase"] == "running", "the others run")
    rig.do("down", rig.out, status=1)
    assert not any(rig.summary()["violations"].values())
    rig.expect_no_processes()


@pytest.mark.parametrize("seconds", ["1", "nan", "soon"])
def test_a_time_that_heartbeats_could_not_keep_is_refused(rig, seconds):
    assert "neither never nor a number" in rig.do("up", "--take-over-after", seconds, status=2)


def test_a_client_tries_its_own_host_first_and_no_port_of_another_machine(tmp_path):
    places = {"host-0": boot_id(), "host-1": "", f"host-1/{FORWARDED}": "", "host-2": "another machine's"}
    for port, (place, boot) in enumerate(places.items()):
        (file := address_file(tmp_path / place, "west")).parent.mkdir(parents=True)
        file.write_bytes(json.encode(Address("127.0.0.1", port, "token", "proof", boot)))
        (tmp_path / place.split("/")[0] / FORWARDED).mkdir(exist_ok=True)
    assert [address.port for address in find_addresses(tmp_path / "host-1", "west")] == [1, 2, 0]
