"""Draws stocks, and switches that a careless researcher might write."""

from collections.abc import Iterator
from math import nan
from random import Random
from typing import Any, Final

from msgspec.structs import replace

from swapchain.formats.scenario_model import Scenario
from swapchain.policies import Action, Claim, Discard, Swap, SwitchView, Wait, fair_switch

SWITCHES: Final = ("erratic", "nonsense", "discards_all")


def with_pooling(rng: Random, scenario: Scenario) -> Scenario:
    """Half of the cases that can have pooled circuits ask for them."""
    if not scenario.protocol.may_pool() or rng.random() < 0.5:
        return scenario
    name = rng.choices(("", *SWITCHES), (10, 5, 2, 1))[0]
    stock, own = rng.choice((0, 1, 2) if name else (1, 2, 50)), rng.choice((0, 0.5))
    return replace(
        scenario,
        hardware=replace(scenario.hardware, stock=stock),
        links=tuple(replace(k, stock=rng.randint(0, 3)) if rng.random() < own else k for k in scenario.links),
        protocol=replace(scenario.protocol, switch=name and f"{__name__}:{name}"),
    )


def erratic(view: SwitchView) -> Iterator[Action]:
    """Any action that the interface has, at random, and with no regard to a demand's room."""
    rng, halves = view.random, [half for each in view.halves.values() for half in each]
    view.state["calls"] = view.state.get("calls", 0) + 1
    for demand in rng.choices(view.demands, k=view.state["calls"] % 5):
        if rng.random() < 0.1:
            yield Discard(rng.choice(halves))
        yield Claim(demand, [rng.choice(view.halves[link]) for link in demand.links if view.halves[link]])
    if rng.random() < 0.7:
        yield Wait(rng.choice(halves).age * rng.random())


def nonsense(view: SwitchView) -> Any:
    """Once it has passed its trial, it now and then fails, or gives what cannot be carried out."""
    rng, claims = view.random, fair_switch.switch(view)
    if not view.now or rng.random() < 0.5:
        return claims
    half, demand = rng.choice([half for each in view.halves.values() for half in each]), view.demands.pop()
    junk: Any = rng.choice((None, "a", -1, nan, [], half, demand))
    if rng.random() < 0.2:
        raise rng.choice((ValueError, SystemExit))
    wrong = [junk, Action(), Swap(half, half), Claim(demand, [half, junk]), Claim(demand, [half]), Wait(nan)]
    return rng.choice(([*rng.sample(wrong, 2), *claims, *claims], junk))


def discards_all(view: SwitchView) -> list[Action]:
    return [Discard(half) for each in view.halves.values() for half in each]
