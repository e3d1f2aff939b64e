"""Draws a case: a network with clients, a phase of faults, and then a fault-free period that tests recovery.

Every fault is undone. After that period, *probes* ask for one pair between the sites that had built-in clients.
Their deadlines are all but endless. Where own code or a cut-off may allow no pair, they are short and need only end.
"""

from collections.abc import Callable
from random import Random
from typing import Final, NamedTuple

from msgspec.structs import replace

from swapchain.client_protocol.messages import Submit
from swapchain.explore.bad_rules import with_bad_rules
from swapchain.explore.case import Case, ClientStep, Script
from swapchain.explore.early_cancels import draw_early_cancels, with_many_rounds
from swapchain.explore.held_pairs import draw_held_pairs
from swapchain.explore.late_updates import draw_late_updates, with_late_messages
from swapchain.explore.late_words import draw_late_words
from swapchain.explore.lost_commits import draw_lost_commits, with_long_leases
from swapchain.explore.quick_restarts import draw_quick_restarts, with_timetables
from swapchain.explore.random_circuits import may_give_no_pair, with_circuits
from swapchain.explore.random_clients import draw_steps, submit
from swapchain.explore.random_faults import FaultMix
from swapchain.explore.random_hardware import (
    with_dephasing,
    with_real_hardware,
    with_slow_devices,
    with_transit,
)
from swapchain.explore.random_networks import (
    draw_load,
    draw_network,
    draw_small_network,
    round_ms,
    time_scale,
    usually,
)
from swapchain.explore.random_pooling import with_pooling
from swapchain.explore.random_purification import Purification
from swapchain.explore.tight_circuits import draw_far_requests, draw_long_network, with_tight_circuits
from swapchain.formats.scenario_model import Fault, Scenario
from swapchain.scenario.load import with_overrides


class _Aim(NamedTuple):
    """A kind of case that is built around one rare moment."""

    network: Callable[[Random], Scenario]
    prepare: Callable[[Random, Scenario], Scenario]
    draw: Callable[[Random, Scenario], tuple[tuple[Fault, ...], list[ClientStep]]]


_AIMED: Final = {
    "held pairs": _Aim(
        draw_network,
        lambda rng, base: replace(with_long_leases(rng, base), channel=base.channel),
        draw_held_pairs,
    ),
    "lost commits": _Aim(draw_small_network, with_long_leases, draw_lost_commits),
    "late updates": _Aim(draw_small_network, with_late_messages, draw_late_updates),
    "early cancels": _Aim(draw_small_network, with_many_rounds, draw_early_cancels),
    "tight circuits": _Aim(draw_long_network, with_tight_circuits, draw_far_requests),
    "quick restarts": _Aim(draw_long_network, with_timetables, draw_quick_restarts),
    "late words": _Aim(draw_small_network, with_timetables, draw_late_words),
}
# With their shares of the cases.
_KINDS: Final = {
    "mixed faults": 0.48,
    "quick restarts": 0.04,
    "no fault": 0.1,
    "held pairs": 0.08,
    "lost commits": 0.12,
    "late updates": 0.06,
    "early cancels": 0.06,
    "tight circuits": 0.06,
}
# Of each thousand seeds. Those that tests name for other bugs lie outside.
SLOW_DEVICES: Final = range(500, 620)
LATE_WORDS: Final = range(620, 660)
MANY_SUMMARIES: Final = range(620, 800)
# In units of the scenario's `time_scale`.
_RECOVERY: Final = 30
_PROBE_DEADLINE: Final = 1000


def recovery_ms(scenario: Scenario) -> float:
    """How long the network gets to recover. A restarted node first waits for its old halves to fade."""
    return _RECOVERY * time_scale(scenario) + scenario.hardware.fade_ms + scenario.hardware.fade_spread_ms


def draw_case(seed: int) -> Case:
    rng = Random(seed)
    (kind,) = rng.choices(list(_KINDS), list(_KINDS.values()))
    kind = "late words" if seed % 1000 in LATE_WORDS else kind
    base = _AIMED[kind].network(rng) if kind in _AIMED else draw_network(rng)
    purification = Purification(seed)
    base = purification.network(with_circuits(Random(f"circuits {seed}"), base))
    if kind == "no fault":
        # The two ends of a `leased` pair open it at different times, so a cancel can fall between.
        protocol = usually(rng, base.protocol, replace(base.protocol, commit="leased"), share=0.5)
        base = replace(base, channel=replace(base.channel, loss=0.0), protocol=protocol)
    elif kind in _AIMED:
        base = _AIMED[kind].prepare(rng, base)
    base = with_real_hardware(Random(f"hardware {seed}"), base)
    base = purification.biased(with_dephasing(Random(f"dephasing {seed}"), base))
    base = with_transit(Random(f"transit {seed}"), base)
    base = with_bad_rules(Random(f"rules {seed}"), base)
    base = with_pooling(Random(f"pooling {seed}"), base)
    if seed % 1000 in SLOW_DEVICES:
        base = with_slow_devices(Random(f"devices {seed}"), base)
    duration = round_ms(time_scale(base) * rng.choice((4, 8, 16)))
    demand, arrivals = draw_load(rng, base, duration)
    demand, arrivals = purification.load(demand), purification.load(arrivals)
    faults: tuple[Fault, ...] = ()
    steps: list[ClientStep] = []
    script = Script()
    if kind in _AIMED:
        faults, steps = _AIMED[kind].draw(rng, base)
    elif kind == "mixed faults":
        mix = FaultMix(rng, base, duration, [row.ask for row in demand])
        faults, script = mix.faults(), Script(full_disks=mix.full_disks())
    ends = [fault.at_ms + (fault.for_ms or 0) + fault.by_ms for fault in faults]
    ends += [full.at_ms + full.for_ms for full in script.full_disks]
    healed = max([duration, *ends, *(step.at_ms for step in steps)])
    steps = steps or draw_steps(rng, base, duration, healed, rng.choice((0, 2, 4, 8)) if faults else 12)
    scenario = replace(
        base, name=f"schedule-{seed}", seed=seed, duration_ms=duration, demand=tuple(demand),
        arrivals=tuple(arrivals), faults=faults,
    )  # fmt: skip
    steps += _probes(scenario, steps, healed)
    script = replace(script, steps=tuple(steps), summaries=seed % 1000 in MANY_SUMMARIES)
    return Case(with_overrides(scenario), script)  # as it would be read from its files


def _probes(scenario: Scenario, steps: list[ClientStep], healed: float) -> list[ClientStep]:
    unit, fade = time_scale(scenario), scenario.hardware.fade_ms
    deadlines = [row.ask.deadline_ms for row in scenario.demand]
    deadlines += [row.ask.deadline_ms for row in scenario.arrivals]
    deadlines += [step.command.deadline_ms for step in steps if isinstance(step.command, Submit)]
    probe_at = round_ms(1.01 * (healed + max(deadlines) + recovery_ms(scenario) + 10 * unit))
    # A lost message can cost a whole lease.
    deadline = round_ms(_PROBE_DEADLINE * (unit + min(fade, 200) * (scenario.channel.loss > 0)))
    fair = not may_give_no_pair(scenario) and not (scenario.protocol.admit or scenario.protocol.switch)
    asks = [
        replace(row.ask, pairs=1, deadline_ms=deadline if fair else round_ms(5 * unit))
        for row in scenario.demand
    ]
    return [
        ClientStep(
            probe_at, scenario.nodes[ask.src].name, submit(scenario, ask, f"probe{number}"), probe=fair
        )
        for number, ask in enumerate(asks)
    ]
