"""What an endpoint knows of broken links, and the paths that its mail takes round them.

Nothing is flooded. A node that cannot reach a neighbour tells the endpoints whose messages it is handed, and
tells them again when the link works. In case that word is lost, each of them sends a scout the same way from time to
time, which is answered either way. A block that nobody confirms lapses.
"""

from collections.abc import Callable
from typing import Final

from librt.strings import BytesWriter
from mypy_extensions import mypyc_attr

from swapchain.planning.backup_routes import disjoint_route
from swapchain.planning.routes import Avoid, Path, Router, touches
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.kit import Kit
from swapchain.protocol.mail import Blocked, Mail, encode_mail
from swapchain.protocol.messages import Post, post_along
from swapchain.protocol.ports import Alarm
from swapchain.protocol.row import Row


def report_blocked(kit: Kit, path: Path, over: bool = False) -> None:
    """Tell the endpoint at the head of a path that its last link, which is this relay's, is down, or is no longer."""
    if kit.network.is_endpoint[path[0]]:
        if not over:
            kit.watches[path[-1]].waiting[path[0]] = path
        back = path[-2::-1]
        kit.ports[back[1]].send(post_along(back, encode_mail(Blocked(path, over)), place=1))


@mypyc_attr(acyclic=True)
class Route:
    """A path from this end to a peer, encoded once for all the mail that takes it."""

    def __init__(self, path: Path, delay: int) -> None:
        self.path: Final = path
        self.delay: Final = delay
        self._last: Final = len(path) - 1
        self._encoded: Final = post_along(path, b"").body
        self.second: Route | None = None  # of the quickest route: one that shares no relay with it
        self.second_sought = False

    def post(self, mail: Mail, doubt: bool = False) -> Post:
        body = BytesWriter()
        body.write(self._encoded)
        mail.write(body)
        return Post(body.getvalue(), 0, self._last, doubt)


class Detours(Alarm):
    def __init__(self, kit: Kit, router: Router, send: Callable[[int, Post], None]) -> None:
        super().__init__()
        self.avoid: Avoid = frozenset()
        self._kit = kit
        self._router = router
        self._send = send
        self._blocks: dict[tuple[int, int], tuple[int, Path]] = {}  # when each lapses, and the way to it
        self._since: dict[tuple[int, int], int] = {}  # when each began
        self._quickest = IdentityMap[Route]()
        self._ways_back: dict[int, int] = {}
        self._twice: bool = kit.network.scenario.protocol.second_route == "always"
        self._interval = 2 * kit.network.beat

    def quickest(self, peer: int) -> Route:
        """If every path seems blocked, the usual one is still the best guess."""
        route = self._quickest.get(peer)
        if route is None:
            me, router = self._kit.me, self._router
            path = router.fastest(me, peer, self.avoid) or router.fastest(me, peer)
            route = self._quickest[peer] = Route(path, self._kit.network.crossing(path))
        return route

    def send(self, now: int, peer: int, mail: Mail) -> None:
        """Send mail that only a loss or a fault calls for, so each node on the way also checks its next link."""
        self._send(now, self.quickest(peer).post(mail, doubt=True))

    def way_back(self, peer: int) -> int:
        """The delay of the quickest message from a peer."""
        delay = self._ways_back.get(peer)
        if delay is None:
            delay = self._ways_back[peer] = self._router.round_trip(self._kit.me, peer, self.avoid)[1]
        return delay

    def confirm_routes(
        self, peer: int, row: Row, time_left: int, copied: bool
    ) -> tuple[Route | None, Route | None]:
        """The quickest route, and a second if the mail is `copied`: a disjoint one or else the chain's own.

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
        if row.crossing > time_left or (first is not None and first.path == row.onward):
            return first, None
        own = Route(row.onward, row.crossing)
        return (own, None) if first is None else (first, own)

    def _disjoint(self, quickest: Route) -> Route | None:
        if not quickest.second_sought:
            path = disjoint_route(self._router, quickest.path, self.avoid)
            quickest.second = Route(path, self._kit.network.crossing(path)) if path else None
            quickest.second_sought = True
        return quickest.second

    def doubt_way_back(self, now: int, peer: int) -> None:
        """The peer's confirm has not come. Our own mail may take another path, and never meet the damage."""
        way_back = self._router.fastest(peer, self._kit.me, self.avoid)
        if way_back:
            self._send(now, post_along(way_back[::-1], b"", doubt=True))

    def is_peer(self, node: int) -> bool:
        """No route passes through a site, so a link to one matters for no other peer."""
        return self._kit.network.is_endpoint[node] and node != self._kit.me

    def on_blocked(self, now: int, path: Path) -> bool:
        """Note that the last link of a path from here is down. Returns whether that is news."""
        link, network = (path[-2], path[-1]), self._kit.network
        news = link not in self._blocks
        round_trip = network.crossing(path) + network.crossing(path[::-1])
        self._blocks[link] = (now + 3 * self._interval + round_trip, path)
        if news:
            self._since[link] = now
            self._changed(link)
            self._kit.world.wake_by(self, now + self._interval)
        return news

    def on_unblocked(self, now: int, path: Path) -> bool:
        """Note that the last link of a path from here works. Returns whether that is news."""
        link = path[-2], path[-1]
        if link not in self._blocks:
            return False
        self._forget(link)
        for _, further in list(self._blocks.values()):  # word of these could not get past it
            if touches(further, frozenset([link])):
                self._send(now, post_along(further, b"", doubt=True))
        return True

    def may_be_pause(self, now: int, path: Path, deadline: int) -> bool:
        """Whether a path has only just broken, and a request with this deadline could sit out a short outage."""
        since = [time for link, time in self._since.items() if touches(path, frozenset([link]))]
        return bool(since) and now < min(since) + 2 * self._interval < deadline

    def ring(self, now: int) -> None:
        for link, (lapses, path) in list(self._blocks.items()):
            if now < lapses:
                self._send(now, post_along(path, b"", doubt=True))
            else:
                self._forget(link)
        if self._blocks:
            self._kit.world.wake(self, now + self._interval)

    def _forget(self, link: tuple[int, int]) -> None:
        del self._blocks[link], self._since[link]
        self._changed(link)

    def _changed(self, link: tuple[int, int]) -> None:
        self.avoid = frozenset(self._blocks)
        if self.is_peer(link[1]):
            self._quickest.pop(link[1])
            self._ways_back.pop(link[1], None)
        else:
            self._quickest = IdentityMap[Route]()
            self._ways_back.clear()
