"""`disks/` may be a link to another file system."""

import shutil
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
from rigs.cluster.lab import Lab
from rigs.cluster.rig import until


@pytest.fixture
def lab(tmp_path):
    with TemporaryDirectory(dir="/dev/shm") as other:
        if Path(other).stat().st_dev == tmp_path.stat().st_dev:
            pytest.skip("there is no second file system")
        lab = Lab(tmp_path)
        try:
            lab.up()
            lab.ask()
            lab.down()
            (lab.out / "disks").symlink_to(shutil.move(lab.out / "disks", other))
            yield lab
        finally:
            lab.dismantle()


def test_a_file_that_is_lost_there_is_restored(lab):
    lab.up()
    lab.ask()
    lab.delete("a")
    until(lambda: lab.losses("a"), "the loss is noticed")
    lab.assert_keeps_all()


def test_a_damaged_one_is_kept_aside(lab):
    (lab.out / "disks" / "0.db").write_bytes(b"no ledger" * 1000)
    lab.up()
    lab.assert_keeps_all()
    assert [file.read_bytes()[:9] for file in lab.out.glob("damaged/*/0.db")] == [b"no ledger"]
