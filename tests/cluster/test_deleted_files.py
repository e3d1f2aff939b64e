"""Nothing that a client was told is lost with a file that the manual says may be deleted, or put back from a backup."""

import shutil
from itertools import count

import pytest
from rigs.cluster.fleet import Fleet, deliver_five, lose
from rigs.cluster.takeovers import all_run, attach

from swapchain.client import Delivered, Refusal
from swapchain.formats.folder import RunFolder

RANKS = range(3)
SITES = [f"s{number}" for number in range(12)]


class Ring(Fleet):
    """Twelve sites on three machines, each on a relay of a ring. `told` has the pairs of every request so far."""

    def __init__(self, rig):
        super().__init__(rig)
        nodes = "".join(f"s{n},endpoint\nr{n},relay\n" for n in range(len(SITES)))
        links = "".join(f"s{n},r{n},1,1\nr{n},r{(n + 1) % len(SITES)},1,1\n" for n in range(len(SITES)))
        (rig.path / "nodes.csv").write_text(f"name,role\n{nodes}")
        (rig.path / "links.csv").write_text(f"a,b,delay_ab_ms,delay_ba_ms\n{links}")
        (rig.path / "scenario.toml").write_text('[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n')
        self.told, self._keys = {}, count()
        self.up()

    def start(self, rank, wait_s=240):
        super().start(rank, "scenario.toml", "--up", "--wait", wait_s, "--take-over-after", 4, "--speed", 1)

    def up(self, *ranks):
        for rank in ranks or RANKS:
            self.start(rank)
        self.nodes = all_run(self)

    def down(self):
        self.rig.do("down", self.folder(0), status=None)
        self.rig.expect_no_processes()
        summary = self.rig.summary(self.folder(0))
        assert not any(summary["violations"].values()), summary["findings"]

    def take_over(self, lost):
        lose(self, lost, "whole", None)
        self.nodes = all_run(self, (lost + 1) % len(RANKS), but=[lost])

    def placement(self):
        return {name: node["machine"] for name, node in self.nodes.items()}

    def home(self, site):
        return self.folder(self.nodes[site]["machine"])

    def ask(self):
        """A new request between each site and the next."""
        key = f"key-{next(self._keys)}"
        for site, peer in zip(SITES, SITES[1:] + SITES[:1], strict=True):
            self.told[site, peer, key] = deliver_five(self.home(site), site, peer, key)

    def assert_nothing_is_lost(self):
        for (site, peer, key), pairs in self.told.items():
            assert self._pairs(site, peer, key, False) == self._pairs(peer, site, key, True) == pairs

    def _pairs(self, site, peer, key, incoming):
        with attach(self.home(site), site) as client:
            try:
                events = client.follow(client.ask(peer, key, incoming))
            except Refusal as refusal:
                return refusal.reason
            return [event.pair for event in events if isinstance(event, Delivered)]

    def delete(self, name, ranks=RANKS):
        for rank in ranks:
            for file in self.folder(rank).glob(name):
                shutil.rmtree(file) if file.is_dir() else file.unlink()


@pytest.fixture
def ring(rig):
    """Stopped. Machine 1 has been taken over, and since then has held copies of the others' ledgers."""
    ring = Ring(rig)
    ring.take_over(1)
    ring.up(1)
    ring.down()
    ring.up()
    ring.ask()
    ring.down()
    return ring


MAP = ["council", "generation.json"]
RECORDS = ["**/disks/stamp", "**/disks/lineage", "held/tips", "**/mark.json"]


@pytest.mark.parametrize("files", [["generation.json"], MAP, [*MAP, *RECORDS]], ids=len)
def test_a_spare_that_forgets_its_takeover_keeps_no_other_machine_from_its_ledgers(ring, files):
    for name in files:
        ring.delete(name, [1])
    shutil.rmtree(ring.folder(0))
    ring.up()
    ring.assert_nothing_is_lost()


@pytest.mark.parametrize("ranks", [[0], RANKS], ids=["one", "all"])
def test_no_site_goes_back_or_moves_whichever_record_is_deleted(ring, ranks):
    before = ring.placement()
    for files in (
        *([name] for name in (*MAP, *RECORDS, "council/*/council-a", "held")),
        MAP,
        [*MAP, *RECORDS],
    ):
        for name in files:
            ring.delete(name, ranks)
        ring.up()
        ring.assert_nothing_is_lost()
        assert ring.placement() == before, files
        ring.told.clear()
        ring.ask()
        ring.down()
        assert not list(ring.rig.out.glob("**/losses.txt")), files


def test_nor_if_every_machine_gets_an_older_map_back(ring):
    older = shutil.copytree(ring.rig.out, ring.rig.path / "older")
    ring.up()
    ring.take_over(2)
    ring.up(2)
    ring.ask()
    ring.down()
    before = ring.placement()
    for name in MAP:
        ring.delete(name)
        for rank in RANKS:
            (older / f"host-{rank}" / name).rename(ring.folder(rank) / name)
    ring.up()
    ring.assert_nothing_is_lost()
    assert ring.placement() == before


def test_nor_if_every_map_is_deleted_after_many_takeovers(ring):
    ring.up()
    for lost in (0, 2):
        ring.take_over(lost)
        ring.up(lost)
    ring.ask()
    ring.rig.kill_all()
    before = ring.placement()
    for name in MAP:
        ring.delete(name)
    ring.up()
    ring.assert_nothing_is_lost()
    assert ring.placement() == before
    ring.take_over(1)
    ring.assert_nothing_is_lost()


@pytest.mark.parametrize("restored", [RANKS, [1]], ids=["all", "one"])
def test_a_wipe_is_carried_out_after_a_restore_and_the_loss_of_the_earlier_faults(rig, restored):
    ring = Ring(rig)
    for _ in range(4):
        rig.do("fault", ring.folder(0), "pause", "r0", "--for-ms", 5)
    ring.down()
    for rank in restored:
        shutil.copytree(ring.folder(rank).rename(rig.path / f"backup-{rank}"), ring.folder(rank))
    ring.up()
    ring.down()
    ring.delete("faults/live.json")
    ring.up()
    at_once, waiting = [site for site in SITES if ring.nodes[site]["machine"] == 1][:2]
    rig.do("fault", ring.folder(0), "wipe", at_once, "--for-ms", 20)
    rig.do("fault", ring.folder(0), "wipe", waiting, "--when", "mid_sync", "--for-ms", 20)
    ring.ask()
    ring.down()
    events = RunFolder(ring.folder(1)).faults(1)
    assert sum(event.do == "wipe" and not event.undone for event in events) == 2
