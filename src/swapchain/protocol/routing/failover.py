"""What an endpoint knows of broken links, and the paths that its peer messages take round them.

Nothing is flooded. A node that cannot reach a neighbour tells the endpoints whose messages it is handed, and
tells them again when the link works. In case that message is lost, each of them sends a probe the same way from time to
time, which is answered either way. A link that nobody confirms to be down is taken to work again.
"""

from collections.abc import Callable
from typing import Final, final

from librt.strings import BytesWriter
from mypy_extensions import i64, mypyc_attr

from swapchain.planning.routes.backup_routes import disjoint_route
from swapchain.planning.routes.router import Avoid, Path, Router, touches
from swapchain.planning.schedule import Window
from swapchain.protocol.backoff import backed_off
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.interfaces import NEVER, Timer
from swapchain.protocol.messages import Routed, route_along
from swapchain.protocol.peer_messages import LinkDown, PeerMessage, encode_peer_message
from swapchain.protocol.route_place import RoutePlace


def report_link_down(context: NodeContext, path: Path, recovered: bool = False) -> None:
    """Tell the endpoint at the head of a path that its last link, which is this relay's, is down, or is no longer."""
    if context.network.is_endpoint[path[0]]:
        monitor, back = context.monitors[path[-1]], path[-2::-1]
        if not recovered:
            monitor.waiting[path[0]] = path
        report = LinkDown(path, recovered, monitor.slowed())
        context.ports[back[1]].send(route_along(back, encode_peer_message(report), place=1))


@final
@mypyc_attr(acyclic=True)
class PeerPath:
    """A path from this end to a peer, encoded once for all the messages that take it."""

    def __init__(self, path: Path, delay: i64) -> None:
        self.delay: Final = delay
        self._last: Final[i64] = len(path) - 1
        self._encoded: Final = route_along(path, b"").body
        self.second: PeerPath | None = None  # of the quickest route: one that shares no relay with it
        self.second_sought = False
        self._own: PeerPath | None = None  # of the quickest route too: the latest that `beside` gave
        self.path: Final = path

    def is_along(self, path: Path) -> bool:
        return self._last == len(path) - 1 and self.path == path

    def beside(self, place: RoutePlace) -> "PeerPath":
        """The path along a pair's own route to the same peer."""
        own = self._own
        if own is None or own.path is not place.onward or own.delay != place.crossing:
            own = self._own = PeerPath(place.onward, place.crossing)
        return own

    def routed(self, message: PeerMessage, suspect: bool = False) -> Routed:
        body = BytesWriter()
        body.write(self._encoded)
        message.write(body)
        return Routed(body.getvalue(), 0, self._last, suspect)


