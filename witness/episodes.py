"""Sequences of machine faults, drawn from a seed or fixed. Nothing here depends on timing.

An episode starts from a whole cluster and brings every machine back. At most one folder, or one site's disk, is old
or empty in it, which is the most that the manual allows at a time.
"""

import random
from collections.abc import Callable
from typing import NamedTuple

GAPS_S = [0, 0, 0.05, 0.3, 1, 2.5]
GONE_S = 4  # long enough for the others to go on without a machine
NODE_FAULTS = ["kill", "moment", "pause", "partition", "cut"]


class Step(NamedTuple):
    """`MachineDriver` has a method for each value of `do`."""

    do: str
    ranks: tuple[int, ...] = ()
    how: str = ""
    then_s: float = 0
    others: tuple[int, ...] = ()  # the far side of a cut

    def __str__(self) -> str:
        far = ["from", *self.others] * bool(self.others)
        return " ".join(map(str, [self.do, *self.ranks, *far, self.how])).strip()


class _Episode:
    def __init__(self, rng: random.Random, hosts: int, cuts: bool) -> None:
        self.rng, self.cuts = rng, cuts
        self.states = ["running"] * hosts
        self.is_cut = False
        self.steps: list[Step] = []
        self.loser: int | None = rng.randrange(hosts)  # the only machine that may lose its folder

    def draw(self) -> list[Step]:
        rng = self.rng
        if rng.random() < 0.2:
            self.loser = None
            self._add("node_fault", how=rng.choice(["wipe", "rollback"]))
        elif rng.random() < 0.4:
            self._add("node_fault", how=rng.choice(NODE_FAULTS))
        if self.loser is not None and rng.random() < 0.6:
            self._add("back_up", self.loser)
        if rng.random() < 0.5:
            self._leave_some_behind()
        for _ in range(rng.randint(0 if self.steps[-1:] and self._in("dead") else 2, 5)):
            self._any_step()
        alive = self._in("running", "paused")
        if self.loser is not None and self.loser in alive and rng.random() < 0.7:
            self._add("kill", *sorted({self.loser, rng.choice(alive)}), becomes="dead")
        while self.is_cut or self._in("paused", "dead"):
            self._bring_one_back()
        return self.steps

    def _leave_some_behind(self) -> None:
        """A few machines miss what the others do next, and then most of those die."""
        hosts = len(self.states)
        behind = self._some([r for r in range(hosts) if r != self.loser], max(1, (hosts - 1) // 2))
        if self.cuts and self.rng.random() < 0.5:
            self._cut(behind, [rank for rank in range(hosts) if rank not in behind])
        else:
            self._add("pause", *behind, becomes="paused")
        self._add("expect_progress", then_s=GONE_S)
        ahead = [rank for rank in range(hosts) if rank not in behind]
        dying = [rank for rank in ahead if rank == self.loser or self.rng.random() < 0.8]
        if dying:
            self._add("kill", *dying, becomes="dead")

    def _any_step(self) -> None:
        rng, running, alive = self.rng, self._in("running"), self._in("running", "paused")
        match rng.choice(["pause", "kill", "cut", "cancel", "back", "back", "back_up", "site", "expect"]):
            case "pause" if running:
                self._add(
                    "pause", *self._some(running), becomes="paused", then_s=rng.choice([0.3, 1, GONE_S])
                )
            case "kill" if alive:
                self._add("kill", *self._some(alive), becomes="dead")
            case "cut" if self.cuts:
                ranks = list(range(len(self.states)))
                near = self._some(ranks, len(ranks) // 2)
                far = [rank for rank in ranks if rank not in near]
                self._cut(near, far if rng.random() < 0.7 else self._some(far))  # some may still reach both
            case "cancel" if running:
                how = rng.choice(["site", "machine"])
                self._add(
                    "cancel_and_kill", rng.choice(running), how=how, becomes="dead" * (how == "machine")
                )
            case "back_up":
                self._add("back_up", rng.randrange(len(self.states)))
            case "site" if running:
                self._add("kill_site", rng.choice(running))
            case "expect" if self.is_cut or len(running) < len(self.states):
                self._add("expect_progress")
            case _ if self.is_cut or len(running) < len(self.states):
                self._bring_one_back()
            case _:
                self._any_step()

    def _bring_one_back(self) -> None:
        rank = self.rng.choice([*self._in("paused", "dead"), *[None] * self.is_cut])
        if rank is None:
            self.is_cut = False
            self._add("mend")
        elif self.states[rank] == "paused":
            self._add("resume", rank, becomes="running")
        else:
            folders = (
                ["intact", "empty", "backup", "backup", "any backup"] if rank == self.loser else ["intact"]
            )
            gap = self.rng.choice([0, 0, 1, GONE_S, GONE_S])  # a host takes a second or two to start
            self._add("start", rank, how=self.rng.choice(folders), becomes="running", then_s=gap)
        if self.rng.random() < 0.3:
            self._add("expect_progress")

    def _cut(self, near: list[int], far: list[int]) -> None:
        self.is_cut = True
        how = self.rng.choice(["", "", "", "", "outward", "inward"])  # the packets that are lost, if not all
        self.steps.append(Step("cut", tuple(near), how, self.rng.choice([0.3, 1, GONE_S]), tuple(far)))

    def _add(
        self, do: str, *ranks: int, how: str = "", becomes: str = "", then_s: float | None = None
    ) -> None:
        self.steps.append(Step(do, ranks, how, self.rng.choice(GAPS_S) if then_s is None else then_s))
        for rank in ranks:
            self.states[rank] = becomes or self.states[rank]

    def _in(self, *states: str) -> list[int]:
        return [rank for rank, state in enumerate(self.states) if state in states]

    def _some(self, ranks: list[int], most: int | None = None) -> list[int]:
        count = self.rng.choice([1, self.rng.randint(1, most or len(ranks))])
        return sorted(self.rng.sample(ranks, count))


def draw(seed: int, count: int, hosts: int, cuts: bool) -> list[list[Step]]:
    return [_Episode(random.Random(f"{seed} episode {n}"), hosts, cuts).draw() for n in range(count)]


def _stale_mirror(home: int, others: list[int]) -> list[list[Step]]:
    """A machine comes back from a backup, and first meets one that slept through its newest writes."""
    episodes = []
    for asleep in others:
        awake = [rank for rank in others if rank != asleep]
        episodes.append(
            [
                Step("back_up", (home,)),
                Step("pause", (asleep,), then_s=GONE_S),
                Step("expect_progress"),
                Step("kill", (home, *awake)),
                Step("resume", (asleep,)),
                Step("start", (home,), "backup", then_s=2 * GONE_S),
                *(Step("start", (rank,), "intact") for rank in awake),
            ]
        )
    return episodes


def _late_use(home: int, others: list[int]) -> list[list[Step]]:
    """A machine is paused while a pair is open, and is sent a use once the other end has been refused."""
    return [[Step("pause", (rank,), then_s=GONE_S), Step("resume", (rank,))] for rank in [home, *others] * 3]


def _late_restart(home: int, others: list[int]) -> list[list[Step]]:
    """A machine is paused while a pair is open. It wakes to find that the others, which went on, are only starting."""
    episodes = []
    for asleep in [home, *others]:
        awake = tuple(rank for rank in [home, *others] if rank != asleep)
        episodes.append(
            [
                Step("pause", (asleep,), then_s=GONE_S),
                Step("kill", awake),
                *(Step("start", (rank,), "intact", then_s=2) for rank in awake),
                Step("resume", (asleep,)),
            ]
        )
    return episodes


def _lost_cancel(home: int, others: list[int]) -> list[list[Step]]:
    """A site is killed as soon as it has answered a cancel."""
    return [[Step("cancel_and_kill", (rank,), "site", then_s=1) for rank in [home, *others] * 2]]


# Each is given the machine of the island's first site, and the other machines.
STORIES: dict[str, Callable[[int, list[int]], list[list[Step]]]] = {
    "stale-mirror": _stale_mirror,
    "late-use": _late_use,
    "late-restart": _late_restart,
    "lost-cancel": _lost_cancel,
}
