"""Sequences of machine faults, drawn from a seed or fixed. Nothing here depends on timing.

An episode starts from a whole cluster and brings every machine back. At most one folder, or one site's disk, is old
or empty in it, which is the most that the manual allows at a time.
"""

import random
from collections.abc import Callable, Iterator
from itertools import cycle
from typing import NamedTuple

GAPS_S = [0, 0, 0.05, 0.3, 1, 2.5]
GONE_S = 4  # long enough for the others to go on without a machine
TAKEOVER_S = 3  # the default of `--take-over-after`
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

    def draw_mishaps(self) -> list[Step]:
        """One machine is told to stop, or killed. Around its takeover, the others have faults that pass."""
        rng, lost = self.rng, self.rng.randrange(len(self.states))
        if how := rng.choice(["", "host", "every process"]):
            self._add("terminate", lost, how=how, becomes="dead")
        else:
            self._mishap()
            self._add("kill", lost, becomes="dead")
        for _ in range(rng.randint(3, 6)):
            self._mishap()
        self.loser = lost
        while self.is_cut or self._in("dead"):
            self._bring_one_back(expect=False)
        return self.steps

    def _mishap(self) -> None:
        rng, rank = self.rng, self.rng.choice(self._in("running"))
        match rng.choice(["reset", "disk", *["wire"] * self.cuts]):
            case "reset":
                self._add("reset", rank)
            case "disk":
                self._add("fail_disk", rank, then_s=rng.choice([0.05, 0.5, 2, GONE_S]))
                self._add("heal_disk", rank)
            case _:
                self._cut([rank], self._some([other for other in range(len(self.states)) if other != rank]))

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

    def _bring_one_back(self, expect: bool = True) -> None:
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
        if self.rng.random() < 0.3 and expect:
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
    """Half as many with mishaps follow."""

    def episode(number: int) -> _Episode:
        return _Episode(random.Random(f"{seed} episode {number}"), hosts, cuts)

    return [episode(n).draw() for n in range(count)] + [episode(n).draw_mishaps() for n in range(1, count, 2)]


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


def _turns(home: int, others: list[int]) -> Iterator[tuple[int, list[int]]]:
    """Each machine in turn, with the rest. So the one that was last taken over, and has no nodes, is never next."""
    ranks = [home, *others]
    return cycle((rank, ranks[place + 1 :] + ranks[:place]) for place, rank in enumerate(ranks))


def _takeover_return(home: int, others: list[int]) -> list[list[Step]]:
    """A machine is taken over, and then wakes, or starts with its own, an old or an empty folder."""
    episodes = []
    for how, (lost, _) in zip(
        ["asleep", "intact", "backup", "empty", "asleep"], _turns(home, others), strict=False
    ):
        away, back = Step("kill", (lost,)), Step("start", (lost,), how)
        if how == "asleep":
            away, back = Step("pause", (lost,)), Step("resume", (lost,))
        episodes.append([Step("back_up", (lost,), then_s=1), away, Step("expect_takeover"), back])
    return episodes


def _takeover_edge(home: int, others: list[int]) -> list[list[Step]]:
    """A machine wakes or starts again just as the others decide, or one of those is paused just then."""
    turns, episodes = _turns(home, others), []
    for late_s, (lost, _) in zip([-0.2, 0, 0.1, 0.3, 0.8], turns, strict=False):
        episodes.append([Step("pause", (lost,), then_s=TAKEOVER_S + late_s), Step("resume", (lost,))])
    for (late_s, how), (lost, _) in zip(
        [(-1.2, "empty"), (-0.7, "backup"), (-0.2, "intact")], turns, strict=False
    ):
        kill = Step("kill", (lost,), then_s=TAKEOVER_S + late_s)
        episodes.append([Step("back_up", (lost,), then_s=1), kill, Step("start", (lost,), how)])
    for (late_s, for_s), (lost, rest) in zip(
        [(0, 1), (0.1, 2 * TAKEOVER_S), (0.6, 2 * TAKEOVER_S)], turns, strict=False
    ):
        episodes.append(
            [
                Step("pause", (lost,), then_s=TAKEOVER_S + late_s),
                Step("pause", (min(rest),), "at once", then_s=for_s),
                Step("resume", (lost,), then_s=2),
                Step("resume", (min(rest),)),
            ]
        )
    return episodes


