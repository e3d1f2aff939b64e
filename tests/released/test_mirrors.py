"""A mirror that an earlier release stored still restores its disks."""

import secrets
import shutil
import tarfile
from pathlib import Path

import pytest
from rigs.stored_folders import writes


@pytest.mark.parametrize("stored", ["format1", "format4", "format5", "format6"])
def test_a_replaced_machine_gets_its_disks_from_an_old_mirror(rig, stored):
    with tarfile.open(Path(__file__).parent / stored / "hosts.tar.xz") as archive:
        archive.extractall(rig.path, filter="data")
    lost, kept = (rig.path / "hosts").rename(rig.out) / "host-1", rig.out / "host-0"
    before = writes(lost)
    shutil.rmtree(lost)
    rig.write_hosts(2)
    (rig.path / "key").write_text(secrets.token_hex(32))
    for rank in range(2):
        rig.start("host", kept, "--hosts", "hosts", "--key", "key", "--out", rig.out, "--rank", rank, "--up")
    rig.wait_for(lambda status: set(status["machines"].values()) == {"running"}, "both run", lost)
    rig.do("down", lost, status=1)
    after = writes(lost)
    assert len(before) == 2 and all(len(old) > 20 for old in before.values())
    assert {name: after[name][: len(old)] for name, old in before.items()} == before
    assert not any(rig.summary(lost)["violations"].values()), rig.summary(lost)["findings"]
