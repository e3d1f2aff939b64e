"""Outside clients that keep asking whatever happens to their cluster, and remember all that they were told."""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from threading import Event, Thread

from rigs.cluster.rig import until
from rigs.cluster.takeovers import attach

from swapchain.client import Delivered, Refusal
from swapchain.formats.folder import RunFolder


class SteadyClients:
    """One at each site, which asks for pairs with the next. `told` has each accepted request, and then its pairs."""

    def __init__(self, folder, name="steady"):
        sites = [node.name for node in RunFolder(folder).scenario().nodes if node.endpoint]
        self.told, self._served = {}, dict.fromkeys(sites, 0)
        self._over, self._failures = Event(), []
        self._threads = [
            Thread(target=self._keep_asking, args=(folder, *ends, name), daemon=True)
            for ends in zip(sites, sites[1:] + sites[:1], strict=True)
        ]
        for thread in self._threads:
            thread.start()

    def _keep_asking(self, folder, near, far, name):
        try:
            with attach(folder, near) as site:
                for key in (f"{name}-{number}" for number in count()):
                    if self._over.wait(1):
                        return
                    self._ask(site, near, far, key)
        except Exception as error:
            self._failures.append(error)

    def _ask(self, site, near, far, key):
        try:
            request = site.submit(far, key, kind="measure", pairs=2, deadline_ms=1e6)
        except Refusal as refusal:
            assert refusal.retry_ms is not None, refusal
            return time.sleep(0.1)
        self.told[near, far, key] = (request.request,)
        for event in site.follow(request):
            self.told[near, far, key] += (
                ((event.position, event.pair),) if isinstance(event, Delivered) else ()
            )
        assert event.outcome == "delivered", event
        self._served[near] += 1

    def go_on(self):
        """Once each has been served again, returns what they have been told."""
        before = self._served.copy()
        until(lambda: self._failures or all(self._served[s] > n for s, n in before.items()), "all are served")
        assert not self._failures
        return self.told.copy()

    def stop(self):
        self.go_on()
        self._over.set()
        until(lambda: not any(thread.is_alive() for thread in self._threads), "their requests have ended")
        assert not self._failures
        return self.told


def assert_known(folder, told):
    """At both ends."""

    def check(name):
        with attach(folder, name) as site:
            for (near, far, key), (request, *pairs) in told.items():
                if name in (near, far):
                    found = site.ask(far if name == near else near, key, name == far)
                    now = [(e.position, e.pair) for e in site.follow(found) if isinstance(e, Delivered)]
                    assert (found.request, now[: len(pairs)], len(now)) == (request, pairs, 2)

    with ThreadPoolExecutor(8) as pool:
        assert list(pool.map(check, {name for near, far, _ in told for name in (near, far)}))
