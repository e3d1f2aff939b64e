"""Serve the circuit that has gone longest without a half, for the number of its requests.

Where pairs are scarce there is seldom a choice, so no order would favour a priority. A lower one therefore stands
aside for a part of the time, on the links that a higher one needs.
"""

from typing import Final

from swapchain.policies.actions import Action, Wait
from swapchain.policies.switch_view import Claim, Demand, SwitchView

_CYCLE: Final = 8  # pairs of the higher priority, in whose time the lower has one turn


def switch(view: SwitchView) -> list[Action]:
    highest: dict[str, Demand] = {}
    for demand in view.demands:
        for link in demand.links:
            if link not in highest or demand.priority > highest[link].priority:
                highest[link] = demand
    ready = [each for each in view.demands if each.room and all([view.halves[link] for link in each.links])]
    ready.sort(key=lambda demand: -demand.idle * demand.weight / demand.priority)
    waits: list[Action] = []
    for demand in ready:
        wait = max([_until_turn(view.now, demand, highest[link]) for link in demand.links])
        if not wait:
            return [Claim(demand)]
        waits.append(Wait(wait))
    return waits


def _until_turn(now: int, demand: Demand, highest: Demand) -> int:
    """During its turn the two share evenly, so that in all they share by their priorities."""
    cycle = _CYCLE * max(highest.pair_time, 1)
    turn = cycle * 2 * demand.priority / (demand.priority + highest.priority)
    return 0 if now % cycle < turn else -now % cycle
