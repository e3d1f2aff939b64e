"""Draws a case's faults, singly and in the sequences that chance alone would hardly ever make."""

from random import Random
from typing import get_args

from msgspec.structs import replace

from swapchain.explore.case import FullDisk
from swapchain.explore.late_updates import late_update
from swapchain.explore.random_networks import round_ms, time_scale, usually
from swapchain.formats.scenario_model import Action, Ask, Fault, Moment, Scenario


class FaultMix:
    """Each case has its own mix: many kinds of fault are left out of it, so that the others come often."""

    def __init__(self, rng: Random, scenario: Scenario, duration: float, asks: list[Ask]) -> None:
        self._asks = asks
        self._full_disks: list[FullDisk] = []  # those that are part of a sequence
        self._rng = rng
        self._scenario = scenario
        self._duration = duration
        self._unit = time_scale(scenario)
        self._actions: tuple[Action, ...] = get_args(Action)
        self._weights = [rng.choice((0.01, 1, 4)) for _ in self._actions]
        self._aimed = rng.choice((0, 0.5, 0.9))  # the share of crashes that wait for a bad moment
        self._bunched = rng.choice((0, 0.5, 0.9))  # the share of faults that strike as the last one ends
        self._sites = [number for number, node in enumerate(scenario.nodes) if node.endpoint]
        # A ledger may be gone once both its ends lose their disks, so in most cases only one site does.
        self._may_lose_disk = usually(rng, [rng.choice(self._sites)], self._sites, share=0.2)

    def faults(self) -> tuple[Fault, ...]:
        rng, faults, last_end = self._rng, [], self._duration
        for _ in range(rng.choice((0, 0, 1, 2, 3, 5, 8, 12, 20))):
            at = last_end + self._unit * rng.uniform(-0.1, 0.6)
            if rng.random() >= self._bunched or not 0 < at < self._duration:
                at = rng.uniform(0, self._duration)
            lasts = self._unit * rng.choice((0.001, 0.03, 0.3, 1, 6)) * rng.uniform(0.3, 1)
            action = rng.choices(self._actions, self._weights)[0]
            faults.append(self._aim(Fault(round_ms(at), action, for_ms=round_ms(lasts))))
            last_end = at + lasts
        for sequence in (
            self._divergent_suffix,
            self._late_updates,
            self._replaced_host,
            self._quick_restarts,
        ):
            faults += sequence() if rng.random() < (0.15 if faults else 0.4) else []
        faults += self._second_loss() if rng.random() < 0.08 else []
        return tuple(sorted(faults, key=lambda fault: fault.at_ms))

    def full_disks(self) -> tuple[FullDisk, ...]:
        """Call this after `faults`."""
        rng = self._rng
        return tuple(self._full_disks) + tuple(
            FullDisk(
                round_ms(rng.uniform(0, self._duration)),
                self._scenario.nodes[rng.choice(self._sites)].name,
                round_ms(self._unit * rng.choice((0.3, 1, 6)) * rng.uniform(0.3, 1)),
            )
            for _ in range(usually(rng, 0, 1, 1, 3, share=0.2))
        )

    def _second_loss(self) -> list[Fault]:
        """A site has its ledger back, but cannot store it yet, when the other site loses its disk too."""
        rng, unit, ask = self._rng, self._unit, self._rng.choice(self._asks)
        first, second = rng.sample((ask.src, ask.dst), 2)
        at, down = round_ms(rng.uniform(0.3, 1) * self._duration), round_ms(unit / 20)
        self._full_disks.append(FullDisk(at, self._scenario.nodes[first].name, round_ms(4 * unit)))
        return [
            Fault(at, "rollback", (first,), for_ms=down, to_ms=rng.choice((0, round_ms(at * rng.random())))),
            Fault(round_ms(at + unit * rng.uniform(0.1, 2)), "wipe", (second,), for_ms=down),
        ]

    def _quick_restarts(self) -> list[Fault]:
        """Nodes are back so soon that bookings from before their deaths are still on their way."""
        rng, nodes = self._rng, range(len(self._scenario.nodes))
        return [
            Fault(round_ms(rng.uniform(0, self._duration)), "kill", (rng.choice(nodes),), for_ms=0.001)
            for _ in range(8)
        ]

    def _replaced_host(self) -> list[Fault]:
        """Two sites are wiped in turn. Then a host is lost: several nodes at once, each with its disk."""
        rng, unit, ask = self._rng, self._unit, self._rng.choice(self._asks)
        at, faults = rng.uniform(0, self._duration / 2), []
        for site in (ask.src, ask.dst)[: rng.randint(0, 2)]:
            faults.append(Fault(round_ms(at), "wipe", (site,), for_ms=round_ms(unit / 20)))
            at += unit * rng.uniform(1, 4)
        spared = usually(rng, (ask.dst,), ())
        others = [node for node in range(len(self._scenario.nodes)) if node not in (ask.src, *spared)]
        host = (ask.src, *(node for node in others if rng.random() < 0.4))
        return [
            *faults,
            Fault(round_ms(at), "wipe", host, for_ms=round_ms(unit * rng.choice((0.01, 0.3, 3)))),
        ]

    def _late_updates(self) -> list[Fault]:
        rng, ask = self._rng, self._rng.choice(self._asks)
        site, peer = rng.sample((ask.src, ask.dst), 2)
        return late_update(rng, self._scenario, site, peer, round_ms(rng.uniform(0, self._duration / 2)))

    def _divergent_suffix(self) -> list[Fault]:
        """A site writes what no peer hears, and is wiped. Later that old disk comes back, with its divergent suffix."""
        rng, unit, site = self._rng, self._unit, (self._rng.choice(self._may_lose_disk),)
        cut_off = rng.uniform(0, self._duration / 2)
        wiped = cut_off + unit * rng.uniform(0, 1)
        back = wiped + unit * rng.uniform(0.1, 3)
        return [
            Fault(round_ms(cut_off), "partition", site, for_ms=round_ms(wiped - cut_off), one_way=True),
            Fault(round_ms(wiped), "wipe", site, for_ms=round_ms(unit / 20)),
            Fault(
                round_ms(back), "rollback", site, for_ms=round_ms(unit / 20), to_ms=round_ms(wiped * 0.998)
            ),
        ]

    def _aim(self, fault: Fault) -> Fault:
        rng, scenario = self._rng, self._scenario
        everyone = range(len(scenario.nodes))
        if fault.do in ("cut", "slow"):
            chosen = rng.sample(scenario.links, min(rng.choice((1, 1, 3)), len(scenario.links)))
            fault = replace(fault, links=tuple(rng.choice(((k.a, k.b), (k.b, k.a))) for k in chosen))
        if fault.do == "slow":
            fault = replace(fault, by_ms=round_ms(self._unit * rng.choice((0.005, 0.05, 0.3, 3))))
            return replace(fault, one_way=Random(repr(fault)).random() < 0.4)
        if fault.do == "partition":
            fault = replace(fault, nodes=tuple(rng.sample(everyone, rng.randrange(1, len(everyone)))))
        if fault.do in ("cut", "partition"):
            return replace(fault, one_way=rng.random() < 0.4)
        if fault.do in ("wipe", "rollback"):
            to_ms = min(round_ms(rng.uniform(0, fault.at_ms)), fault.at_ms) if fault.do == "rollback" else 0
            return self._time(replace(fault, nodes=(rng.choice(self._may_lose_disk),), to_ms=to_ms))
        one = rng.choice(rng.choice((self._sites, list(everyone))))
        fault = replace(fault, nodes=usually(rng, (one,), tuple(self._sites), tuple(everyone), share=0.1))
        if fault.do == "pause":
            return fault
        return self._time(replace(fault, write_survives=rng.random() < 0.5))

    def _time(self, fault: Fault) -> Fault:
        """Have a crash wait for a bad moment."""
        rng, node = self._rng, self._scenario.nodes[fault.nodes[0]]
        if len(fault.nodes) > 1 or rng.random() >= self._aimed or node.memories < 2 - node.endpoint:
            return fault
        at_sites: tuple[Moment, ...] = ("mid_step", "mid_step", "mid_sync", "mid_reconcile")
        at_relays: tuple[Moment, ...] = ("mid_step", "between_commits", "after_swap")
        when = rng.choice(at_sites if node.endpoint else at_relays)
        if when == "after_swap":
            return replace(fault, when=when, in_flight=rng.randint(1, min(node.memories // 2, 3)))
        return replace(
            fault, when=when, nth=rng.randint(1, 12 if when in ("mid_step", "mid_reconcile") else 2)
        )
