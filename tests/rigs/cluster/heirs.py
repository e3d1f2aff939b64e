"""Chooses, holds and watches the heir of a lost machine."""

from rigs.cluster.rig import until
from rigs.cluster.takeovers import UP, all_run

from swapchain.formats.records import RECORD, SIZE

# The machine that the file `heir` names inherits, if it is sound. Its new shard knows that it is an heir.
ONE_HEIR = """
import os
from swapchain.cluster.shard import main
from swapchain.cluster.decisions import takeover

def inherit(map, lost, others, sound, terms, usual=takeover.inherit):
    return usual(map, lost, others, sound & {int(open("heir").read())} or sound, terms)

def make(self, config, *rest, usual=main.ShardMain.__init__):
    if config.link.number != config.rank:
        os.environ["is_an_heir"] = "yes"
    usual(self, config, *rest)

takeover.inherit, main.ShardMain.__init__ = inherit, make
"""
# The host of that machine does what the file `mishap` says, as it is about to start the heir.
MISHAP = """
import os, signal, threading
from swapchain.cluster.host import disk_watch
from swapchain.cluster.host import shard_process, supervisor

def begin(self, config, usual=shard_process.ShardProcess.begin):
    if starting.pop() not in ("hangs", "dawdles"):
        usual(self, config)

def start(self, attempt, config, usual=supervisor.Supervisor.start):
    shard = attempt.shard
    mishap = shard.earlier and shard.rank == int(open("heir").read()) and open("mishap").read()
    if mishap == "dies":
        os._exit(9)
    if mishap == "is told to stop":
        os.kill(os.getpid(), signal.SIGTERM)
    if mishap == "hangs":
        disk_watch.TemporaryFile = lambda **_: threading.Event().wait()
    starting.append(mishap)
    usual(self, attempt, config)

starting = []
shard_process.ShardProcess.begin, supervisor.Supervisor.start = begin, start
"""
# An heir does not start while the file `mishap` says so, unless the other shards have begun to drain.
HELD_HEIR = """
import time

def join(self, usual=main.ShardMain._join):
    while "is_an_heir" in os.environ and open("mishap").read() == "is held" and not self._membership.most.at:
        open("held", "w").close()
        time.sleep(0.05)
    return usual(self)

main.ShardMain._join = join
"""


def origins_of_heirs(rig):
    """The times of their traces' first records."""
    firsts = [trace.read_bytes()[:SIZE] for trace in rig.out.glob("host-*/shards/*/traces/*.trace")]
    return [RECORD.unpack(first)[0] for first in firsts if any(first)]


def choose_heir(rig, rank, mishap=""):
    """The first call must come before the hosts start."""
    rig.run_first(ONE_HEIR + MISHAP + HELD_HEIR)
    (rig.path / "heir").write_text(str(rank))
    (rig.path / "mishap").write_text(mishap)


def start(fleet, *options):
    for rank in range(3):
        fleet.start(rank, *UP, *options)
    all_run(fleet)
    fleet.rig.deliver(50, fleet.folder(0))


def goes_on_without_the_last(fleet):
    def all_are_up():
        assert [fleet.hosts[rank].poll() for rank in (0, 1)] == [None, None]
        status = fleet.rig.status(fleet.folder(0))
        return (
            status and [node["state"] for node in status["nodes"].values()] == ["up"] * status["nodes_in_all"]
        )

    until(all_are_up, "the others have taken over")
    fleet.rig.deliver(20, fleet.folder(0))
