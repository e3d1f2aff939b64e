"""What a council of real processes on this machine costs when idle, and how long it takes to decide and to recover.

python benchmarks/council_hosts.py HOSTS
"""

import sys
import time
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory

import psutil

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))

from rigs.council.processes import Hosts

IDLE_S, REPEATS = 10, 7


def seconds_until(condition, began):
    while not condition():
        time.sleep(0.001)
    return time.monotonic() - began


def idle_shares(hosts):
    """Of a core, by rank."""

    def used():
        return {rank: sum(psutil.Process(each.pid).cpu_times()[:2]) for rank, each in hosts.processes.items()}

    before = used()
    time.sleep(IDLE_S)
    return {rank: (seconds - before[rank]) / IDLE_S for rank, seconds in used().items()}


def decision_s(hosts, number):
    rank = hosts.ranks[-1]
    began = time.monotonic()
    print(number, file=hosts.processes[rank].stdin, flush=True)
    return seconds_until(lambda: hosts.shown[rank]["granted"].get(str(rank)) == number, began)


def lose_the_leader(hosts):
    """Seconds until all the others have another, and until they have its decision that the lost one is away."""
    leader = hosts.leader()
    others = [shown for rank, shown in hosts.shown.items() if rank != leader]
    began = time.monotonic()
    hosts.kill(leader)
    followed = seconds_until(lambda: all(shown["leader"] not in (None, leader) for shown in others), began)
    away = seconds_until(lambda: all(shown["away"] == [leader] for shown in others), began)
    hosts.start(leader)
    hosts.until(serves=True, away=[])
    time.sleep(1)
    return followed, away


def show(what, values):
    print(f"{what}: median {median(values):.3f}, from {min(values):.3f} to {max(values):.3f}")


with TemporaryDirectory() as folder:
    hosts = Hosts(Path(folder), int(sys.argv[1]))
    try:
        hosts.start(*hosts.ranks)
        hosts.until(serves=True, away=[])
        shares = idle_shares(hosts)
        print(f"Cores used by an idle leader: {shares.pop(hosts.leader()):.3f}")
        show("By each other host", shares.values())
        show("Seconds from a report to its decision", [decision_s(hosts, n) for n in range(1, 101)])
        followed, away = zip(*(lose_the_leader(hosts) for _ in range(REPEATS)), strict=True)
        show("From the leader's loss until all follow another", followed)
        show("And until all know that it is away", away)
    finally:
        hosts.kill(*hosts.processes)
