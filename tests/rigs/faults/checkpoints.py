"""Stops a `sim` at a checkpoint, and compares its folder with an unbroken run's."""

import signal
import subprocess
from contextlib import closing

from rigs.cluster.rig import SWAPCHAIN

from swapchain.formats.folder import RunFolder
from swapchain.storage.store import Store


def contents(path):
    """All that a run leaves which does not depend on wall time."""
    folder, found = RunFolder(path), {}
    for disk in sorted(folder.disks.glob("*.db")):
        with closing(Store(disk, read_only=True)) as store:
            found[disk.name] = store.writes(0, 1 << 60)
    facts = folder.facts()
    found["facts"] = facts.end, facts.messages, facts.refusal_notes, facts.policy_errors, folder.faults()
    return found | {trace.name: trace.read_bytes() for trace in path.glob("traces/*.trace")}


def assert_same(path, other):
    ours, theirs = contents(path), contents(other)
    assert ours.keys() == theirs.keys() and [name for name in ours if ours[name] != theirs[name]] == []


def swapchain(*arguments, status=0):
    done = subprocess.run([*SWAPCHAIN, *map(str, arguments)], capture_output=True, text=True, timeout=600)
    assert status is None or done.returncode == status, done.stdout + done.stderr
    return done.stdout + done.stderr


def stop_at(time):
    """For `progress`."""
    return lambda now, _: now < time or signal.raise_signal(signal.SIGTERM)
