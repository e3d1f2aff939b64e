"""No fault fires twice, even if the log that says that it has fired is lost."""

from pathlib import Path

import pytest
from cluster.lab import Lab
from cluster.rig import until


@pytest.fixture
def lab(tmp_path):
    yield (lab := Lab(tmp_path))
    lab.dismantle()


@pytest.mark.parametrize("spoil", [Path.unlink, lambda log: log.write_bytes(b"")], ids=["deleted", "emptied"])
def test_on_one_machine_wipes_do_not_fire_again_once_their_log_is_lost(lab, spoil):
    def is_over():
        lab.ask(1)
        return not lab.status()["faults"]

    lab.up()
    for site in "ab":
        lab.do("fault", lab.out, "wipe", site, "--when", "mid_step", "--for-ms", 20)
        until(is_over, "it has fired, and is over")
        assert lab.known() == lab.told
    lab.down()
    spoil(lab.out / "faults" / "0.jsonl")
    for _ in range(2):
        lab.up()
        assert not lab.status()["faults"]
        lab.ask(1)
        assert lab.known() == lab.told
        lab.do("down", lab.out, status=1)
        lab.expect_no_processes()
