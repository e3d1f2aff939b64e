"""How a node prices its memory time by its load, and how the ends that book it learn of that.

A node tells an end of a new surcharge when that end next books it, so an idle network sends nothing. Prices only
steer routes and tries: one that is lost or stale costs time at worst.
"""

from math import exp
from typing import Final

from mypy_extensions import i64

from swapchain.planning.knob import knob
from swapchain.planning.prices import Prices
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.kit import Kit
from swapchain.protocol.mail import Surcharge, encode_mail
from swapchain.protocol.messages import post_along
from swapchain.protocol.row import Row
from swapchain.protocol.ports import Alarm

# The parts of a surcharge. The first grows steeply with the share of the calendar that was used.
_FULL_RELAY: Final = knob("FULL_RELAY", 16.0)
_FULL_SITE: Final = knob("FULL_SITE", 4.0)
_STEEPNESS: Final = knob("STEEPNESS", 4.0)
_ALL_DECLINED: Final = knob("ALL_DECLINED", 20.0)
_BEAT_OF_BACKLOG: Final = knob("BEAT_OF_BACKLOG", 1.5)
_FEW: Final = int(knob("FEW", 20))  # bookings: a decline among fewer may be bad luck

_MEMORY: Final = knob("MEMORY", 8.0)  # beats over which a node averages its load
_NEWS: Final = knob("NEWS", 1.4)  # a price is announced again once it has moved by this factor
_CHEAP: Final = knob("CHEAP", 0.5)  # added to both sides of that comparison, so that a small surcharge is no news
_REPEAT: Final = int(knob("REPEAT", 64))  # beats after which a surcharge is announced again. An end forgets it after twice as many

_OFF: Final = knob("OFF", 0)
_POW: Final = knob("POW", 1)
_FIXED: Final = knob("FIXED", 0)
_LUCK: Final = knob("LUCK", 0)


PS: Final = [0, 0]
FIXED: Final[dict[int, float]] = {}
LOG: Final[list[tuple[int, int, float]]] = []


_PUSH: Final = knob("PUSH", 0)


class OwnPrice(Alarm):
    def __init__(self, kit: Kit) -> None:
        super().__init__()
        self._listeners: dict[int, tuple[Row, float, int]] = {}
        self._backlog = 0
        self._bookings: i64 = 0  # since the last review
        self._declines: i64 = 0
        self._told: IdentityMap[bool] | None = None  # the ends that know the surcharge; None if all do
        self.surcharge = 0.0  # as announced
        self._kit: Final = kit
        self._estimate = 0.0
        self._used = 0
        self._contended_until = 0  # memory time that nobody has had to wait for is free
        self._reviewed = self._announced = kit.boot

    def on_no_room(self) -> None:
        """A booking was declined for a full calendar. A restart or a dead link says nothing of the load."""
        self._declines += 1

    def on_booking(self, row: Row) -> None:
        self._bookings += 1
        told = self._told
        if told is not None and row.planner not in told:
            told[row.planner] = True
            self._tell(row)

    def ring(self, now: int) -> None:
        self.review(now, 0)
        if self.surcharge:
            self._kit.world.wake(self, now + 8 * self._kit.network.beat)

    def _tell(self, row: Row) -> None:
        if True:
            self._listeners[row.planner] = (row, self.surcharge, self._reviewed)
            PS[0] += 1
            PS[1] += row.place
            mail = encode_mail(Surcharge(round(1000 * self.surcharge)))
            row.behind.port.send(post_along(row.nodes[row.place :: -1], mail, place=1))

    def review(self, now: int, backlog: int) -> None:
        """`backlog` is how long requests wait in this node's own queue."""
        kit = self._kit
        network, elapsed = kit.network, now - self._reviewed
        if elapsed < network.beat or network.greedy or _OFF:
            return
        used = kit.calendar.used()
        share = min((used - self._used) / elapsed / network.memories[kit.me], 1.0)
        seen: float = (_FULL_SITE if network.is_endpoint[kit.me] else _FULL_RELAY) * share**_STEEPNESS
        seen += _ALL_DECLINED * max(int(self._declines) / (int(self._bookings) + _FEW) - _LUCK, 0.0) ** _POW
        seen += _BEAT_OF_BACKLOG * backlog / network.beat
        if self._declines or backlog or share > 0.7:
            self._contended_until = now + _REPEAT * network.beat
        self._estimate += (1 - exp(-elapsed / network.beat / _MEMORY)) * (
            (seen if now < self._contended_until else 0.0) - self._estimate
        )
        self._used, self._reviewed, self._bookings, self._declines = used, now, 0, 0
        LOG.append((now, kit.me, self._estimate))
        moved = not 1 / _NEWS < (self._estimate + _CHEAP) / (self.surcharge + _CHEAP) < _NEWS
        if moved or now > self._announced + _REPEAT * network.beat:
            self.surcharge = self._estimate if self._estimate + _CHEAP >= _CHEAP * _NEWS else 0.0
            self._told = IdentityMap[bool]() if moved or self.surcharge else None
            self._announced = now
            if _PUSH and not network.is_endpoint[kit.me]:
                for row, price, when in list(self._listeners.values()):
                    if when < now - 2 * _REPEAT * network.beat or not price:
                        del self._listeners[row.planner]
                    elif price + _CHEAP > _PUSH * (self.surcharge + _CHEAP) or not self.surcharge:
                        self._tell(row)
                        if self._told is not None:
                            self._told[row.planner] = True
        if _PUSH and self.surcharge and not network.is_endpoint[kit.me]:
            kit.world.wake(self, now + 8 * network.beat)


class HeardPrices(Prices):
    """What one end knows: the surcharges of the nodes that it has lately booked."""

    def __init__(self, kit: Kit) -> None:
        super().__init__(kit.network.is_endpoint)
        self.version: i64 = 0  # counts the changes
        self._heard: dict[int, int] = {}
        self._lasts = 2 * _REPEAT * kit.network.beat
        self.surcharges.update(FIXED)

    def hear(self, now: int, node: int, surcharge: float) -> None:
        if FIXED:
            self.version += 1
            return
        self._heard[node] = now
        if surcharge != self.surcharges.get(node, 0.0):
            self.surcharges[node] = surcharge
            self.version += 1

    def forget_old(self, now: int) -> None:
        for node in [node for node, heard in self._heard.items() if heard + self._lasts < now]:
            del self._heard[node]
            if self.surcharges.pop(node, 0.0):
                self.version += 1
