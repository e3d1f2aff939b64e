"""A site that has moved has its ledgers and no index of them. All others wait for whatever it does in an event."""

import pytest
from rigs.gateway.lab import VERDICTS

from swapchain.gateway.listener import SiteListener
from swapchain.gateway.request_index import RequestIndex


@pytest.mark.parametrize("pairs", [400, 1200])
@pytest.mark.parametrize("site", ["aspen", "beech"])
def test_its_work_in_an_event_does_not_grow_with_its_history(make_lab, monkeypatch, site, pairs):
    lab = make_lab("hardware.endpoint_memories=64")
    before = lab.connect(site)
    peer, node = ({"aspen", "beech"} - {site}).pop(), lab.network.names.index(site)
    for key, count in ("short", 3), ("long", pairs + 50):
        before.call("submit", peer=peer, key=key, kind="measure", pairs=count, deadline_ms=86_400_000)
    lab.until(lambda: len(before.heard) > pairs, 100_000)
    indexed, in_events = [], []
    add_verdict, caught_up = RequestIndex.add_verdict, SiteListener.caught_up

    def counting(*arguments):
        indexed.clear()
        caught_up(*arguments)
        in_events.append(len(indexed))

    monkeypatch.setattr(RequestIndex, "add_verdict", lambda *its: indexed.append(its) or add_verdict(*its))
    monkeypatch.setattr(SiteListener, "caught_up", counting)
    lab._kill(node)
    for file in [*lab.path.glob(f"traces/{node}.history*"), lab.path / f"traces/{node}.told"]:
        file.unlink()
    lab.wait(1)
    lab._boot_all([node], lab.now)
    after = lab.connect(site)
    after.nth("ended", 2)
    assert in_events and max(in_events) < 300
    told = before.all(*VERDICTS)
    assert after.all(*VERDICTS)[: len(told)] == told
    assert len(after.all("delivered")) == pairs + 53
