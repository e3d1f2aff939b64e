"""Draws cases that call for purification: noisy links, memories that last, and clients that ask for more."""

from random import Random
from typing import Final, TypeVar

from msgspec.structs import replace

from swapchain.explore import bad_policies
from swapchain.explore.random_hardware import with_biased_errors
from swapchain.explore.random_networks import round_ms, time_scale, usually
from swapchain.formats.scenario_model import Arrival, Demand, Scenario

_SHARE: Final = 0.12  # of all cases
_MOST_LOSS: Final = 0.05  # without repair. A pair needs hundreds of messages, so a probe would try in vain

_Row = TypeVar("_Row", Demand, Arrival)


class Purification:
    """Its draws are its own, so that it changes no other case."""

    def __init__(self, seed: int) -> None:
        self._rng = Random(f"purification {seed}")
        self._bias = Random(f"bias {seed}")
        self._drawn = self._rng.random() < _SHARE

    def network(self, scenario: Scenario) -> Scenario:
        if not self._drawn:
            return scenario
        rng, hardware, protocol = self._rng, scenario.hardware, scenario.protocol
        fade, fidelity = round_ms(time_scale(scenario) * rng.choice((1, 4))), rng.choice((0.9, 0.95, 0.97))
        hardware = replace(
            hardware, fade_ms=max(fade, hardware.fade_ms), coherence_ms=round_ms(fade * rng.choice((30, 300))),
            link_fidelity=fidelity,
        )  # fmt: skip
        protocol = replace(
            protocol,
            scheduler="auto" if protocol.scheduler == "calendar" else protocol.scheduler,
            link_repair=protocol.link_repair or scenario.channel.loss > _MOST_LOSS,
            policy=usually(rng, protocol.policy, f"{bad_policies.__name__}:purifies_at_random", share=0.35),
        )
        fewest = rng.choice((4, 6, 8))
        return replace(
            scenario, hardware=hardware, protocol=protocol,
            nodes=tuple(replace(node, memories=max(node.memories, fewest)) for node in scenario.nodes),
            links=tuple(replace(link, fidelity=usually(rng, fidelity, 0.85, 1)) for link in scenario.links),
        )  # fmt: skip

    def biased(self, scenario: Scenario) -> Scenario:
        """In half of the cases, links make some errors more often than others, so that rounds need other rotations."""
        if not self._drawn or self._bias.random() < 0.5:
            return scenario
        # One link has no model, or a note would say that `[hardware]`'s values have no effect.
        first, *rest = scenario.links
        return replace(scenario, links=(first, *(with_biased_errors(self._bias, link) for link in rest)))

    def load(self, rows: list[_Row]) -> list[_Row]:
        if not self._drawn:
            return rows
        wanted = [usually(self._rng, row.ask.min_fidelity, 0.9, 0.93, 0.96, 0.98, share=0.75) for row in rows]
        return [
            replace(row, ask=replace(row.ask, min_fidelity=least))
            for row, least in zip(rows, wanted, strict=True)
        ]
