"""The requests that other sites have made, and that the program has not taken yet."""

from collections import OrderedDict

from swapchain.client_protocol.messages import Accepted


class Incoming:
    def __init__(self) -> None:
        self._by_peer: dict[str, OrderedDict[str, Accepted]] = {}  # and then by identity
        self._by_key: dict[str, dict[str, Accepted]] = {}  # the same
        self._unsorted: set[str] = set()  # the peers whose requests are not oldest first

    def add(self, request: Accepted) -> None:
        if (its := self._by_peer.get(request.peer)) is None:
            its = self._by_peer[request.peer] = OrderedDict()
        elif _age(request) < int(next(reversed(its))):
            self._unsorted.add(request.peer)
        its[request.request] = self._by_key.setdefault(request.key, {})[request.request] = request

    def remove(self, request: Accepted) -> None:
        if request.request not in self._by_key.get(request.key, ()):
            return
        del self._by_peer[request.peer][request.request], self._by_key[request.key][request.request]
        if not self._by_peer[request.peer]:
            del self._by_peer[request.peer]
            self._unsorted.discard(request.peer)
        if not self._by_key[request.key]:
            del self._by_key[request.key]

    def oldest(self, peer: str | None, key: str | None) -> Accepted | None:
        if key is not None:
            found = [each for each in self._by_key.get(key, {}).values() if peer in (None, each.peer)]
        else:
            found = [self._first_of(each) for each in self._by_peer if peer in (None, each)]
        return min(found, key=_age, default=None)

    def _first_of(self, peer: str) -> Accepted:
        if peer in self._unsorted:
            self._unsorted.remove(peer)
            oldest_first = sorted(self._by_peer[peer].values(), key=_age)
            self._by_peer[peer] = OrderedDict((each.request, each) for each in oldest_first)
        return next(iter(self._by_peer[peer].values()))


def _age(request: Accepted) -> int:
    """A request's identity begins with the time of its submission."""
    return int(request.request)
