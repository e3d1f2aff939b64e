"""The machines of the hosts file lose their folders after others have joined."""

import os
import shutil
from contextlib import nullcontext
from itertools import count
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from rigs.cluster.joining import (
    LIGHT,
    join,
    light_demand,  # noqa: F401
    sound,
)
from rigs.cluster.reviews import after_a_start
from rigs.cluster.steady_clients import SteadyClients, assert_known
from rigs.cluster.takeovers import UP, bring_up

from swapchain.cluster import roster
from swapchain.cluster.config import HostConfig, Machine, RunOptions
from swapchain.cluster.control.api import Join
from swapchain.cluster.founding.doubts import Doubts
from swapchain.cluster.founding.greeting import Greeting, identity
from swapchain.cluster.founding.roll import Roll
from swapchain.cluster.host.joined import Joined
from swapchain.cluster.map import Map
from swapchain.cluster.services.roster_service import RosterService
from swapchain.errors import BadInput
from swapchain.formats.lineage import Lineage
from swapchain.scenario.load import load_scenario

FIRST, THIRD = (Machine("127.0.0.1", 0),) * 2, Machine("127.0.0.1", 0, joined_in="lab")


def awaited(folder, *folders, now=()):
    """Whom machine 1 waits for, once it has met machine 0. Before, it has seen a third machine join."""
    key_file, options = os.fsencode(folder / "key"), RunOptions(stay_up=True)
    config = HostConfig("", load_scenario("demo"), options, b"key", FIRST, 1, key_file=key_file)
    same = identity(config)
    old = Map("run", "council", same["hosts file"], 2, rewinds=False, lineage=Lineage().extended(1))
    maps = {
        "empty": Map(rewinds=False),
        "old": old,
        "restored": replace(old, restored=True),
        "of a new run": replace(old, history="new", lineage=Lineage().extended(2)),
    }
    other, own = (
        Greeting(rank, same, 1, maps[kind], logged=maps[kind].lineage.length)
        for rank, kind in enumerate(folders)
    )

    later = replace(old, machines=3, joined=(THIRD,), lineage=old.lineage.extended(1))
    Joined(config).keep(later, same["scenario"])
    config.scenario = load_scenario("demo", now)
    roll = Roll(config, replace(own, identity=identity(config)))
    doubts = Doubts(config, roll, Joined(config).found, lambda rank: "")
    assert not doubts.allow_a_start(60)
    roll.heard, roll.reached = {0: replace(other, identity=identity(config))}, {0}
    assert doubts.allow_a_start(60)
    return roll.missing()


@pytest.mark.parametrize("folders", [("empty", "empty"), ("old", "empty"), ("empty", "old")])
def test_the_note_beside_the_key_names_the_machines_that_joined(tmp_path, folders):
    assert awaited(tmp_path, *folders) == [2]


def test_it_does_so_under_either_default_of_commit(tmp_path):
    other = {"auto": "confirmed", "confirmed": "auto"}[load_scenario("demo").protocol.commit]
    assert awaited(tmp_path, "empty", "empty", now=[f"protocol.commit={other}"]) == [2]


def test_a_machine_that_joins_again_is_told_its_rank_without_a_council():
    """The council may need its vote. The host that it has called learns of it only during the call."""
    config = HostConfig("", load_scenario("demo"), RunOptions(stay_up=True), b"key", FIRST)
    answers, looks = [], count()

    def has_hung_up():
        config.machines = (*FIRST, THIRD)
        return next(looks) > 2

    service = RosterService(config, None, SimpleNamespace(map=Map), None)
    service.answer(SimpleNamespace(has_message=has_hung_up, send=answers.append), Join(THIRD))
    assert answers[0].rank_at(THIRD) == 2 and roster.as_in(answers[0], FIRST) == config.machines


@pytest.mark.parametrize("folders", [("restored", "empty"), ("of a new run", "empty"), ("old", "old")])
def test_the_note_holds_up_no_restore_and_no_other_run(tmp_path, folders):
    assert awaited(tmp_path, *folders) == []


@pytest.mark.parametrize("restored", [0, 2])
def test_a_machine_that_had_joined_stops_no_cluster_that_was_restored(restored):
    shared = Lineage().extended(1)
    joined = Greeting(2, {}, 1, Map("run", machines=3, rewinds=False, lineage=shared.extended(2)))
    first = Greeting(
        0,
        {},
        1,
        Map("run", machines=2, rewinds=False, lineage=replace(shared.extended(3), restored=restored)),
    )
    config = HostConfig("", load_scenario("demo"), RunOptions(stay_up=True), b"key", FIRST)
    (roll := Roll(config, first)).hear(2, joined)
    with nullcontext() if restored else pytest.raises(BadInput, match="machine 2 had joined"):
        Doubts(config, roll, None, lambda rank: "").check_nobody_is_forgotten()


@pytest.mark.parametrize("copies", [1, 2])
def test_nor_one_whose_folders_were_all_put_back(copies):
    shared = Map("run", "council", machines=2, rewinds=False, lineage=Lineage().extended(1))
    started = after_a_start(shared, "copy copy" if copies == 2 else "copy empty")
    first = Greeting(0, {}, 1, replace(started, lineage=shared.lineage.extended(3)), in_touch=True)
    joined = Greeting(2, {}, 1, replace(shared, machines=3, lineage=shared.lineage.extended(2)))
    assert joined.is_forgotten_by(first) == (copies == 1) and joined.has_parted_from(first)


@pytest.mark.parametrize("notes", ["kept", "lost"])
def test_a_machine_that_joined_gives_the_emptied_first_ones_their_ledgers_back(rig, notes):
    fleet, *_ = bring_up(rig, 2, *LIGHT)
    join(rig, 2)
    sound(rig, fleet.folder(0), range(3))
    told = SteadyClients(fleet.folder(2)).stop()
    rig.kill_all()

    def start_the_first_empty():
        for rank in (0, 1):
            shutil.rmtree(fleet.folder(rank))
            fleet.start(rank, *UP, *LIGHT)

    if notes == "kept":
        start_the_first_empty()
        rig.wait_for(lambda status: "machine 2" in status["waiting_for"], "they wait", fleet.folder(0))
        join(rig, 2)
    else:
        for note in rig.path.glob("key.members-*"):
            note.unlink()
        start_the_first_empty()
        sound(rig, fleet.folder(0), range(2))
        join(rig, 2)
        for rank in (0, 1):
            assert "machine 2 had joined this cluster" in rig.finish(fleet.hosts[rank], 2)
        start_the_first_empty()
    sound(rig, fleet.folder(2), range(3))
    assert_known(fleet.folder(0), told)


@pytest.mark.xfail(reason="it looks just like a first start", raises=AssertionError, strict=True)
def test_a_first_machine_that_has_lost_its_note_too_waits_for_those_that_had_joined(tmp_path, monkeypatch):
    monkeypatch.setattr(Joined, "keep", lambda *_: None)
    assert awaited(tmp_path, "empty", "empty") == [2]
