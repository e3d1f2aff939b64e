"""Counts what the sites booked on each of their routes, for the report. No check rests on it."""

from collections.abc import Iterator
from contextlib import suppress
from typing import Final

import msgspec
import numpy as np
from msgspec import Struct

from swapchain.audit.rows import Rows, find, one_of, pick
from swapchain.formats import records as r
from swapchain.formats.entries import maker_of
from swapchain.formats.routes import BookedRoute

_OF_ROUTES: Final = one_of(r.ROUTE, r.BOOKED)


class RouteUse(Struct, array_like=True):
    route: BookedRoute
    bookings: int  # circuits exactly, and chains to within a fifth
    pairs: int  # whose commit reached a circuit's sequencer
    purifications: int


class RouteCounts(Struct):
    """A route's key is made of its two ends and its tag."""

    pieces: dict[int, dict[int, bytes]] = {}  # of its description, which a chunk's end may have parted
    counts: dict[int, tuple[int, int, int]] = {}  # as in `RouteUse`

    def merge(self, other: "RouteCounts") -> None:
        for key, pieces in other.pieces.items():
            self.pieces.setdefault(key, {}).update(pieces)
        for key, counts in other.counts.items():
            self._add(key, *counts)

    def _add(self, key: int, bookings: int, pairs: int = 0, purifications: int = 0) -> None:
        before = self.counts.get(key, (0, 0, 0))
        self.counts[key] = before[0] + bookings, before[1] + pairs, before[2] + purifications

    def read(self, node: int, chunk: Rows) -> None:
        """Of a site's trace."""
        for _, tag, value, part, peer, size, _, kind in pick(chunk, _OF_ROUTES.take(chunk["kind"])).tolist():
            key = _key(node, peer, tag)
            if kind == r.BOOKED:
                self._add(key, value)
            else:
                self.pieces.setdefault(key, {})[part] = value.to_bytes(8, "little", signed=True)[:size]

    def count_circuits(self, halves: Rows, acts: Rows, nodes: int) -> None:
        """These are all the rows of some circuits, in a network of so many nodes."""
        booked = pick(acts, acts["kind"] == r.CIRCUIT)
        circuits, first = np.unique(booked["id"], return_index=True)

        def each(identities: Rows) -> list[int]:
            found = find(circuits, identities)
            counts: list[int] = np.bincount(found[found >= 0], minlength=len(circuits)).tolist()
            return counts

        pairs = each(acts["id"][(acts["kind"] == r.COMMIT) & (maker_of(acts["id"], nodes) == acts["node"])])
        spent = each(halves["chain"][(halves["ended_by"] == r.PURIFY)])  # one at either side of a step
        fields = booked.take(first)[["node", "b", "a", "c"]].tolist()
        for (node, peer, low, high), made, halves_spent in zip(fields, pairs, spent, strict=True):
            self._add(_key(node, peer, low + (high << 16)), 1, made, halves_spent // 2)

    def uses(self) -> Iterator[RouteUse]:
        """Without those whose description a trace has lost, or that an earlier release booked."""
        for key, counts in sorted(self.counts.items()):
            data = b"".join(piece for _, piece in sorted(self.pieces.get(key, {}).items()))
            with suppress(msgspec.DecodeError):
                yield RouteUse(msgspec.msgpack.decode(data, type=BookedRoute), *counts)


def _key(node: int, peer: int, tag: int) -> int:
    return (node << 16 | peer) << 31 | tag
