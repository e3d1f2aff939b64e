"""The Python client talks to its own site of its own run, or says that it cannot."""

import os
import pickle
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from threading import Event
from time import monotonic
from types import SimpleNamespace

import pytest
from rigs.client.quiet_runs import (
    FEW_CLIENTS,
    QUIET,
    TAKE_FEW_CLIENTS,
    attach,
    serve,
    take_port,
)
from rigs.cluster.rig import HANG_TIMEOUT, until

from swapchain.client import Cursor, Delivered, Refusal, dialler, routes
from swapchain.client_protocol.address import address_file, find_addresses, read_address
from swapchain.formats.folder import RunFolder


@pytest.mark.parametrize("names", [("host-a", "host-b"), ("host-0", "host-1")])
def test_another_cluster_beside_its_folder_is_no_way_to_the_site(cluster, names):
    for name in names:
        cluster.do("up", *QUIET, "--out", name)
    cluster.do("fault", names[0], "kill", "aspen")
    with pytest.raises(ConnectionError), attach(cluster.path / names[0], reconnect_s=0):
        pass


def test_a_copy_of_a_live_folder_is_no_way_to_the_original(quiet):
    copy = quiet.path / "copy"
    shutil.copytree(quiet.out / "gateways", copy / "gateways")
    for name in ("run.json", "scenario.json"):
        shutil.copy(quiet.out / name, copy)
    with pytest.raises(ConnectionError), attach(copy, reconnect_s=0):
        pass
    shutil.rmtree(copy / "gateways")
    (copy / "gateways").symlink_to(quiet.out / "gateways")
    with attach(copy) as site:
        assert serve(site, "beech")


def test_it_reconnects_after_the_program_has_changed_directory(quiet, monkeypatch):
    monkeypatch.chdir(quiet.path)
    with attach("out") as site:
        request = serve(site, "beech", "k")[0].request
        monkeypatch.chdir(quiet.out / "traces")
        quiet.fault("kill", "aspen", 10)
        assert site.ask("beech", "k").request == request


def test_neither_a_client_nor_its_cursor_goes_on_in_another_run(quiet):
    with attach(quiet.out) as site, attach(quiet.out, app="idle") as idle:
        cursor = pickle.loads(pickle.dumps(serve(site, "beech", pairs=3)[-1].cursor))
        quiet.down()
        shutil.rmtree(quiet.out)
        quiet.up(*QUIET)
        with pytest.raises(Refusal, match="history_lost"):
            idle.submit("beech")
    with attach(quiet.out, "beech") as other:
        events = serve(other, "aspen", pairs=10)
    for stale in (cursor, Cursor(int(cursor), cursor.run)):
        with pytest.raises(Refusal, match="history_lost"), attach(quiet.out, after={"beech": stale}) as site:
            site.accept()
    with attach(quiet.out, after={"beech": events[4].cursor}) as site:
        assert [each.cursor for each in site.follow(site.accept())] == [each.cursor for each in events[5:]]


def test_only_the_cursors_from_before_a_restored_backup_go_on(quiet):
    """The request is open in the backup, so both histories end it."""

    def finish():
        quiet.do("up", "--out", quiet.out, "--speed", "auto")
        with attach(quiet.out) as site:
            return [each for each in site.follow(site.ask("beech", "open")) if hasattr(each, "cursor")]

    quiet.down()
    quiet.do("up", "--out", quiet.out, "--speed", 0.1)
    with attach(quiet.out) as site:
        early = serve(site, "beech")[-1].cursor
        site.submit("beech", "open", kind="measure", pairs=3000, deadline_ms=86_400_000)
    quiet.kill_all()
    backup = shutil.copytree(quiet.out, quiet.path / "backup")
    given_up = finish()[-1]
    quiet.kill_all()
    shutil.rmtree(quiet.out)
    backup.rename(quiet.out)
    events = finish()
    assert given_up.history not in {each.history for each in events}
    for stale in (given_up.cursor, Cursor(events[-1].cursor, history=given_up.history)):
        with pytest.raises(Refusal, match="history_lost"), attach(quiet.out, after={"beech": stale}) as site:
            site.ask("beech", "open")
    for good in (
        early,
        int(early),
        Cursor(early, early.run, early.subject),
        Cursor(early, history=early.history),
    ):
        with attach(quiet.out, "beech", after={"aspen": good}) as site:
            status = site.ask("aspen", "open", incoming=True)
            assert status.cursor.history == list(site.follow(status))[-1].history == events[-1].history


