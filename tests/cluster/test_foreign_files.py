"""One site's file is from the wrong backup, or has a flipped bit where SQLite sees no damage."""

import shutil
from contextlib import closing

import pytest
from rigs.cluster.fleet import deliver_five, pairs_of
from rigs.cluster.lab import Lab
from rigs.cluster.real_disks import (
    LOST,
    back_up,
    lab,  # noqa: F401
)
from rigs.cluster.rig import until
from rigs.cluster.takeovers import UP, all_run, attach, bring_up

from swapchain.formats.entries import Epoch, Frame
from swapchain.formats.folder import RunFolder
from swapchain.scenario.load import load_scenario
from swapchain.storage.forks import is_contradicted
from swapchain.storage.last_write import LastWrite
from swapchain.storage.store import Store


@pytest.mark.parametrize("when", ["running", "down"])
def test_a_file_of_another_run_is_put_aside(lab, when):  # noqa: F811
    (elsewhere := lab.path / "elsewhere").mkdir()
    other = Lab(elsewhere)
    try:
        other.up()
        other.ask(2, pairs=3)
        other.down()
    finally:
        other.dismantle()
    lab.down() if when == "down" else lab.ask(20)
    lab.put_back("b", other.out)
    if when == "down":
        lab.up()
    until(lambda: list(lab.out.glob("damaged/*/1.db")), "the host has noticed")
    lab.ask(1)
    losses = lab.losses("b")
    assert losses or when == "running"  # when the write log may still have every write
    assert lab.assert_keeps_all() == [LOST.format("b")] * losses


@pytest.mark.parametrize(("put_in", "contradicted"), [([0], True), ([0, 1], False), ([1], False)])
def test_so_is_one_whose_ledgers_this_run_has_yet_to_use(tmp_path, put_in, contradicted):
    """Unless the peer's file has come from that run too."""
    here, other = (
        RunFolder.create(tmp_path / name, load_scenario("demo"), "run") for name in ("here", "other")
    )
    for folder in (here, other):
        Store(folder.disk(1)).close()
        with closing(Store(folder.disk(0))) as store:
            store.append(5, [Frame(1, 0, 0, [Epoch(0)])])
    for site in put_in:
        shutil.copyfile(other.disk(site), here.disk(site))
    assert is_contradicted(0, here.disk(0), here.disks, [1]) == contradicted


def test_a_file_of_another_copy_does_not_beat_a_peer_that_is_down(lab):  # noqa: F811
    lab.down()
    backup, told = back_up(lab), dict(lab.told)
    for _ in range(2):
        lab.up()
        lab.ask()
        lab.down()
    other = lab.out.rename(lab.path / "other")
    shutil.copytree(backup, lab.out)
    lab.told = told
    lab.up()
    lab.do("fault", lab.out, "pause", "r", "--for-ms", 600_000)  # so that the other copy's times have passed
    lab.down()
    lab.up()
    lab.ask()
    lab.do("fault", lab.out, "kill", "a")
    lab.put_back("b", other)
    until(lambda: lab.losses("b"), "the host has noticed")
    assert len(list(lab.out.glob("damaged/*/1.db"))) == 1
    lab.do("fault", lab.out, "heal")
    lab.assert_keeps_all()


def test_a_longer_file_of_another_copy_is_noticed_if_it_is_copied_over_a_running_sites(lab):  # noqa: F811
    lab.down()
    backup, told = back_up(lab), dict(lab.told)
    lab.up()
    lab.ask(20)
    lab.down()
    other = lab.out.rename(lab.path / "other")
    shutil.copytree(backup, lab.out)
    lab.told = told
    lab.up()
    lab.ask()
    with (lab.out / "disks" / "1.db").open("r+b") as file:
        file.write((other / "disks" / "1.db").read_bytes())
    until(lambda: "its file is not as it left it" in lab.log(), "the host has noticed")
    lab.assert_keeps_all()


@pytest.mark.parametrize(
    ("place", "bit"), [(18, 4), (60, 128), (62, 1), (63, 4), (b"writes BLOB", 1), (b"PRIMARY KEY, peer", 1)]
)
def test_a_flipped_bit_in_the_header_or_the_schema_is_damage(lab, place, bit):  # noqa: F811
    lab.down()
    content = bytearray((file := lab.files("b")[0]).read_bytes())
    content[content.index(place) if isinstance(place, bytes) else place] ^= bit
    file.write_bytes(content)
    lab.up()
    assert list(lab.out.glob("damaged/*/1.db"))
    lab.assert_keeps_all()


def test_a_foreign_file_with_later_times_does_not_beat_the_mirror(rig):
    options = "--take-over-after", "1000"
    fleet, _, a, b, rank, _ = bring_up(rig, 3, *options)
    told = deliver_five(fleet.folder(rank), a, b, "precious")
    rig.kill_all(SLURM_PROCID=str(rank))
    disks = fleet.folder(rank) / "disks"
    sites = [file.name for file in disks.glob("*.db")]
    shutil.rmtree(disks)
    disks.mkdir()
    for name in sites:
        with closing(Store(disks / name)) as store:
            store.append(LastWrite(disks / name).read()[1] + 60_000_000, [])
    fleet.start(rank, *UP, *options)
    all_run(fleet)
    with attach(fleet.folder(rank), a) as site:
        assert site.ask(b, "precious").delivered == 5
    assert pairs_of(fleet, rank, b, a) == told
