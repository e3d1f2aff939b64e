"""A client hears that its request is accepted only after every sync of that request has returned, on every machine."""

from time import monotonic

import pytest
from rigs.cluster.fleet import Fleet
from rigs.cluster.rig import HANG_TIMEOUT, until

from swapchain.client import connect

# A request's key names one machine, and either its own log or the copies that it holds. That sync takes half a second.
# With the planted bug, nobody waits for it, and it lasts until the client has its answer.
SLOW_SYNCS = """
import os, threading, time
pwrite, fdatasync, slow = os.pwrite, os.fdatasync, threading.local()

def write(file, content, offset):
    folder = "held" if "/held/" in os.readlink(f"/proc/self/fd/{{file}}") else "disks"
    key = f"slow-{{folder}}-{{os.environ.get('SLURM_PROCID', 0)}}"
    slow.key = key if key.encode() in content else None
    return pwrite(file, content, offset)

def sync_slowly(file, key):
    time.sleep(0.5)
    while not ({waits} or os.path.exists(f"{folder}/{{key}}")):
        time.sleep(0.01)
    fdatasync(file)
    print(key, time.monotonic(), file=open("{folder}/synced", "a"))

def sync(file):
    if not getattr(slow, "key", None):
        fdatasync(file)
    elif {waits}:
        sync_slowly(file, slow.key)
    else:
        threading.Thread(target=sync_slowly, args=(file, slow.key)).start()

os.pwrite, os.fdatasync = write, sync
"""


def is_accepted_after_its_syncs(lab, folder, key, syncs):
    """The key must be in so many syncs."""

    def ends():
        lines = synced.read_text().splitlines() if synced.exists() else []
        found = [float(line.split()[1]) for line in lines if line.split()[0] == key]
        return len(found) >= syncs and found

    synced = lab.path / "synced"
    with connect(folder, "a", timeout_s=HANG_TIMEOUT) as site:
        site.submit("b", key, kind="measure", deadline_ms=60_000)
        accepted = monotonic()
    (lab.path / key).touch()
    return accepted > sorted(until(ends, "the slow syncs end"))[syncs - 1]


@pytest.mark.parametrize("waits", [True, False], ids=["as it is", "with a planted bug"])
def test_on_one_machine(lab, waits):
    lab.run_first(SLOW_SYNCS.format(folder=lab.path, waits=waits))
    lab.up()
    assert is_accepted_after_its_syncs(lab, lab.out, "slow-disks-0", 1) == waits


@pytest.mark.parametrize("waits", [True, False], ids=["as it is", "with a planted bug"])
def test_on_three_machines_of_which_any_one_is_slow(lab, waits):
    lab.run_first(SLOW_SYNCS.format(folder=lab.path, waits=waits))
    fleet = Fleet(lab)
    for rank in range(3):
        fleet.start(rank, "scenario.toml", "--up", "--wait", "240")
    status = lab.wait_for(lambda s: set(s["machines"].values()) == {"running"}, "all run", fleet.folder(0))
    homes = [status["nodes"][site]["machine"] for site in "ab"]
    assert len(set(homes)) == 2
    for rank in range(3):
        for kind, syncs in ("disks", homes.count(rank)), ("held", min(2 - homes.count(rank), 1)):
            if syncs:
                key = f"slow-{kind}-{rank}"
                assert is_accepted_after_its_syncs(lab, fleet.folder(homes[0]), key, syncs) == waits, key
