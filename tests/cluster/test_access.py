"""What the council keeps for teams, and where each host listens. No process is started."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from swapchain.cluster.access import Access, Grant
from swapchain.cluster.clock.right_to_serve import uptime
from swapchain.cluster.config import HostConfig, Machine, RunOptions
from swapchain.cluster.decisions.access import with_access
from swapchain.cluster.listening import check_for_all, own_address
from swapchain.cluster.map import Map, ServingReport
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.services.access_service import AccessService
from swapchain.errors import BadInput, RunFailed
from swapchain.scenario.load import load_scenario
from swapchain.teams import tokens

MACHINES = Machine("alder", 1), Machine("birch", 1), Machine("birch", 2), Machine("127.0.0.9", 1)


def test_a_late_report_undoes_neither_a_revocation_nor_the_key():
    grant = Grant("red", 1, 1)
    added, revoked = Access(b"first", {"x": grant}), Access(b"second", {"x": replace(grant, revoked=True)})
    map = Map()
    for change in (added, revoked, added):
        map = with_access(map, {0: ServingReport(1, access=(change,))})
    assert map.access == replace(revoked, key=b"first")


@pytest.mark.parametrize("rights", [(True, False), (False, False)])
def test_a_revocation_needs_one_host_with_a_right_to_serve_and_every_host_to_have_it(monkeypatch, rights):
    access = Access(b"key", {"x": Grant("red", 1, 1, revoked=True)})
    feeds = [MapFeed() for _ in rights]
    for feed, has_right in zip(feeds, rights, strict=True):
        map = Map(council="council", machines=2, lives={0: 1, 1: 1}, access=access)
        feed.publish(map, uptime() + 10**12 if has_right else 0)

    def ask(rank, request, kind):
        answers = []
        AccessService(None, None, feeds[rank], None).answer(SimpleNamespace(send=answers.append), request)
        return answers[0]

    info = SimpleNamespace(options=RunOptions(stay_up=True))
    control = SimpleNamespace(info=info, ask=ask, answering=lambda: [0, 1], fetch_statuses=lambda: [0, 1])
    monkeypatch.setattr(tokens, "ControlClient", lambda path: control)
    with nullcontext() if any(rights) else pytest.raises(RunFailed, match="cut off"):
        assert tokens.Tokens(None, 0).revoke("red", None) == ["x"]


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
