"""What a chain books at one node."""

import os
from math import exp, sqrt
from typing import Final

from swapchain.formats.entries import MEASURED
from swapchain.planning.network import Network
from swapchain.planning.timetable import Timetable

_STEPS: Final = 4
KAP: Final = float(os.environ.get("KAP", "2"))
KAPE: Final = float(os.environ.get("KAPE", "2"))
HOLD: Final = float(os.environ.get("HOLD", "1"))


def expected_stays(network: Network, table: Timetable, place: int, firms: list[int]) -> list[tuple[int, int, float]]:
    nodes = table.nodes
    links = [link for link in (place - 1, place) if 0 <= link < len(table.tries)]
    end = len(links) == 1
    trust = max(1 - (KAPE if end else KAP) / sqrt(network.memories[nodes[place]]), 0.0)
    keeps = end and table.grade != MEASURED
    ready = table.ready[place]
    stays: list[tuple[int, int, float]] = []
    for link, firm in zip(links, firms, strict=True):
        tries, load = table.tries[link], table.loads[link]
        herald = _herald(network, table, place, link)
        steps = min(tries.rounds, _STEPS)
        for step in range(steps):
            since = load + tries.rounds * step // steps * tries.period
            until = load + (tries.rounds * (step + 1) // steps) * tries.period
            last = step == steps - 1
            up = [_up(network, table, place, each, count, since) for each, count in zip(links, firms, strict=True)]
            mine = _up(network, table, place, link, firm, since)
            stays.append((since, until - tries.period + herald if last else until, (firm - 1) * (1 - trust * mine)))
            done = 0.0 if keeps or (table.wait_to_swap and not end) else up[0] if end else up[0] * up[1]
            stays.append((since, ready if last else until, 1 - trust * done))
    if keeps:
        onward = nodes if place else nodes[::-1]
        chance = network.swap_success ** (len(nodes) - 2)
        for span, tries in zip(network.along(nodes), table.tries, strict=True):
            chance *= 1 - exp(-span.gain * (tries.rounds * tries.first + tries.late * tries.width))
        heard = min(ready + network.crossing(onward) // 2, table.opens)
        stays += [(ready, heard, 1.0), (heard, table.opens + int(table.hold * HOLD), 1 - trust * (1 - chance))]
    return stays


def _herald(network: Network, table: Timetable, place: int, link: int) -> int:
    neighbour = table.nodes[link if link < place else link + 1]
    return network.spans[table.nodes[place]][neighbour].back + network.jitter + 2 * network.error


def _up(network: Network, table: Timetable, place: int, link: int, width: int, time: int) -> float:
    tries = table.tries[link]
    rounds = (time - table.loads[link] - _herald(network, table, place, link)) // tries.period + 1
    gain = network.spans[table.nodes[link]][table.nodes[link + 1]].gain
    return 1 - exp(-gain * width * min(max(rounds, 0), tries.rounds))
