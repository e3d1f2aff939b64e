"""A spell of I/O errors ends no host and no node, and is named."""

import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from rigs.cluster.failing_disks import _FAIL, ALL
from rigs.cluster.lab import Lab
from rigs.cluster.rig import FOREVER, assert_clean, until

from swapchain.client import Refusal


class FailingLab(Lab):
    def __init__(self, path):
        super().__init__(path)
        self._control = path / "failing"
        self.run_first(_FAIL.format(control=str(self._control)))

    def fail(self, part, calls=ALL):
        """These calls, for the files whose paths begin so within the run folder."""
        (draft := self.path / "failing.new").write_text(f"{calls} {self.out}/{part}")
        draft.replace(self._control)

    def await_failure(self):
        until((self.path / "failing.met").exists, "a call has failed")

    def await_report(self):
        self.wait_for(lambda status: "Input/output error" in str(status["disk_errors"]), "status names it")

    def heal(self):
        self._control.unlink()


@pytest.fixture
def lab(tmp_path):
    lab = FailingLab(tmp_path)
    yield lab
    lab.dismantle()


def refusal_of(site):
    try:
        site.submit("a", kind="measure")
    except Refusal as refusal:
        return refusal.reason
    except TimeoutError:
        pass


def assert_unharmed(lab):
    lab.heal()
    until(lambda: "can be written again" in lab.log(), "host.log says that it is over")
    assert "Input/output error" in lab.log()
    assert lab.assert_keeps_all() == []
    assert lab.summary()["node_crashes"] == 0


@pytest.mark.parametrize("part", ["", "mark.json"])
def test_sites_refuse_while_time_stands_still_for_a_failing_disk(lab, part):
    lab.up()
    lab.ask()
    with lab.site("b") as site:
        lab.fail(part)
        lab.await_report()
        site.timeout_s = 1  # one that slips in between two tries of the disk waits for it
        assert until(lambda: refusal_of(site), "a request is refused") == "disk_error"
    assert_unharmed(lab)


@pytest.mark.parametrize(
    "calls",
    [
        ALL,
        pytest.param(
            "fdatasync",
            marks=pytest.mark.xfail(
                reason="a request whose own sync is the first to fail waits, since it may yet be accepted",
                raises=AssertionError,
            ),
        ),
    ],
)
def test_the_first_request_to_meet_a_failing_disk_is_refused(lab, calls):
    lab.up()
    with lab.site("b") as site:
        lab.fail("disks", calls)
        with ThreadPoolExecutor() as pool:
            first = pool.submit(refusal_of, site)
            lab.await_failure()
            if calls != ALL:
                lab.await_report()
                lab.heal()
            assert first.result() == "disk_error"


def test_a_wipe_waits_for_a_failing_disk(lab):
    lab.up()
    lab.ask()
    lab.fail("disks")
    lab.do("fault", lab.out, "wipe", "a", "--for-ms", 20)
    lab.await_report()
    assert_unharmed(lab)
    assert list(lab.out.glob("disks/0.until-*"))


def test_failing_syncs_of_traces_are_named(lab):
    lab.up()
    lab.fail("traces", "fsync")
    lab.await_report()
    assert_unharmed(lab)


def test_no_node_dies_of_a_failing_trace(lab):
    lab.do("up", "--out", lab.out, "--speed", "auto", *FOREVER)
    lab.fail("traces", "pwrite,posix_fallocate")
    lab.await_report()
    lab.heal()
    lab.deliver()
    lab.do("down", lab.out)
    assert_clean(lab.summary())
    assert lab.summary()["node_crashes"] == 0


def test_a_deleted_log_of_sqlites_is_not_taken_for_a_failing_disk(lab):
    lab.up()
    lab.ask()
    log = lab.out / "disks" / "0.db-wal"
    until(lambda: lab.ask(1, 200) or log.stat().st_size > 50_000, "writes have been moved")
    log.unlink()
    until(lambda: "its file is not as it left it" in lab.log(), "the host has noticed")
    lab.assert_keeps_all()
    assert "Input/output error" not in lab.log()


_DELETED_DURING_A_MOVE = """
import os
from swapchain.storage import write_log

def move(disk, *arguments, usual=write_log.move):
    count = usual(disk, *arguments)
    if disk.name == "0.db" and os.path.exists({wanted!r}):
        os.unlink(f"{{disk}}-wal")
        os.rename({wanted!r}, {wanted!r} + ".done")
    return count

write_log.move = move
"""


def test_a_log_of_sqlites_that_is_deleted_while_writes_move_there_is_noticed(lab):
    lab.run_first(_DELETED_DURING_A_MOVE.format(wanted=str(wanted := lab.path / "delete")))
    lab.up()
    wanted.touch()
    until(lambda: lab.ask(1, 200) or not wanted.exists(), "writes have been moved")
    until(lambda: "its file is not as it left it" in lab.log(), "the host has noticed")
    lab.assert_keeps_all()


def test_so_is_one_that_holds_nothing_yet_under_an_idle_site(lab):
    """The site would go on reading it, while writes moved to a new one."""
    lab.up()
    lab.ask()
    with closing(sqlite3.connect(lab.out / "disks" / "0.db")) as file:
        file.execute("PRAGMA wal_checkpoint(FULL)")
    (lab.out / "disks" / "0.db-wal").unlink()
    until(lambda: "its file is not as it left it" in lab.log(), "the host has noticed")
    assert lab.assert_keeps_all() == []
