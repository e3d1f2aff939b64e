"""`--hosts`, through the real OpenSSH client and a server of the test's own on loopback."""

import os
import signal
from contextlib import ExitStack

import pytest
from rigs.cluster.rig import FOREVER, assert_clean, parent_of, until

from swapchain.client import Delivered, connect
from swapchain.cluster.run_dir import read_cluster_info

pytestmark = pytest.mark.needs("ssh", "ssh-keygen", "/usr/sbin/sshd")


def test_one_command_runs_on_all_machines(rig, ssh):
    assert "all five promises held" in rig.do("run", *ssh)
    assert_clean(rig.summary())
    assert rig.summary()["processes"] == 20
    assert sorted(folder.name for folder in rig.out.glob("host-*")) == ["host-0", "host-1", "host-2"]
    rig.expect_no_processes()


@pytest.mark.parametrize("ssh", ["MaxStartups 1\n"], indirect=True)
def test_logins_that_a_busy_server_drops_are_tried_again(rig, ssh):
    rig.do("run", *ssh, "--set", "duration_ms=800", "--set", "fault=[]")
    assert_clean(rig.summary())


def test_a_login_is_tried_again_also_in_the_words_of_a_current_client(rig):
    rig.write_hosts(1)
    (rig.path / "ssh").write_text(
        "mkdir dropped && echo 'Connection closed by 127.0.0.1 port 22' && exit 255\n"
        'for last; do :; done; exec sh -c "$last"'
    )
    short = "--set", "duration_ms=400", "--set", "fault=[]"
    rig.do("run", "--hosts", "hosts", "--ssh", "sh ssh", "--wait", 240, *short, "--out", rig.out)


def test_a_server_that_drops_every_login_is_named_with_what_ssh_said(rig):
    rig.write_hosts(3)
    (rig.path / "ssh").write_text(
        "echo 'kex_exchange_identification: Connection closed by remote host'; exit 255"
    )
    said = rig.do("run", "--hosts", "hosts", "--ssh", "sh ssh", "--wait", "2", "--out", rig.out, status=3)
    assert "machine " in said and "kex_exchange_identification" in said


def test_the_users_config_may_have_a_remote_command(rig, ssh):
    with (rig.path / "ssh_config").open("a") as config:
        config.write("RemoteCommand false\n")
    rig.do("run", *ssh, "--set", "duration_ms=800", "--set", "fault=[]")


def test_the_hosts_finish_without_their_launcher(rig, ssh):
    launcher = rig.start("run", *ssh, "--speed", "0.1", "--set", "duration_ms=800", "--set", "fault=[]")
    rig.first_delivery()
    launcher.kill()
    assert not (rig.out / "host-1" / "summary.json").exists()
    rig.expect_no_processes()
    assert_clean(rig.summary(rig.out / "host-1"))


def test_a_cluster_stays_up_for_clients_here_and_a_lost_machine_comes_back(rig, ssh):
    rig.do("up", *ssh, *FOREVER, "--take-over-after", "1000")
    nodes = rig.status()["nodes"]
    assert nodes["aspen"]["machine"] != nodes["dogwood"]["machine"]
    with connect(rig.out, "aspen") as near, connect(rig.out, "dogwood") as far:
        request = near.submit("dogwood", kind="measure", pairs=4)
        here = [event.pair for event in near.follow(request) if isinstance(event, Delivered)]
        there = [event.pair for event in far.follow(far.accept()) if isinstance(event, Delivered)]
    assert len(here) == 4 and here == there

    os.kill(parent_of(parent_of(parent_of(nodes["aspen"]["pid"]))), signal.SIGKILL)
    until(
        lambda: (
            not {n["pid"] for n in nodes.values() if n["machine"] == nodes["aspen"]["machine"]}
            & set(rig.processes())
        ),
        "its nodes are gone",
    )
    rig.do("up", *ssh)
    assert "silent" not in rig.deliver()["machines"].values()
    rig.wait_for(lambda status: set(status["machines"].values()) == {"running"}, "all copies are whole")
    rig.do("down", rig.out)
    assert_clean(rig.summary())
    rig.expect_no_processes()


def test_the_usual_limit_on_open_files_keeps_no_client_here_out(rig, ssh):
    rig.run_first(
        "import resource\n"
        "resource.setrlimit(resource.RLIMIT_NOFILE, (40, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))\n"
    )
    rig.do("up", *ssh, *FOREVER)
    with ExitStack() as stack:
        *_, last = [stack.enter_context(connect(rig.out, "aspen")) for _ in range(40)]
        request = last.submit("dogwood", kind="measure")
        assert any(isinstance(event, Delivered) for event in last.follow(request))
    rig.do("down", rig.out)
    assert (rig.out / "tunnel.log").read_text() == ""


def test_a_machine_without_swapchain_is_named_and_the_others_stop(rig, ssh):
    hosts = rig.path / "hosts"
    hosts.write_text(hosts.read_text().rstrip() + " python=/no/such/python\n")
    text = rig.do("run", *ssh, status=3)
    assert "machine 2" in text and "/no/such/python" in text
    rig.expect_no_processes()


def test_a_cluster_that_is_brought_up_again_keeps_its_traces_and_its_machines_as_it_was_told(rig, ssh):
    def options(*given):
        rig.do("up", *ssh, *given)
        rig.do("down", rig.out, status=None)
        rig.expect_no_processes()
        found = read_cluster_info(rig.out / "host-1").options
        return found.take_over_after, found.drop_traces

    assert options(*FOREVER, "--take-over-after", "never", "--keep-traces") == (None, False)
    assert options() == (None, False)
    assert options("--take-over-after", "900") == (900, False)
