"""What a host has learnt from the roll call: who is there, who belongs elsewhere, and whether the run has ended."""

from functools import cached_property
from itertools import combinations
from typing import Final

from msgspec.structs import replace

from swapchain.cluster import roster
from swapchain.cluster.config import HostConfig
from swapchain.cluster.founding.greeting import (
    HAS_FORGOTTEN,
    PARTED,
    RESTORED,
    VERSION,
    Greeting,
    how_to_upgrade,
    mismatch,
)
from swapchain.cluster.map import Map
from swapchain.cluster.run_dir import fingerprint

_OTHER_DEFAULT: Final = (
    ". They differ only in protocol.commit. If an earlier release began the run, "
    "give --set protocol.commit=auto to each host that has an empty folder"
)


class Roll:
    """The caller sends `greeting`, passes each one that it gets to `hear`, and says how each call has ended."""

    def __init__(self, config: HostConfig, own: Greeting) -> None:
        self.heard: dict[int, Greeting] = {}  # the last greeting of each rank, even if it has gone since
        self.reached: set[int] = set()  # the ranks that answered the last call, and have not restarted since
        self.strangers: dict[int, Greeting] = {}  # they have the key, but another command or run
        self.mismatches: dict[int, str] = {}  # how those differ, and also those with another key
        self.forgotten: Greeting | None = None  # of a machine that had joined, and that this one lacks
        self.decided = Map()  # the latest map that this host has acted on
        self._config, self._own = config, own
        self._others = [rank for rank in roster.members(config.machines) if rank != config.rank]
        self._in_touch_until = float("-inf")
        self._failing_since: dict[int, float] = {}
        self._stops: dict[int, Greeting] = {}  # that were believed when they came
        self._disputed: tuple[list[Greeting], str] = (
            [],
            "",
        )  # the last `dispute`, with those that it was among

    @property
    def own(self) -> Greeting:
        return self._own

    @own.setter
    def own(self, greeting: Greeting) -> None:
        if greeting != self._own:
            self._own = replace(greeting, serial=self._own.serial + 1)

    def greeting(self, now: float) -> Greeting:
        """For any thread. A host that thaws may be called before it has had a turn in which to update `own`."""
        own = self._own
        return replace(own, in_touch=False) if own.in_touch and now >= self._in_touch_until else own

    def stay_in_touch(self, until: float, now: float) -> None:
        """A host that is in touch calls nobody. So when it loses touch, what it has heard of the others' is as old."""
        self._in_touch_until = until
        if self.own.in_touch and now >= until:
            self.heard = {rank: replace(one, in_touch=False) for rank, one in self.heard.items()}
        self.own = replace(self.own, in_touch=now < until)

    def follow(self, map: Map) -> None:
        """Learn of the machines that have joined or been drained, and put them into the host's config."""
        if map.joined or map.drained:
            self._take_roster(roster.as_in(map, self._config.machines))

    def _take_roster(self, machines: roster.Roster) -> None:
        if machines != (config := self._config).machines:
            config.machines = machines
            self._others = [rank for rank in roster.members(machines) if rank != config.rank]
            self.reached.intersection_update(self._others)

    def hear(self, rank: int, theirs: Greeting) -> bool:
        """Take the greeting of a host that has called or answered. True if it is a member of this cluster."""
        if not (difference := mismatch(self.own, rank, theirs)):
            self._learn_members(theirs)
            self.own = replace(self.own, first_format=min(self.own.first_format, theirs.first_format))
        elif theirs.is_forgotten_by(self.own):
            self.forgotten = theirs
        if rank not in self._others:
            return False
        if difference:
            its = theirs.identity.get("scenario")
            if its != self.own.identity.get("scenario") and its in self.scenarios:
                difference += _OTHER_DEFAULT
            if self._has_another_version(theirs) and _has_served(theirs):
                away = self.own.rank if theirs.in_touch else None
                difference += f". {how_to_upgrade(theirs.identity[VERSION], away)}"
            self.strangers[rank], self.mismatches[rank] = theirs, difference
            return False
        if rank not in self.heard or self.heard[rank].life != theirs.life:
            self.reached.discard(rank)
            self._failing_since.pop(rank, None)
        elif theirs.serial < self.heard[rank].serial:  # its own call has overtaken its answer
            theirs = self.heard[rank]
        self.strangers.pop(rank, None)
        self.mismatches.pop(rank, None)
        self.heard[rank] = theirs
        if self._is_a_stop(theirs):
            self._stops[rank] = theirs
        return True

    def _learn_members(self, theirs: Greeting) -> None:
        """An empty folder fits any history. But one that a restore has given up has no say in who the members are."""
        others = [one for rank, one in self.heard.items() if rank != theirs.rank]
        if theirs.known.restored and not any(one.in_touch for one in (self.own, *others)):
            founders = roster.founders(self._config.machines)
            self._take_roster(founders if self.own.rank < len(founders) else self._config.machines)
            self.heard = {rank: one for rank, one in self.heard.items() if rank in self._others}
        prevailing = (one for one in others if one.known.restored or one.in_touch)
        if theirs.in_touch or not any(one.has_parted_from(theirs) for one in prevailing):
            self.follow(theirs.known)

    def end_call(self, rank: int, answer: Greeting | None, now: float) -> None:
        """The answer is None if the call has failed."""
        if answer is None:
            self.strangers.pop(rank, None)
        if answer and self.hear(rank, answer):
            self.reached.add(rank)
            self._failing_since.pop(rank, None)
        else:
            self.reached.discard(rank)
            self._failing_since.setdefault(rank, now)

    def there(self) -> list[Greeting]:
        """Of this host and of those that it reaches, by rank."""
        return sorted((self.own, *map(self.heard.__getitem__, self.reached)), key=lambda one: one.rank)

    def missing(self) -> list[int]:
        return [rank for rank in self._others if rank not in self.reached]

    def why_missing(self) -> list[str]:
        return [
            f"{self._config.name([r])}, {self.mismatches.get(r, 'did not show up')}" for r in self.missing()
        ]

    def gives_way_to(self, rank: int) -> bool:
        """Of two hosts that disagree, the one that is in touch is right. Otherwise the first has the right command.

        That says nothing of its package or its folder's history, so there the larger side is right, and the first only
        breaks a tie. A backup that has just been restored is meant to replace the others, however many they are.
        """
        if self.mismatches[rank] == HAS_FORGOTTEN:
            return False
        if self.mismatches[rank] == RESTORED:
            return not any(one.in_touch for one in self.there())
        if self.strangers[rank].in_touch:
            return True
        if self._has_another_version(self.strangers[rank]):
            if _has_served(
                self.strangers[rank]
            ):  # `swapchain restart` can finish an upgrade only while all wait
                return False
            side = [other for other, theirs in self.strangers.items() if self._has_another_version(theirs)]
        elif self.mismatches[rank] == PARTED:
            side = [other for other in self.strangers if self.mismatches[other] == PARTED]
            side = [] if self.own.known.restored else side
        else:
            return rank == 0 and not any(one.in_touch for one in self.there())
        return 2 * len(side) + (0 in side) > len(self._others) + 1

    def dispute(self) -> str:
        """An empty or early folder has parted from neither of two histories, and cannot tell which was given up."""
        if (there := self.there()) != self._disputed[0]:
            self._disputed = there, self._dispute_among(there)
        return self._disputed[1]

    def _dispute_among(self, there: list[Greeting]) -> str:
        longest = max(there, key=lambda one: one.lineage.length)
        unconverted = combinations((one for one in there if one.inventory.old), 2)
        for one, other in (*((longest, each) for each in there), *unconverted):
            if one.has_parted_from(other):
                names = self._config.name(sorted((one.rank, other.rank)), "or")
                return f"{names}, has a folder from a history of this run that a restore gave up"
        return ""

    def result(self, life: int = 0) -> Greeting | None:
        """Of a host that knows how the run has finished, or that it has stopped with this `life` in its council."""
        finished = (one for one in (self.own, *self.heard.values()) if one.known.phase == "finished")
        stops = (self.own, *self._stops.values())
        stopped = (one for one in stops if self._is_stopped_with(one.known, life))
        return max((*finished, *stopped), key=lambda one: one.known.age(), default=None)

    @cached_property
    def scenarios(self) -> set[str]:
        """The scenario's fingerprint, also with today's default of `protocol.commit` and with the earlier one."""
        scenario = self._config.scenario
        commits = {scenario.protocol.commit, "auto", "confirmed"}
        protocols = (replace(scenario.protocol, commit=commit) for commit in commits)
        return {fingerprint(replace(scenario, protocol=protocol)).hex() for protocol in protocols}

    def _has_another_version(self, theirs: Greeting) -> bool:
        return theirs.identity.get(VERSION) != self.own.identity.get(VERSION)

    def _is_stopped_with(self, map: Map, life: int) -> bool:
        return map.phase == "stopped" and map.lives.get(self.own.rank) == life

    def _is_a_stop(self, theirs: Greeting) -> bool:
        """A run that rewinds stops by a decision, which holds for all.

        Any other cluster stops without its council, so that `down` needs no majority. The host that says so may
        therefore have stopped alone while it was cut off, and its folder says the same at its next start.
        """
        if theirs.known.phase != "stopped":
            return False
        return theirs.known.rewinds or (
            theirs.ended_by is not None and not theirs.is_outlived_by(self.decided)
        )


def _has_served(one: Greeting) -> bool:
    return bool(one.known.generation) and not one.known.rewinds
