"""What a site has been told of links that are slower than the map says, and the planner that allows for them.

Each table names the delays for which it was made, so all nodes of a route work with the same ones. They decide only
how well a plan works. A pair's terms still follow from clock readings and the memories' lifetimes.
"""

from collections.abc import Callable
from typing import Final

from mypy_extensions import i64

from swapchain.planning.network import ExtraDelays, Path
from swapchain.planning.planner import Planner
from swapchain.planning.schedule import Window
from swapchain.protocol.context import NodeContext
from swapchain.protocol.interfaces import NEVER, Timer
from swapchain.protocol.messages import Routed, route_along

_SLIGHT: Final = 4  # a link that gets quicker by less than its delay over this may only be wavering
_BLURRED: Final = 8  # an estimate moves by the jitter over this though the link stays the same
_LASTING: Final = 8  # base timeouts, after which such a change is believed
_AGE_DIVISOR: Final = 16  # a slowed link is probed after its time as such, divided by this


class _SlowedLink:
    """One direction."""

    def __init__(self, now: int, path: Path) -> None:
        self.path = path  # from this site, and over the link in either direction
        self.since: Final = now
        self.planned = 0  # the extra delay for which this site plans
        self.reported = 0
        self.adopt_at = NEVER
        self.probe_at = NEVER


class KnownDelays(Timer):
    def __init__(
        self, context: NodeContext, planner: Planner, send: Callable[[int, Routed], None],
        on_changed: Callable[[int], None],
    ) -> None:  # fmt: skip
        super().__init__()
        self.nominal: Final = planner
        self.planner = planner
        self.for_messages = planner  # one that looks no further into the schedule than a message takes
        self.for_offers = planner  # the same, but with no fault
        self._context: Final = context
        self._send: Final = send
        self._on_changed: Final = on_changed
        self._links: Final[dict[tuple[int, int], _SlowedLink]] = {}
        self._next_change = 0  # planning again is dear, so reports are gathered

    def on_report(self, now: int, path: Path, out: int, back: int) -> None:
        """The last link of a path from here is so much slower in each direction."""
        self._note(now, path, (path[-2], path[-1]), out)
        self._note(now, path, (path[-1], path[-2]), back)

    def on_timer(self, now: i64) -> None:
        changed = any([now >= link.adopt_at for link in self._links.values()])
        for ends, link in list(self._links.items()):
            if now >= link.adopt_at or (changed and link.reported > link.planned and link.adopt_at != NEVER):
                link.planned, link.adopt_at = link.reported, NEVER
            if not link.planned and not link.reported:
                del self._links[ends]
                continue
            if now >= link.probe_at:  # a link that no plan uses would never be seen to be quick again
                self._plan_probe(now, link)
                self._send(now, route_along(link.path, b"", suspect=True))
            self._context.runtime.set_timer_by(self, min(link.adopt_at, link.probe_at))
        if changed:
            self._next_change = now + self._context.network.base_timeout // 2
            delays = [(a, b, link.planned) for (a, b), link in self._links.items() if link.planned]
            self._adopt(tuple(sorted(delays)), self.planner.network.window, self.for_messages.network.window)
            self._on_changed(now)

    def follow(self, window: Window, of_messages: Window) -> None:
        """Go on to these stages of the schedule."""
        self.for_offers = self.nominal.slowed((), of_messages)
        self._adopt(self.planner.network.extra_delays, window, of_messages)

    def _adopt(self, delays: ExtraDelays, window: Window, of_messages: Window) -> None:
        self.planner = self.nominal.slowed(delays, window)
        self.for_messages = self.nominal.slowed(delays, of_messages)

    def _note(self, now: int, path: Path, ends: tuple[int, int], extra: int) -> None:
        network, link = self._context.network, self._links.get(ends)
        if link is None:
            if not extra:
                return
            link = self._links[ends] = _SlowedLink(now, path)
        link.path = path
        self._plan_probe(now, link)
        if extra != link.reported:
            link.reported, link.adopt_at = extra, max(now + network.late_after, self._next_change)
            if extra == link.planned or (extra and abs(extra - link.planned) <= network.jitter // _BLURRED):
                link.adopt_at = NEVER
            elif 0 < link.planned - extra <= (network.spans[ends[0]][ends[1]].out + extra) // _SLIGHT:
                link.adopt_at = now + _LASTING * network.base_timeout
        self._context.runtime.set_timer_by(self, min(link.adopt_at, link.probe_at))

    def _plan_probe(self, now: int, link: _SlowedLink) -> None:
        link.probe_at = now + max((now - link.since) // _AGE_DIVISOR, 2 * self._context.network.base_timeout)