@final
class Failover(Timer):
    def __init__(self, context: NodeContext, router: Router, send: Callable[[int, Routed], None]) -> None:
        super().__init__()
        self.avoid: Avoid = frozenset()
        self._quickest = IdentityMap[PeerPath]()
        self._twice: Final[bool] = context.network.scenario.protocol.second_route == "always"
        self._context: Final = context
        self._router = router
        self._network = context.network  # with the delays that the schedule has at present
        self._send = send
        self._down_links: dict[tuple[int, int], tuple[int, Path]] = {}  # until when, and the path to it
        self._since: dict[tuple[int, int], int] = {}  # when each went down
        self._ways_back: dict[int, int] = {}
        self._interval = 2 * context.network.base_timeout

    def quickest(self, peer: i64) -> PeerPath:
        """If every path seems broken, the usual one is still the best guess."""
        route = self._quickest.get(peer)
        return self._find_quickest(peer) if route is None else route

    def _find_quickest(self, peer: i64) -> PeerPath:
        me, router = self._context.me, self._router
        path = router.fastest(me, peer, self.avoid) or router.fastest(me, peer)
        route = self._quickest[peer] = PeerPath(path, self._network.crossing(path))
        return route

    def send(self, now: i64, peer: i64, message: PeerMessage) -> None:
        """Send a message that only a loss or a fault calls for, so each node on the way also checks its next link."""
        self._send(now, self.quickest(peer).routed(message, suspect=True))

    def way_back(self, peer: i64) -> i64:
        """The delay of the quickest message from a peer."""
        delay = self._ways_back.get(peer)
        if delay is None:
            delay = self._ways_back[peer] = self._router.round_trip(self._context.me, peer, self.avoid)[1]
        return delay

    def confirm_routes(
        self, peer: i64, place: RoutePlace, time_left: i64, copied: bool
    ) -> tuple[PeerPath | None, PeerPath | None]:
        """The quickest route, and a second if the message is `copied`: a disjoint one or else the chain's own.

        That has just worked. Only routes that are quick enough count, so there may be just the first, or neither.
        """
        quickest = self.quickest(peer)
        first = quickest if quickest.delay <= time_left else None
        if not self._twice or (first is not None and not copied):
            return first, None
        second = self._disjoint(quickest)
        if second is not None and second.delay <= time_left:
            if first is not None:
                return first, second
            first = second
        if place.crossing > time_left:
            return first, None
        if first is None:
            return quickest.beside(place), None
        if first.is_along(place.onward):
            return first, None
        return first, quickest.beside(place)

    def _disjoint(self, quickest: PeerPath) -> PeerPath | None:
        if not quickest.second_sought:
            path = disjoint_route(self._router, quickest.path, self.avoid)
            quickest.second = PeerPath(path, self._network.crossing(path)) if path else None
            quickest.second_sought = True
        return quickest.second

    def suspect_way_back(self, now: i64, peer: i64) -> None:
        """The peer's confirm has not come. Our own messages may take another path, and never meet the damage."""
        way_back = self._router.fastest(peer, self._context.me, self.avoid)
        if way_back:
            self._send(now, route_along(way_back[::-1], b"", suspect=True))

    def is_peer(self, node: i64) -> bool:
        """A site through which no route passes, so that a link to it matters for no other peer."""
        return self._context.network.no_transit[node] and node != self._context.me

    def on_link_down(self, now: i64, path: Path) -> bool:
        """Note that the last link of a path from here is down. Returns whether that is new."""
        link, network = (path[-2], path[-1]), self._network
        is_new = link not in self._down_links
        round_trip = network.crossing(path) + network.crossing(path[::-1])
        self._down_links[link] = (now + 3 * self._pause(now, self._since.get(link, now)) + round_trip, path)
        if is_new:
            self._since[link] = now
            self._changed(link)
            self._context.runtime.set_timer_by(self, now + self._interval)
        return is_new

    def on_link_up(self, now: i64, path: Path) -> bool:
        """Note that the last link of a path from here works. Returns whether that is new."""
        link = path[-2], path[-1]
        if link not in self._down_links:
            return False
        self._forget(link)
        for _, further in list(self._down_links.values()):  # reports of these could not get past it
            if touches(further, frozenset([link])):
                self._send(now, route_along(further, b"", suspect=True))
        return True

    def on_delays_changed(self, router: Router, window: Window) -> None:
        """A new `avoid`, though equal to the last, makes whatever has kept routes look at them again."""
        self._router, self.avoid = router, frozenset(self._down_links)
        self._network = self._context.network.during(window)
        self._quickest = IdentityMap[PeerPath]()
        self._ways_back.clear()

    def may_be_pause(self, now: i64, path: Path, deadline: i64) -> bool:
        """Whether a path has only just broken, and a request with this deadline could sit out a short outage."""
        return now < self.broken_since(path) + 2 * self._interval < deadline

    def broken_since(self, path: Path) -> i64:
        """NEVER if it is not known to be broken."""
        since = [time for link, time in self._since.items() if touches(path, frozenset([link]))]
        return min(since, default=NEVER)

    def on_timer(self, now: i64) -> None:
        for link, (lapses, path) in list(self._down_links.items()):
            if now < lapses:
                self._send(now, route_along(path, b"", suspect=True))
            else:
                self._forget(link)
        if self._down_links:
            self._context.runtime.set_timer(self, now + self._pause(now, max(self._since.values())))

    def _pause(self, now: i64, since: i64) -> i64:
        """Between two probes of a link that went down then."""
        return backed_off(self._interval, now - since)

    def _forget(self, link: tuple[int, int]) -> None:
        del self._down_links[link], self._since[link]
        self._changed(link)

    def _changed(self, link: tuple[int, int]) -> None:
        self.avoid = frozenset(self._down_links)
        if self.is_peer(link[1]):
            self._quickest.pop(link[1])
            self._ways_back.pop(link[1], None)
        else:
            self._quickest = IdentityMap[PeerPath]()
            self._ways_back.clear()