def _second_loss(home: int, others: list[int]) -> list[list[Step]]:
    """Another machine dies during a takeover or after it. Either of the two comes back with an old or empty folder."""
    turns, episodes = _turns(home, others), []
    folders = [("intact", "empty"), ("empty", "intact"), ("intact", "backup"), ("backup", "intact")] * 2
    for number, late_s in enumerate([0.2, 0.5, 0.9, 1.3, 1.7, 0.1, 2.2, 3]):
        (lost, rest), (its, seconds) = next(turns), folders[number]
        second = rest[number // 2 % len(rest)]
        episodes.append(
            [
                Step("back_up", (lost,)),
                Step("back_up", (second,), then_s=1),
                Step("kill", (lost,), then_s=TAKEOVER_S + late_s),
                Step("kill", (second,)),
                Step("start", (second,), seconds, then_s=2 * GONE_S),
                Step("start", (lost,), its),
            ]
        )
    lost, (second, *_) = next(turns)
    losses = [step for rank in (lost, second) for step in (Step("kill", (rank,)), Step("expect_takeover"))]
    return [*episodes, [*losses, Step("start", (second,), "empty"), Step("start", (lost,), "intact")]]


def _takeover_restart(home: int, others: list[int]) -> list[list[Step]]:
    """After a takeover all the heirs stop. They start alone, or the lost machine first meets a backup of one."""
    turns, episodes = _turns(home, others), []
    for how, (lost, _) in zip(["down", "blackout"], turns, strict=False):
        alone = [Step("expect_takeover")] * (len(others) > 2)  # of three machines, a start needs all
        taken = [Step("kill", (lost,)), Step("expect_takeover")]
        episodes.append([*taken, Step("restart", how=how), *alone, Step("start", (lost,), "intact")])
    for asleep, (lost, (old, *rest)) in zip([False, True], turns, strict=False):
        episodes.append(
            [
                Step("back_up", (old,)),
                Step("pause" if asleep else "kill", (lost,)),
                Step("expect_takeover"),
                Step("kill", (old, *rest)),
                Step("resume", (lost,)) if asleep else Step("start", (lost,), "intact"),
                Step("start", (old,), "backup", then_s=3 * GONE_S),
                *(Step("start", (rank,), "intact") for rank in rest),
            ]
        )
    return episodes


def _takeover_cut(home: int, others: list[int]) -> list[list[Step]]:
    """A machine that still runs is cut off, both ways or one, for longer than a takeover takes or just as long."""
    turns, episodes = _turns(home, others), []
    lost, rest = next(turns)
    episodes.append([Step("cut", (lost,), others=tuple(rest)), Step("expect_takeover"), Step("mend")])
    cuts = [("outward", 10), ("inward", 10), ("", TAKEOVER_S), ("outward", TAKEOVER_S + 0.2)]
    for (how, for_s), (lost, rest) in zip(cuts, turns, strict=False):
        episodes.append([Step("cut", (lost,), how, for_s, tuple(rest)), Step("mend")])
    return episodes


# Each is given the machine of the island's first site, and the other machines.
STORIES: dict[str, Callable[[int, list[int]], list[list[Step]]]] = {
    "stale-mirror": _stale_mirror,
    "late-use": _late_use,
    "late-restart": _late_restart,
    "lost-cancel": _lost_cancel,
    "takeover-return": _takeover_return,
    "takeover-edge": _takeover_edge,
    "second-loss": _second_loss,
    "takeover-restart": _takeover_restart,
    "takeover-cut": _takeover_cut,
}