def test_a_request_that_was_lost_before_its_first_verdict_is_not_awaited_for_ever(cluster):
    cluster.up(*QUIET[:-1], "1", "--set", "hardware.link_success=0.00001")
    with attach(cluster.out) as site:
        request = site.submit("beech", kind="measure", deadline_ms=86_400_000)
        cluster.do("fault", cluster.out, "wipe", "aspen", "beech", "--for-ms", 10)
        with pytest.raises(Refusal, match="history_lost"):
            list(site.follow(request))


def test_follow_on_a_new_connection_waits_for_the_history(quiet):
    with attach(quiet.out) as site:
        serve(site, "beech", pairs=2000)
        request = serve(site, "beech", pairs=20)[0]
        assert not list(site.follow(request))
    with attach(quiet.out) as site:
        assert sum(isinstance(event, Delivered) for event in site.follow(request)) == 20


def test_a_program_that_connects_late_accepts_the_oldest_request_first(quiet):
    with attach(quiet.out, "fern") as fern, attach(quiet.out, "aspen") as aspen:
        for key, site in enumerate([fern, aspen, fern, aspen]):
            serve(site, "beech", str(key), pairs=200)
    with attach(quiet.out, "beech") as site:
        assert [site.accept().key for _ in range(4)] == list("0123")


@pytest.mark.parametrize("pairs", [1, 600])  # the ledger has no summary, or the request lies before it
def test_accept_gives_the_oldest_request_though_its_peer_is_down(quiet, monkeypatch, pairs):
    monkeypatch.setattr("swapchain.client.connection._UNUSED_S", 0)
    for name, key in (("fern", "oldest"), ("aspen", "second"), ("aspen", "third")):
        with attach(quiet.out, name) as site:
            serve(site, "beech", key, pairs)
    quiet.do("fault", quiet.out, "kill", "fern")
    quiet.fault("kill", "beech", 10)
    with attach(quiet.out, "beech") as site:
        site.ask("aspen", "second", incoming=True)
        assert site.accept("aspen").key == "second"
        site.timeout_s = 1
        with pytest.raises(TimeoutError):
            site.accept()
        site.timeout_s = HANG_TIMEOUT
        quiet.do("fault", quiet.out, "heal")
        assert [site.accept().key for _ in range(2)] == ["oldest", "third"]


@pytest.mark.parametrize("lost", ["disk", "disk and notes"])
def test_and_though_the_sites_own_disk_is_lost_too(quiet, monkeypatch, lost):
    monkeypatch.setattr("swapchain.client.connection._UNUSED_S", 0)
    with attach(quiet.out, "fern") as site:
        request = site.submit("beech", "fern", deadline_ms=86_400_000)
        site.cancel(request)
    with attach(quiet.out, "aspen") as site:
        serve(site, "beech", "aspen")
    with attach(quiet.out, "beech") as site:
        assert site.accept().key == "fern"
    quiet.do("fault", quiet.out, "kill", "fern")
    for notes in quiet.out.glob("traces/*") if lost != "disk" else ():
        if notes.suffix in (".told", ".whole", ".written"):
            notes.unlink()
    quiet.fault("wipe", "beech", 10)
    with attach(quiet.out, "beech") as site:
        site.ask("aspen", "aspen", incoming=True)
        site.timeout_s = 1
        with pytest.raises(TimeoutError):
            site.accept()
        site.timeout_s = HANG_TIMEOUT
        quiet.do("fault", quiet.out, "heal")
        assert [site.accept().key for _ in range(2)] == ["fern", "aspen"]


