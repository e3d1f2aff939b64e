"""What the council keeps for teams, and where each host listens. No process is started."""

import pytest
from msgspec.structs import replace

from swapchain.cluster.access import Access, Grant
from swapchain.cluster.config import HostConfig, Machine, RunOptions
from swapchain.cluster.decisions.access import with_access
from swapchain.cluster.listening import check_for_all, own_address
from swapchain.cluster.map import Map, ServingReport
from swapchain.errors import BadInput
from swapchain.scenario.load import load_scenario

MACHINES = Machine("alder", 1), Machine("birch", 1), Machine("birch", 2), Machine("127.0.0.9", 1)


def test_a_late_report_undoes_neither_a_revocation_nor_the_key():
    grant = Grant("red", 1, 1)
    added, revoked = Access(b"first", {"x": grant}), Access(b"second", {"x": replace(grant, revoked=True)})
    map = Map()
    for change in (added, revoked, added):
        map = with_access(map, {0: ServingReport(1, access=(change,))})
    assert map.access == replace(revoked, key=b"first")


def test_an_address_stays_while_its_machine_is_away_and_goes_with_a_drain():
    map = Map(listening={0: "a:1", 1: "b:1", 2: "c:1", 3: "d:1"}, drained=(3,))
    assert with_access(map, {0: ServingReport(1, listening="a:2"), 1: ServingReport(1)}).listening == {
        0: "a:2",
        2: "c:1",
    }


@pytest.mark.parametrize(
    ("given", "rank", "launched", "expected"),
    [
        ("0.0.0.0", 1, True, ("0.0.0.0", "birch", 7500)),
        ("0.0.0.0", 3, True, ("127.0.0.9", "127.0.0.9", 7500)),
        ("alder", 1, True, ("birch", "birch", 7500)),
        ("alder", 2, True, ("birch", "birch", 7501)),
        ("birch", 2, False, ("birch", "birch", 7500)),
        ("127.0.0.1", 1, False, ("127.0.0.1", "127.0.0.1", 7500)),
    ],
)
def test_where_a_host_listens(given, rank, launched, expected):
    config = HostConfig("", load_scenario(None), RunOptions(), b"", MACHINES, rank, launched=launched)
    assert own_address(replace(config, listen=(given, 7500))) == expected


def test_a_launcher_takes_no_address_that_only_one_machine_can_have():
    with pytest.raises(BadInput, match="every machine listens"):
        check_for_all(("clover", 7500), MACHINES)
