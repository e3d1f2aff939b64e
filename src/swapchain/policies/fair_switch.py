"""Serve the circuit that has gone longest without a half, for the number of its requests.

Where pairs are scarce there is seldom a choice, so no order would favour a priority. A lower one therefore stands
aside for a part of the time, on the links that a higher one needs.

A link that always has a half would take each half of the other links as it comes, and those would never meet. So a
circuit that has long gone without may keep one half waiting on each of its links, for a part of the time.
"""

from typing import Final

from swapchain.policies.actions import Action, Wait
from swapchain.policies.switch_view import Claim, Demand, SwitchView

_CYCLE: Final = 8  # pairs of the higher priority, in whose time the lower has one turn
_ROUNDS: Final = (
    4  # in which every circuit could have had a pair. In the last of so many, one may keep halves
)


def switch(view: SwitchView) -> list[Action]:
    highest: dict[str, Demand] = {}
    for demand in view.demands:
        for link in demand.links:
            if link not in highest or demand.priority > highest[link].priority:
                highest[link] = demand
    hopeful = [each for each in view.demands if each.room and any([view.halves[link] for link in each.links])]
    hopeful.sort(key=lambda demand: -demand.idle * demand.weight / demand.priority)
    kept: dict[str, int] = {}  # the links on which a half waits, and for how much longer
    waits: list[Action] = []
    for demand in hopeful:
        wait = max([_until_turn(view.now, demand, highest[link]) for link in demand.links])
        if all([view.halves[link] for link in demand.links]):
            wait = max(
                wait, max([kept.get(link, 0) for link in demand.links if len(view.halves[link]) == 1] or [0])
            )
            if not wait:
                return [Claim(demand)]
            waits.append(Wait(wait))
        elif not wait and not kept:
            kept = dict.fromkeys(demand.links, left) if (left := _may_keep(demand, len(view.demands))) else {}
    return waits


def _may_keep(demand: Demand, demands: int) -> int:
    """For how much longer. The time is limited, since its other link may give nothing."""
    one_round = demands * max(demand.pair_time, 1)
    left = -demand.idle % (_ROUNDS * one_round)
    return left if left <= one_round else 0


def _until_turn(now: int, demand: Demand, highest: Demand) -> int:
    """During its turn the two share evenly, so that in all they share by their priorities."""
    cycle = _CYCLE * max(highest.pair_time, 1)
    turn = cycle * 2 * demand.priority / (demand.priority + highest.priority)
    return 0 if now % cycle < turn else -now % cycle
