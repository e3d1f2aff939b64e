"""A small cluster that is up, and a client that remembers all that it was told."""

import shutil

from rigs.client.quiet_runs import attach
from rigs.cluster.rig import HANG_TIMEOUT, Rig, until

from swapchain.client import Delivered, Ended, Refusal, connect

SITES = {"a": 0, "b": 1}


class Lab(Rig):
    """Sites `a` and `b`, with a relay between them. `told` has each key's request and positions."""

    def __init__(self, path, load=""):
        super().__init__(path)
        (path / "nodes.csv").write_text("name,role\na,endpoint\nb,endpoint\nr,relay\n")
        (path / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms\na,r,1,1\nr,b,1,1\n")
        (path / "scenario.toml").write_text(
            f'duration_ms = 1e8\n[network]\nnodes = "nodes.csv"\nlinks = "links.csv"\n{load}'
        )
        self.told = {}
        self._keys = 0

    def up(self):
        scenario = [] if self.out.exists() else ["scenario.toml"]
        return self.do("up", *scenario, "--out", self.out, "--speed", 2)

    def down(self):
        """No promise may be broken. Returns what is unchecked."""
        self.do("down", self.out, status=None)
        self.expect_no_processes()
        return self.unchecked()

    def unchecked(self):
        summary = self.summary()
        assert not any(summary["violations"].values()), summary["findings"]
        assert not summary["node_errors"], summary["node_errors"]
        return summary["unchecked"]

    def site(self, name):
        return connect(self.out, name, timeout_s=HANG_TIMEOUT, reconnect_s=HANG_TIMEOUT)

    def ask(self, count=3, pairs=2):
        """So many new requests at `b`, each to its end."""
        with self.site("b") as site:
            for _ in range(count):
                self._keys += 1
                key = f"key-{self._keys}"
                request = until(lambda key=key: _try_to_submit(site, key, pairs), "a request is accepted")
                self.told[key] = request.request, _positions(site, request)

    def known(self):
        """As `told`, for the keys that the sites know now. The two must agree."""
        views = []
        for name, peer in (("a", "b"), ("b", "a")):
            with self.site(name) as site:
                found = {key: _find(site, peer, key, name == "a") for key in self.told}
                views.append({key: (s.request, _positions(site, s)) for key, s in found.items() if s})
        assert views[0] == views[1]
        return views[0]

    def assert_keeps_all(self):
        """All that was told so far, and new requests too, through an orderly stop."""
        self.ask()
        assert self.known() == self.told
        self.down()
        self.up()
        assert self.known() == self.told
        positions = [position for _, its in self.told.values() for position in its]
        assert positions == sorted(set(positions))
        return self.down()

    def files(self, site, folder=None):
        return sorted((folder or self.out).glob(f"disks/{SITES[site]}.db*"))

    def delete(self, site):
        for file in self.files(site):
            file.unlink(missing_ok=True)

    def put_back(self, site, backup):
        self.delete(site)
        for file in self.files(site, backup):
            shutil.copyfile(file, self.out / "disks" / file.name)

    def log(self):
        return (self.out / "host.log").read_text()

    def losses(self, site):
        return self.log().count(f"{site} restores its ledgers")


def _try_to_submit(site, key, pairs):
    try:
        return site.submit("a", key, kind="measure", pairs=pairs, deadline_ms=1e6)
    except Refusal as refusal:
        assert refusal.retry_ms is not None, refusal


def _find(site, peer, key, incoming):
    try:
        return site.ask(peer, key, incoming)
    except Refusal as refusal:
        assert refusal.reason == "unknown_request"


def _positions(site, request):
    events = list(site.follow(request))
    assert isinstance(events[-1], Ended) and events[-1].outcome == "delivered"
    return [event.position for event in events if isinstance(event, Delivered)]


def knows(folder, site, peer, key):
    with attach(folder, site) as client:
        try:
            return bool(client.ask(peer, key))
        except Refusal as refusal:
            assert refusal.reason == "unknown_request"
