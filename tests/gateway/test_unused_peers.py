"""`accept` goes on without a peer that a site calls unused, so it must not call one so whose request it has stored."""

import pytest

from swapchain.formats.folder import RunFolder
from swapchain.storage.whole_ledgers import WholeLedgers


@pytest.mark.parametrize("site, peer", [("aspen", "fern"), ("fern", "aspen")])
@pytest.mark.parametrize("submit_ms", [188, 192, 196])
def test_a_request_that_is_accepted_while_two_sites_reconcile_counts(make_lab, site, peer, submit_ms):
    lab = make_lab(
        f'fault=[{{at_ms = 5, do = "kill", nodes = ["{site}"], for_ms = 5}},'
        f' {{at_ms = 150, do = "wipe", nodes = ["{site}"], for_ms = 20}}]'
    )
    lab.wait(171)
    receiver, sender, sent = lab.connect(site), lab.connect(peer), False
    while (pong := receiver.call("ping")).get("waiting"):
        assert not (sender.all("accepted") and peer in pong.get("unused", []))
        if lab.now_ms >= submit_ms and not sent:
            sent = sender.send("submit", peer=site, key="k", kind="measure")
        lab.wait(0.5)
    assert sender.nth("accepted")["key"] == "k"


@pytest.mark.parametrize("site, peer", [("aspen", "fern"), ("fern", "aspen")])
def test_so_does_one_that_the_site_made_itself(make_lab, site, peer):
    lab = make_lab(
        f'fault=[{{at_ms = 400, do = "kill", nodes = ["{peer}", "beech"], for_ms = 5000}},'
        f' {{at_ms = 400, do = "kill", nodes = ["{site}"], for_ms = 20}}]'
    )
    assert lab.connect(site).call("submit", peer=peer, key="k", kind="measure")["type"] == "status"
    lab.wait(900 - lab.now_ms)
    pong = lab.connect(site).call("ping")
    assert peer in pong["waiting"]
    assert pong["unused"] == ["beech"]


@pytest.mark.parametrize("asks_ms", [None, 20, 105, 110, 115, 120, 125, 130, 135, 140, 200])
def test_a_wiped_site_goes_on_without_a_dead_peer_unless_that_has_asked(make_lab, asks_ms):
    """From 100 ms on, the two reconcile. The site is wiped as soon as the peer's client has been answered."""
    restart = '{at_ms=95, do="kill", nodes=["aspen"], for_ms=5}'

    def asked(*faults):
        lab = make_lab(f"fault=[{', '.join([restart, *faults])}]")
        lab.wait(asks_ms or 300)
        if asks_ms:
            assert lab.connect("fern").call("submit", peer="aspen", key="k", kind="measure")["key"] == "k"
        return lab

    at = f"at_ms={asked().now_ms + 0.001}"
    lab = asked(f'{{{at}, do="kill", nodes=["fern"]}}', f'{{{at}, do="wipe", nodes=["aspen"], for_ms=5}}')
    lab.wait(1)
    WholeLedgers(RunFolder(lab.path), 0).doubt()  # as a host does at a wipe
    lab.wait(300)
    assert lab.connect("aspen").call("ping").get("unused", []) == ([] if asks_ms else ["fern"])
