"""Draws a case's faults, singly and in the sequences that chance alone would hardly ever make."""

from random import Random
from typing import get_args

from msgspec.structs import replace

from swapchain.explore.case import FullDisk
from swapchain.explore.random_networks import tidy, time_scale, usually
from swapchain.formats.scenario_model import Action, Ask, Fault, Moment, Scenario
from swapchain.planning.network import Network
from swapchain.planning.routes import Router


class FaultMix:
    """Each case has its own mix: many kinds of fault are left out of it, so that the others come often."""

    def __init__(self, dice: Random, world: Scenario, duration: float, asks: list[Ask]) -> None:
        self._asks = asks
        self._full_disks: list[FullDisk] = []  # those that are part of a sequence
        self._dice = dice
        self._world = world
        self._duration = duration
        self._unit = time_scale(world)
        self._actions: tuple[Action, ...] = get_args(Action)
        self._weights = [dice.choice((0.01, 1, 4)) for _ in self._actions]
        self._aimed = dice.choice((0, 0.5, 0.9))  # the share of crashes that wait for a bad moment
        self._bunched = dice.choice((0, 0.5, 0.9))  # the share of faults that strike as the last one ends
        self._sites = [number for number, node in enumerate(world.nodes) if node.endpoint]
        # A ledger may be gone once both its ends lose their disks, so in most cases only one site does.
        self._forgetful = usually(dice, [dice.choice(self._sites)], self._sites, share=0.2)

    def faults(self) -> tuple[Fault, ...]:
        dice, faults, last_end = self._dice, [], self._duration
        for _ in range(dice.choice((0, 0, 1, 2, 3, 5, 8, 12, 20))):
            at = last_end + self._unit * dice.uniform(-0.1, 0.6)
            if dice.random() >= self._bunched or not 0 < at < self._duration:
                at = dice.uniform(0, self._duration)
            lasts = self._unit * dice.choice((0.001, 0.03, 0.3, 1, 6)) * dice.uniform(0.3, 1)
            action = dice.choices(self._actions, self._weights)[0]
            faults.append(self._aim(Fault(tidy(at), action, for_ms=tidy(lasts))))
            last_end = at + lasts
        for sequence in (self._dead_branch, self._late_updates, self._replaced_host, self._quick_restarts):
            faults += sequence() if dice.random() < (0.15 if faults else 0.4) else []
        faults += self._second_loss() if dice.random() < 0.08 else []
        return tuple(sorted(faults, key=lambda fault: fault.at_ms))

    def full_disks(self) -> tuple[FullDisk, ...]:
        """Call this after `faults`."""
        dice = self._dice
        return tuple(self._full_disks) + tuple(
            FullDisk(
                tidy(dice.uniform(0, self._duration)),
                self._world.nodes[dice.choice(self._sites)].name,
                tidy(self._unit * dice.choice((0.3, 1, 6)) * dice.uniform(0.3, 1)),
            )
            for _ in range(usually(dice, 0, 1, 1, 3, share=0.2))
        )

    def _second_loss(self) -> list[Fault]:
        """A site has its ledger back, but cannot store it yet, when the other site loses its disk too."""
        dice, unit, ask = self._dice, self._unit, self._dice.choice(self._asks)
        first, second = dice.sample((ask.src, ask.dst), 2)
        at, down = tidy(dice.uniform(0.3, 1) * self._duration), tidy(unit / 20)
        self._full_disks.append(FullDisk(at, self._world.nodes[first].name, tidy(4 * unit)))
        return [
            Fault(at, "rollback", (first,), for_ms=down, to_ms=dice.choice((0, tidy(at * dice.random())))),
            Fault(tidy(at + unit * dice.uniform(0.1, 2)), "wipe", (second,), for_ms=down),
        ]

    def _quick_restarts(self) -> list[Fault]:
        """Nodes are back so soon that bookings from before their deaths are still on their way."""
        dice, nodes = self._dice, range(len(self._world.nodes))
        return [
            Fault(tidy(dice.uniform(0, self._duration)), "kill", (dice.choice(nodes),), for_ms=0.001)
            for _ in range(8)
        ]

    def _replaced_host(self) -> list[Fault]:
        """Two sites are wiped in turn. Then a host is lost: several nodes at once, each with its disk."""
        dice, unit, ask = self._dice, self._unit, self._dice.choice(self._asks)
        at, faults = dice.uniform(0, self._duration / 2), []
        for site in (ask.src, ask.dst)[: dice.randint(0, 2)]:
            faults.append(Fault(tidy(at), "wipe", (site,), for_ms=tidy(unit / 20)))
            at += unit * dice.uniform(1, 4)
        spared = usually(dice, (ask.dst,), ())
        others = [node for node in range(len(self._world.nodes)) if node not in (ask.src, *spared)]
        host = (ask.src, *(node for node in others if dice.random() < 0.4))
        return [*faults, Fault(tidy(at), "wipe", host, for_ms=tidy(unit * dice.choice((0.01, 0.3, 3))))]

    def _late_updates(self) -> list[Fault]:
        """A peer's first answer to a restarted site is held up, and reaches a later life that has an older disk."""
        dice, unit, ask = self._dice, self._unit, self._dice.choice(self._asks)
        site, peer = dice.sample((ask.src, ask.dst), 2)
        network = Network(self._world)
        router = Router(network)
        there, back = router.fastest(site, peer), router.fastest(peer, site)
        if len(back) < 3:  # what is on its last link dies with the site
            return []
        killed, down = tidy(dice.uniform(0, self._duration / 2)), tidy(unit / 20)
        delays = [span.out / 1000 for span in network.along(there)]
        answered = round(killed + down + sum(delays), 3)
        lasts, held = tidy(len(delays) * network.jitter / 1000 + 0.002), tidy(unit * dice.uniform(3, 8))
        again = answered + held - unit / 2
        return [
            Fault(killed, "kill", (site,), for_ms=down),
            Fault(answered, "slow", links=((peer, back[1]),), for_ms=lasts, by_ms=held),
            Fault(tidy(again), "rollback", (site,), for_ms=down, to_ms=dice.choice((0, killed, killed))),
            Fault(tidy(again), "partition", (site,), for_ms=tidy(2 * unit), one_way=True),
        ]

    def _dead_branch(self) -> list[Fault]:
        """A site writes what no peer hears, and is wiped. Later that old disk comes back, with its dead branch."""
        dice, unit, site = self._dice, self._unit, (self._dice.choice(self._forgetful),)
        cut_off = dice.uniform(0, self._duration / 2)
        wiped = cut_off + unit * dice.uniform(0, 1)
        back = wiped + unit * dice.uniform(0.1, 3)
        return [
            Fault(tidy(cut_off), "partition", site, for_ms=tidy(wiped - cut_off), one_way=True),
            Fault(tidy(wiped), "wipe", site, for_ms=tidy(unit / 20)),
            Fault(tidy(back), "rollback", site, for_ms=tidy(unit / 20), to_ms=tidy(wiped * 0.998)),
        ]

    def _aim(self, fault: Fault) -> Fault:
        dice, world = self._dice, self._world
        everyone = range(len(world.nodes))
        if fault.do in ("cut", "slow"):
            chosen = dice.sample(world.links, min(dice.choice((1, 1, 3)), len(world.links)))
            fault = replace(fault, links=tuple(dice.choice(((k.a, k.b), (k.b, k.a))) for k in chosen))
        if fault.do == "slow":
            return replace(fault, by_ms=tidy(self._unit * dice.choice((0.005, 0.05, 0.3, 3))))
        if fault.do == "partition":
            fault = replace(fault, nodes=tuple(dice.sample(everyone, dice.randrange(1, len(everyone)))))
        if fault.do in ("cut", "partition"):
            return replace(fault, one_way=dice.random() < 0.4)
        if fault.do in ("wipe", "rollback"):
            to_ms = min(tidy(dice.uniform(0, fault.at_ms)), fault.at_ms) if fault.do == "rollback" else 0
            return self._time(replace(fault, nodes=(dice.choice(self._forgetful),), to_ms=to_ms))
        one = dice.choice(dice.choice((self._sites, list(everyone))))
        fault = replace(fault, nodes=usually(dice, (one,), tuple(self._sites), tuple(everyone), share=0.1))
        if fault.do == "pause":
            return fault
        return self._time(replace(fault, write_survives=dice.random() < 0.5))

    def _time(self, fault: Fault) -> Fault:
        """Have a crash wait for a bad moment."""
        dice, node = self._dice, self._world.nodes[fault.nodes[0]]
        if len(fault.nodes) > 1 or dice.random() >= self._aimed or node.memories < 2 - node.endpoint:
            return fault
        at_sites: tuple[Moment, ...] = ("mid_step", "mid_step", "mid_sync", "mid_reconcile")
        at_relays: tuple[Moment, ...] = ("mid_step", "between_commits", "after_swap")
        when = dice.choice(at_sites if node.endpoint else at_relays)
        if when == "after_swap":
            return replace(fault, when=when, in_flight=dice.randint(1, min(node.memories // 2, 3)))
        return replace(
            fault, when=when, nth=dice.randint(1, 12 if when in ("mid_step", "mid_reconcile") else 2)
        )
