"""What one site's searches for one kind of request gave on slower links, so that it seldom has to search again.

The site keeps this, and the planner does not. All sites of `sim` share a planner, and must plan as a cluster's do.
"""

from typing import Final

from swapchain.planning.network import Network
from swapchain.planning.purification.route import Trial
from swapchain.planning.purification.search import SchemeSearch

_MOST: Final = 3  # schemes
_SLIGHT: Final = 16  # a link that gets quicker by less than its delay over this is worth no new search


def _no_quicker(new: Network, old: Network) -> bool:
    delays = [(new.spans[a][b].out, old.spans[a][b].out) for a, b, _ in old.extra_delays]
    return new.window == old.window and all([now >= before - before // _SLIGHT for now, before in delays])


class EarlierSearches:
    def __init__(self) -> None:
        self._found: list[Trial] = []  # the one that served last comes first
        self._in_vain: Network | None = None

    def retimed(self, network: Network, search: SchemeSearch) -> Trial | None:
        """One that was found for a much slower link is passed over, since there may now be a better one."""
        for trial in self._found:
            retimed = search.retimed(trial) if _no_quicker(network, trial.scheme.tree.network) else None
            if retimed is not None:
                self.on_found(trial)
                return retimed
        return None

    def failed_on(self, network: Network) -> bool:
        """Whether a search found nothing though no link was much slower than it is here."""
        return self._in_vain is not None and _no_quicker(network, self._in_vain)

    def on_found(self, trial: Trial) -> None:
        self._found = [trial, *[each for each in self._found if each is not trial]][:_MOST]

    def on_failed(self, network: Network) -> None:
        self._in_vain = network
