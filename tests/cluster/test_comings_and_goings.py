"""A host that is still on its way in, or not yet gone, costs the others nothing."""

import secrets
import shutil
from pathlib import Path
from tempfile import TemporaryDirectory

from rigs.cluster.fleet import Fleet, deliver_five, lose
from rigs.cluster.folders import SHORT, SSH, machines
from rigs.cluster.heirs import choose_heir
from rigs.cluster.holders import STAYS, assert_kept
from rigs.cluster.rig import FOREVER, assert_clean, until
from rigs.cluster.takeovers import UP, all_run, attach, bring_up

SHARD_WAITS = """
import os, time
from swapchain.cluster.shard.main import ShardMain

def join(self, usual=ShardMain._join):
    while os.path.exists(f"wait-{self._config.rank}"):
        open("waiting", "w").close()
        time.sleep(0.05)
    return usual(self)

ShardMain._join = join
"""
NOTES_A_STRANGER = """
import os, ssl
from swapchain.cluster.host import roll_call

async def greet(*arguments, usual=roll_call._greet):
    try:
        return await usual(*arguments)
    except ssl.SSLCertVerificationError:
        open("stranger-met-by-" + os.environ["SLURM_PROCID"], "w").close()
        raise

roll_call._greet = greet
"""


def test_a_host_that_waits_to_join_silences_no_site_of_another_machine(rig):
    rig.run_first(SHARD_WAITS)
    fleet, _, a, b, home, other = bring_up(rig, 3, *STAYS)
    deliver_five(fleet.folder(home), a, b, "before")
    lose(fleet, other, "whole", None)
    (rig.path / f"wait-{other}").touch()
    fleet.start(other, *UP, *STAYS)
    until((rig.path / "waiting").exists, "it waits")
    with attach(fleet.folder(home), a) as site:
        assert site.ask(b, "before").delivered == 5
    rig.deliver(20, fleet.folder(home))
    (rig.path / f"wait-{other}").unlink()
    all_run(fleet)


def test_a_host_of_the_last_run_that_still_has_the_port_is_waited_out(rig):
    rig.run_first(NOTES_A_STRANGER)
    fleet, options = Fleet(rig, 2), ("--wait", "240", *SHORT)
    (rig.path / "last-key").write_text(secrets.token_hex(32))
    fleet.start(1, *options, "--out", "last", key="last-key")
    until((rig.path / "last/host-1/cluster.json").exists, "the last run's host listens")
    fleet.start(0, *options)
    until((rig.path / "stranger-met-by-0").exists, "it has met that host")
    rig.kill_all(SLURM_PROCID="1")
    fleet.start(1, *options)
    for rank, host in fleet.hosts.items():
        rig.finish(host)
        assert_clean(rig.summary(fleet.folder(rank)))


def test_a_machine_returns_after_its_takeover_with_its_disks_behind_a_link_to_another_file_system(rig):
    fleet, _, a, b, lost, other = bring_up(rig, 3)
    told = deliver_five(fleet.folder(lost), a, b, "precious")
    lose(fleet, lost, "whole", None)
    all_run(fleet, other, but=[lost])
    with TemporaryDirectory(dir="/dev/shm") as elsewhere:
        disks = fleet.folder(lost) / "disks"
        (rig.path / "quick").symlink_to(shutil.move(disks, elsewhere))
        disks.symlink_to("../../quick")
        assert any(disks.glob("*.db"))
        fleet.start(lost, *UP)
        all_run(fleet)
        until(lambda: not any(Path(elsewhere).glob("disks/*.db")), "its old ledgers are gone")
        assert_kept(fleet, lost, a, b, told)
        rig.kill_all()


def test_up_during_a_takeover_leaves_the_cluster_within_reach(rig):
    choose_heir(rig, 0, "is held")
    addresses = machines(rig, 3)
    rig.do(
        "up", *FOREVER, "--speed", "0.2", "--out", rig.out, "--hosts", "hosts", *SSH, "--take-over-after", "4"
    )
    key = (rig.out / "key").read_bytes()
    rig.kill_all(MACHINE=addresses[2])
    until((rig.path / "held").exists, "the takeover is under way")
    again = rig.start("up", "--out", rig.out, *SSH)
    until(lambda: rig.processes(MACHINE=addresses[2]), "it has started the lost machine")
    choose_heir(rig, 0)
    rig.finish(again)
    assert (rig.out / "key").read_bytes() == key
    rig.deliver(5)
    rig.do("down", rig.out, status=None)
    assert not any(rig.summary()["violations"].values())
    rig.expect_no_processes()