@pytest.mark.parametrize("was_wiped", [False, True])
def test_accept_goes_on_without_a_silent_site_that_has_never_asked(quiet, was_wiped):
    with attach(quiet.out) as site:
        serve(site, "beech", "k")
    if was_wiped:
        quiet.fault("wipe", "beech", 10)
        with attach(quiet.out, "beech") as site:
            assert site.accept().key == "k"
    quiet.do("fault", quiet.out, "kill", "fern")
    quiet.fault("kill", "beech", 10)
    with attach(quiet.out, "beech") as site:
        assert site.accept().key == "k"


@pytest.mark.parametrize("dies_ms", [350, 370])  # of its answers to the restart, only the first gets out
def test_and_without_one_that_fell_silent_while_the_two_reconciled(cluster, monkeypatch, dies_ms):
    monkeypatch.setattr("swapchain.client.connection._UNUSED_S", 0)
    (cluster.path / "nodes.csv").write_text("name,role\na,endpoint\nb,endpoint\nc,endpoint\nr,relay\n")
    (cluster.path / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\na,r,2,2\nb,r,2,2\nc,r,18,18\n")
    (cluster.path / "scenario.toml").write_text(
        'network = { nodes = "nodes.csv", links = "links.csv" }\n'
        'fault = [{ at_ms = 300, do = "kill", nodes = ["a"], for_ms = 20 },'
        f' {{ at_ms = {dies_ms}, do = "kill", nodes = ["c"] }}]\n'
    )
    cluster.up("scenario.toml", "--speed", "auto")
    cluster.wait_for(lambda status: status["time_ms"] > 800, "both faults have struck")
    with attach(cluster.out, "b") as site:
        serve(site, "a", "k")
    with attach(cluster.out, "a") as site:
        assert site.accept().key == "k"


def test_a_first_connection_gives_a_full_site_a_moment_to_find_room(cluster, monkeypatch):
    """After a silence, a site is full of the tries that its clients have piled up."""
    cluster.run_first(TAKE_FEW_CLIENTS)
    (quiet := cluster).up(*QUIET)
    with ExitStack() as stack, ExitStack() as first:
        for each in (first, *[stack] * (FEW_CLIENTS - 1)):
            each.enter_context(attach(quiet.out))
        with pytest.raises(Refusal, match="too_many_clients"):
            stack.enter_context(attach(quiet.out))

        def one_leaves(line, decode=dialler.decode):
            if b"too_many_clients" in line and leaving:
                leaving.pop().close()
            return decode(line)

        leaving = [first]
        monkeypatch.setattr(dialler, "decode", one_leaves)
        monkeypatch.setattr(dialler, "_ROOM_S", HANG_TIMEOUT)
        with attach(quiet.out) as late:
            assert not leaving and serve(late, "beech")[-1].outcome == "delivered"


def test_a_program_that_is_suspended_while_it_dials_tries_again(quiet, monkeypatch):
    def none_and_then_an_hour_passes(*_):
        monkeypatch.setattr("asyncio.base_events.time", SimpleNamespace(monotonic=lambda: monotonic() + 3600))
        monkeypatch.setattr(routes, "find_addresses", find_addresses)
        return []

    with attach(quiet.out) as site:
        monkeypatch.setattr(routes, "find_addresses", none_and_then_an_hour_passes)
        quiet.fault("kill", "aspen", 100)
        until(lambda: routes.find_addresses is find_addresses, "the client dials")
        assert serve(site, "beech")[-1].outcome == "delivered"


def test_sites_whose_long_names_begin_alike_have_their_own_addresses(cluster):
    one, other = ("駅" * 80 + end for end in "AB")
    (cluster.path / "nodes.csv").write_text(
        f"name,role\n{one},endpoint\nr,relay\n{other},endpoint\n", "utf-8"
    )
    (cluster.path / "links.csv").write_text(
        f"a,b,delay_ab_ms,delay_ba_ms\n{one},r,1,1\nr,{other},1,1\n", "utf-8"
    )
    (cluster.path / "scenario.toml").write_text('[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n')
    cluster.up("scenario.toml")
    with attach(cluster.out, one) as first, attach(cluster.out, other) as second:
        assert (first.peers, second.peers) == ([other], [one])
    shutil.copy(address_file(cluster.out, one), address_file(cluster.out, other))
    with pytest.raises(ConnectionError), attach(cluster.out, other, reconnect_s=0):
        pass


@pytest.mark.parametrize(
    "says", [b'{"type":"refused","reason":"history_lost","message":"","ref":null}\n', b""]
)
def test_whoever_has_the_old_port_can_neither_refuse_nor_hold_up_the_client(quiet, says):
    with attach(quiet.out, reconnect_s=2 * HANG_TIMEOUT) as site:
        request, address = serve(site, "beech", "k")[0].request, read_address(quiet.out, "aspen")
        quiet.do("fault", quiet.out, "kill", "aspen")
        with take_port(address) as server, server.accept()[0] as caller:
            caller.sendall(says)
            quiet.do("fault", quiet.out, "heal")
            assert site.ask("beech", "k").request == request


def test_a_site_that_stays_silent_ends_in_a_connection_error(quiet):
    with attach(quiet.out) as site:
        site._site._link._reconnect_s = 1  # the first connection may take longer
        quiet.do("fault", quiet.out, "pause", "aspen")
        with pytest.raises(ConnectionError):
            site.ask("beech", "k")


def test_threads_that_are_busy_as_their_site_closes_get_a_connection_error(quiet):
    def work(site, started):
        with pytest.raises(ConnectionError):
            while True:
                with pytest.raises(Refusal):
                    started.set()
                    site.submit("nobody")

    for _ in range(10):
        pool, started = ThreadPoolExecutor(8), Event()
        with attach(quiet.out) as site:
            workers = [pool.submit(work, site, started) for _ in range(8)]
            started.wait()
        until(lambda workers=workers: all(each.done() for each in workers), "the threads have ended")
        assert not any(each.exception() for each in workers)
        with pytest.raises(ConnectionError):
            site.accept()


@pytest.mark.parametrize("terms", [{"hold_ms": float("inf")}, {"min_fidelity": float("nan")}])
def test_a_term_that_is_not_finite_does_not_become_the_default(quiet, terms):
    with attach(quiet.out) as site, pytest.raises(Refusal, match="bad_command"):
        site.submit("beech", **terms)


def test_a_folder_that_is_deleted_while_a_client_looks_through_it_has_no_addresses(tmp_path, monkeypatch):
    (folder := tmp_path / "out").mkdir()

    def scandir(path, usual=os.scandir):
        folder.rmdir()
        return usual(path)

    with monkeypatch.context() as patch:
        patch.setattr(os, "scandir", scandir)
        assert list(find_addresses(folder, "a")) == [] and not folder.exists()


def test_a_drain_does_not_wait_out_the_long_hold_of_a_pair_that_was_left_unused(cluster):
    (cluster.path / "nodes.csv").write_text("name,role\na,endpoint\nr,relay\nb,endpoint\n")
    (cluster.path / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\na,r,10,10\nr,b,10,10\n")
    (cluster.path / "scenario.toml").write_text(
        'network = { nodes = "nodes.csv", links = "links.csv" }\n'
        "hardware = { fade_ms = 30000, coherence_ms = 1e6 }\n"
    )
    cluster.up("scenario.toml")
    with attach(cluster.out, "a") as site:
        assert list(site.follow(site.submit("b", hold_ms=20_000)))[-1].outcome == "delivered"
    cluster.down()
    assert not RunFolder(cluster.out).facts().interrupted
