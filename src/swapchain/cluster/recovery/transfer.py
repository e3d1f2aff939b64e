"""How hosts fetch parcels from each other."""

from collections.abc import Callable, Iterator
from contextlib import closing
from functools import lru_cache
from time import monotonic
from typing import Any, Final

from msgspec import DecodeError

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.map import Saved
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.recovery.copies import Copies
from swapchain.cluster.recovery.messages import Extent, GetParcel, Parcel, Read

# In wall seconds.
_CONNECT_WITHIN: Final = 1.0
_LOOK_EVERY: Final = 0.05  # at whether an answer is still wanted
_ANSWER_WITHIN: Final = 10.0


class Unavailable(Exception):
    """Another machine did not answer, or its answer is no longer wanted. That is no fault of this one's disk."""


class Transfer:
    """For any thread. This machine offers what its `sources` hold."""

    def __init__(self, addresses: AddressBook, key: bytes, sources: list[Copies]) -> None:
        self.wanted: Callable[[], bool] = lambda: True
        self._addresses = addresses
        self._key = key
        self._sources = sources
        self._broken = lru_cache(1)(self._find_broken)

    def holds(self, check: bool) -> tuple[tuple[Saved, int], ...]:
        """With `check`, without those that have lost a bundle. That is looked at once a second."""
        held = {key for copies in self._sources for key in copies.held}
        return tuple(sorted(held - self._broken(int(monotonic())) if check else held))

    def answer(self, connection: RpcConnection, request: GetParcel | Read) -> None:
        key = request.saved, request.rank
        found = next(
            ((c, parcel) for c in self._sources if (parcel := c.held.get(key)) and c.is_whole(parcel)), None
        )
        if isinstance(request, GetParcel):
            return connection.send(found and found[1])
        if found is None:
            raise ConnectionAbortedError
        for piece in found[0].read(request.extents):
            connection.send(piece)

    def get(self, holder: int, saved: Saved, origin: int) -> Parcel | None:
        parcels: list[Parcel | None] = list(self._ask(holder, GetParcel(saved, origin), Parcel | None, 1))
        return parcels[0]

    def read(self, holder: int, parcel: Parcel, extents: list[Extent]) -> Iterator[bytes]:
        return self._ask(holder, Read(parcel.saved, parcel.rank, extents), bytes, len(extents))

    def _ask(self, rank: int, request: GetParcel | Read, kind: Any, answers: int) -> Iterator[Any]:
        deadline = monotonic() + _ANSWER_WITHIN
        try:
            with closing(RpcConnection.call(self._addresses[rank], self._key, _CONNECT_WITHIN)) as holder:
                holder.timeout = _LOOK_EVERY
                holder.keeps_waiting = lambda: self.wanted() and monotonic() < deadline
                holder.send(request)
                for _ in range(answers):
                    if not self.wanted():
                        raise Unavailable
                    deadline = monotonic() + _ANSWER_WITHIN
                    yield holder.receive(kind)
        except (OSError, DecodeError) as error:
            raise Unavailable from error

    def _find_broken(self, second: int) -> set[tuple[Saved, int]]:
        found = [(key, c.is_whole(parcel)) for c in self._sources for key, parcel in c.held.items()]
        return {key for key, _ in found} - {key for key, whole in found if whole}
