"""A restore does not depend on the mirror server of a machine whose copy it does not need."""

from unittest.mock import MagicMock, Mock

import pytest
from cluster.rig import FOREVER
from cluster.test_lost_copies import holder_of
from cluster.test_machines import Fleet, lose, pairs_of, precious_ledger

from swapchain.cluster.control.api import Records
from swapchain.cluster.control.reservations import Reservation
from swapchain.cluster.host import restoring

BROKEN = """
import os, time
from swapchain.cluster.mirror.server import MirrorServer

def check_file(self, usual=MirrorServer._check_file):
    if os.path.exists("broken-" + os.environ["SLURM_PROCID"]):
        {}
    usual(self)

MirrorServer._check_file = check_file
"""


@pytest.mark.parametrize("how", ["time.sleep(1e6)", "raise OSError(5, 'I/O error')"], ids=["hangs", "fails"])
def test_a_replaced_machine_gets_its_ledgers_though_another_mirror_server_is_broken(rig, how):
    rig.run_first(BROKEN.format(how))
    a, b, rank, _, told = precious_ledger(fleet := Fleet(rig))
    (rig.path / f"broken-{3 - rank - holder_of(fleet, rank)}").touch()
    lose(fleet, rank, "empty", None)
    fleet.start(rank, "--up", "--wait", "240", *FOREVER)
    assert pairs_once_back(fleet, rank, b, a) == told


def pairs_once_back(fleet, rank, site, peer):
    fleet.rig.wait_for(
        lambda s: s["nodes"].get(site, {}).get("state") == "up", "it is up", fleet.folder(rank)
    )
    return pairs_of(fleet, rank, site, peer)


@pytest.mark.parametrize(
    ("reserved", "doubts", "asked"),
    [
        ({}, ([], []), [{0, 1}]),
        ({"uncertain": True}, ([], []), [{0, 1, 2}]),
        ({"takeovers": 0}, ([], []), [{0, 1, 2}]),
        ({}, ([0], [0]), [{0, 1, 2}]),
        ({}, ([], [0]), [{0, 1}, {0, 1, 2}]),
    ],
    ids=["whole", "uncertain", "from before the takeover", "in doubt", "found damaged"],
)
def test_every_machine_is_asked_unless_the_holder_has_all(monkeypatch, reserved, doubts, asked):
    def records(in_doubt):
        return Records(True, [], Mock(), [], in_doubt)

    context = MagicMock(config=Mock(rank=0), takeovers=Mock(past=[Mock()]))
    context.mirror_servers.return_value = dict.fromkeys(range(3))
    stored = Mock(by_rank=[Reservation(**{"mirror": 1, "takeovers": 1} | reserved)])
    restorer, mirrors = restoring.Restorer(context, Mock(), stored, Mock()), Mock()
    mirrors.return_value.restore.return_value = set()
    monkeypatch.setattr(restoring, "Mirrors", mirrors)
    monkeypatch.setattr(restoring, "records_of", lambda *_: records([0]))
    restorer.ask_for_records = lambda: {1: records(doubts[1]), 2: records([])}
    restorer.restore({7: 0}, {1: records(doubts[0]), 2: records([])})
    assert [set(call.args[2]) for call in mirrors.call_args_list] == asked
