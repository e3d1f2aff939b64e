"""How a node prices its memory time by its load, and how the ends that book it learn of that.

A node tells an end of a new surcharge when that end next books it, so an idle network sends nothing. Prices only
steer routes and tries: one that is lost or stale costs time at worst.
"""

from collections.abc import Iterable
from math import exp
from typing import Final, final

from librt.vecs import vec
from mypy_extensions import i64

from swapchain.planning.prices import Prices
from swapchain.planning.routes.custom_route import CustomRoute
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.messages import route_along
from swapchain.protocol.peer_messages import Surcharge, encode_peer_message
from swapchain.protocol.route_place import RoutePlace
from swapchain.protocol.routing.route_rule import RouteRule

# The terms of a surcharge. The first grows steeply with the share of the calendar that was used.
_FULL_RELAY: Final = 16.0
_FULL_SITE: Final = 4.0
_STEEPNESS: Final = 4.0
_ALL_DECLINED: Final = 150.0
_DECLINE_STEEPNESS: Final = 3.0  # a node with room declines a few too, when bookings happen to bunch
_BACKLOG_WEIGHT: Final = 1.5
_FULL: Final = 0.7  # a node that is so busy may keep an end waiting, even though it declines nothing
_FEW: Final = 20  # bookings: a decline among fewer may be bad luck

_MEMORY: Final = 8.0  # base timeouts over which a node averages its load
_ANNOUNCE_FACTOR: Final = 1.4  # a price is announced again once it has moved by this factor
_CHEAP: Final = 0.5  # added to both sides of that comparison, so that a small surcharge is not announced
_REPEAT: Final = 64  # base timeouts until a surcharge is announced again. An end forgets it after twice that
_SKETCH_BITS: Final = 61
_LOGGED: Final = 16  # of the latest changes that an end has heard


class OwnPrice:
    def __init__(self, context: NodeContext) -> None:
        self._bookings: i64 = 0  # since the last review
        self._declines: i64 = 0
        self._told: IdentityMap[bool] | None = None  # the ends that know the surcharge; None if all do
        self.surcharge = 0.0  # as announced
        self._context: Final = context
        self._estimate = 0.0
        self._used = 0
        self._contended_until = 0  # memory time that nobody has had to wait for is free
        self._reviewed = self._announced = context.boot

    def on_no_room(self) -> None:
        """A booking was declined for a full calendar. A restart or a broken link says nothing of the load."""
        self._declines += 1

    def on_booking(self, place: RoutePlace) -> None:
        self._bookings += 1
        told = self._told
        if told is not None and place.planner not in told:
            told[place.planner] = True
            payload = encode_peer_message(Surcharge(round(1000 * self.surcharge)))
            self._context.ports[place.previous].send(
                route_along(place.nodes[place.place :: -1], payload, place=1)
            )

    def review(self, now: int, backlog: int) -> None:
        """`backlog` is how long requests wait in this node's own queue."""
        context = self._context
        network, elapsed = context.network, now - self._reviewed
        if elapsed < network.base_timeout or network.greedy:
            return
        used = context.calendar.used()
        share = min((used - self._used) / elapsed / network.memories[context.me], 1.0)
        seen: float = (_FULL_SITE if network.is_endpoint[context.me] else _FULL_RELAY) * share**_STEEPNESS
        seen += _ALL_DECLINED * (int(self._declines) / (int(self._bookings) + _FEW)) ** _DECLINE_STEEPNESS
        seen += _BACKLOG_WEIGHT * backlog / network.base_timeout
        if self._declines or backlog or share > _FULL:
            self._contended_until = now + _REPEAT * network.base_timeout
        self._estimate += (1 - exp(-elapsed / network.base_timeout / _MEMORY)) * (
            (seen if now < self._contended_until else 0.0) - self._estimate
        )
        self._used, self._reviewed, self._bookings, self._declines = used, now, 0, 0
        moved = (
            not 1 / _ANNOUNCE_FACTOR
            < (self._estimate + _CHEAP) / (self.surcharge + _CHEAP)
            < _ANNOUNCE_FACTOR
        )
        if moved or now > self._announced + _REPEAT * network.base_timeout:
            self.surcharge = self._estimate if self._estimate + _CHEAP >= _CHEAP * _ANNOUNCE_FACTOR else 0.0
            self._told = IdentityMap[bool]() if moved or self.surcharge else None
            self._announced = now


def sketch_of(nodes: Iterable[int]) -> i64:
    """A word with a bit for each node. Two sets of nodes whose words share no bit share no node."""
    sketch: i64 = 0
    for node in nodes:
        sketch |= _bit_of(node)
    return sketch


def _bit_of(node: i64) -> i64:
    return i64(1) << node % _SKETCH_BITS


@final
class HeardPrices(Prices):
    """What one end knows: the surcharges of the nodes that it has lately booked."""

    def __init__(self, context: NodeContext, own_route: CustomRoute | None = None) -> None:
        super().__init__(context.network.is_endpoint)
        self.rule = (
            RouteRule(context, own_route, self) if own_route is not None and own_route.sees_load else None
        )
        self.steer = self.rule is not None  # until any is heard, the first plans stand
        self.changes: i64 = 0  # of any surcharge
        self._changed: Final = vec[i64]([0] * _LOGGED)  # a ring, with each one's node as a sketch
        self._heard: dict[int, int] = {}
        self._lasts = 2 * _REPEAT * context.network.base_timeout

    def hear(self, now: int, node: int, surcharge: float) -> None:
        if surcharge:
            if surcharge != self.surcharges.get(node):
                self._log(node)
            self.surcharges[node], self._heard[node], self.steer = surcharge, now, True
        elif node in self._heard:
            self._forget(node)

    def may_differ(self, sketch: i64, changes: i64) -> bool:
        """Whether the price of any of these nodes may have moved since there had been so many `changes`."""
        if self.changes - changes > _LOGGED:
            return True
        for change in range(changes, self.changes):  # noqa: SIM110
            if self._changed[change % _LOGGED] & sketch:
                return True
        return False

    def forget_old(self, now: int) -> None:
        for node in [node for node, heard in self._heard.items() if heard + self._lasts < now]:
            self._forget(node)

    def _forget(self, node: int) -> None:
        del self._heard[node], self.surcharges[node]
        self._log(node)

    def _log(self, node: i64) -> None:
        self._changed[self.changes % _LOGGED] = _bit_of(node)
        self.changes += 1
