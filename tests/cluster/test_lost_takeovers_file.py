"""A machine that forgets the takeovers does not take its present files for those of the nodes that it once lost."""

import shutil

import pytest
from cluster.test_evidence import lose_and_return
from cluster.test_machines import deliver_five
from cluster.test_takeover import UP, all_run, assert_audited, bring_up


@pytest.mark.parametrize(("keeps_old_files", "keeps_copy"), [(True, False), (False, False), (False, True)])
def test_an_heir_that_was_once_lost_itself_can_do_without_the_file(rig, keeps_old_files, keeps_copy):
    fleet, _, a, b, lost, other = bring_up(rig, 3)
    heir = lose_and_return(fleet, lost, other)[a]["machine"]
    assert any(node["machine"] == lost for node in lose_and_return(fleet, heir, lost).values())
    deliver_five(fleet.folder(lost), a, b, "first")
    assert_audited(fleet, lost)
    rig.expect_no_processes()
    (fleet.folder(lost) / "takeovers.json").unlink()
    if not keeps_copy:
        (fleet.folder(lost) / "disks" / "placed").unlink()
    if not keeps_old_files:
        shutil.rmtree(fleet.folder(lost) / "taken-over")
    for rank in range(3):
        fleet.start(rank, *UP)
    all_run(fleet, 3 - lost - heir)
    rig.do("down", fleet.folder(lost), status=int(not (keeps_old_files or keeps_copy)))
    summary = rig.summary(fleet.folder(lost))
    assert not any(summary["violations"].values()), summary["findings"]
