"""Unpacks what earlier releases stored, and reads what it should hold."""

import json
import tarfile
from contextlib import closing

from rigs import TESTS
from swapchain.client import Delivered, Ended
from swapchain.storage.store import Store

RELEASED = TESTS / "released"


def writes(folder):
    found = {}
    for disk in folder.glob("disks/*.db"):
        with closing(Store(disk, read_only=True)) as store:
            found[disk.name] = store.writes(0, 1 << 30)
    return found


def unpack(rig, stored, name):
    with tarfile.open(stored / f"{name}.tar.xz") as archive:
        archive.extractall(rig.path, filter="data")
    return rig.path / name


def expected(stored, name):
    return json.loads((stored / f"{name}.json").read_text())


def history(site, request):
    events = list(site.follow(request))
    assert isinstance(events[-1], Ended) and events[-1].outcome == "delivered"
    return [[e.pair, e.position, e.basis, e.bit] for e in events if isinstance(e, Delivered)]
