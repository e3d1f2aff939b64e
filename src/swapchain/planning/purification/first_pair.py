"""How long a lone request waits for a purified pair, from rehearsals of a route that starts empty."""

from typing import Final

from swapchain.planning.circuits.soonest import LUCKY, UNLUCKY, USUAL, by_circuit
from swapchain.planning.circuits.timing import FOREVER
from swapchain.planning.purification.rehearsal import SchemeRehearsal
from swapchain.planning.purification.schemes import Scheme

_TAKES: Final = 24
_LUCKY_TAKE: Final = 1  # from the quickest
_USUAL_TAKE: Final = 9
_UNLUCKY_TAKE: Final = 21


class FirstPair:
    """`narrow` are the memories that are rehearsed, and `gap` is the mean time between two good pairs."""

    def __init__(
        self, scheme: Scheme, memories: list[int], narrow: list[int], lifetimes: list[int], gap: int, most_events: int
    ) -> None:  # fmt: skip
        self.events = 0
        self._scheme: Final = scheme
        self._memories: Final = memories
        self._narrow: Final = narrow
        self._lifetimes: Final = lifetimes
        self._gap: Final = gap
        self._most_events: Final = most_events
        self._opens: list[int] = []
        self._times: Final[dict[tuple[int, int], int]] = {}

    def time(self, asker: int, luck: int) -> int:
        """That about half of all requests need, or the `LUCKY` ones, or that is enough for most even if `UNLUCKY`."""
        if (asker, luck) not in self._times:
            timing, opens = self._scheme.timing(self._memories), self._sorted_opens()
            time = by_circuit(timing, asker, luck, opens[_LUCKY_TAKE if luck == LUCKY else _USUAL_TAKE])
            if luck == UNLUCKY:  # where no try fails, all takes are alike, yet a run may lose the first pair
                time = max(by_circuit(timing, asker, luck, opens[_UNLUCKY_TAKE]), time + self._gap)
            self._times[asker, luck] = time
        return self._times[asker, luck]

    def usually_within(self, asker: int, time: int) -> bool:
        """As `time` would say, but it plays no take beyond that time, and no more takes than it needs."""
        timing = self._scheme.timing(self._memories)
        until = time - (by_circuit(timing, asker, USUAL, FOREVER) - FOREVER)
        early = 0
        for take in range(_TAKES):
            early += self._take(take, until) < until
            if early > _USUAL_TAKE or early + _TAKES - 1 - take <= _USUAL_TAKE:
                break
        return early > _USUAL_TAKE

    def _sorted_opens(self) -> list[int]:
        self._opens = self._opens or sorted([self._take(take, FOREVER) for take in range(_TAKES)])
        return self._opens

    def _take(self, take: int, until: int) -> int:
        """When the first good pair opens. A close deadline makes any sequencer hasty."""
        rehearsal = SchemeRehearsal(self._scheme, self._narrow, self._lifetimes, True, take)
        pairs, least = 0, self._scheme.tree.requirements.min_fidelity
        while len(rehearsal.times) == pairs and not (pairs and rehearsal.lowest[-1] > least):
            pairs += 1
            rehearsal.play(pairs, self._most_events, until)
        self.events += rehearsal.events
        return rehearsal.times[-1] if len(rehearsal.times) == pairs else rehearsal.now + self._gap
