"""One host's choice of a council, and of the map that it acts on, with no socket, file, thread or clock.

At each turn the caller asks `choose`, and joins another council if that says so. Once it is in one, it stores the map
that `confirmed` returns, and acts on the one that `follow` returns.

`now` is the council's clock, which counts on while the machine is frozen, so it gives the age of what a host knows.
`waited_s` leaves a freeze out, since a frozen host has not been listening.
"""

from math import inf
from typing import Final

from msgspec.structs import replace

from swapchain.cluster import roster
from swapchain.cluster.config import HostConfig
from swapchain.cluster.council.core import Council
from swapchain.cluster.founding.doubts import Doubts
from swapchain.cluster.founding.first_map import old_cluster, with_what_is_held
from swapchain.cluster.founding.greeting import PARTED, Greeting
from swapchain.cluster.founding.inventory import Inventory
from swapchain.cluster.founding.roll import Roll
from swapchain.cluster.map import FolderAtStart, Map, Report, Review
from swapchain.errors import BadInput

# The name of the first council of an earlier release's folders, on which hosts can agree without hearing all others.
CONVERTED: Final = "converted"

# In wall seconds.
_LISTEN_TO_CONVERT: Final = 10.0
_LISTEN: Final = 2.0  # a host that has just started waits so long for those that it does not hear
_CUT_OFF_AFTER: Final = 4.0  # without a right to serve. A change of leader takes less

HostsCouncil = Council[Map, Map, Report]


class Founder:
    def __init__(self, config: HostConfig, roll: Roll, doubts: Doubts) -> None:
        self.first = Map()  # which names the chosen council. That goes on from it, if it has decided nothing
        self.right_until = -inf  # by `now`, with the last map that `follow` has returned
        found = roll.own.inventory
        self.folder = FolderAtStart(
            found.kind, bool(roll.own.logged), found.continuity
        )  # for the host's report
        self._config, self._roll, self._doubts = config, roll, doubts
        self._led_at = self._led_after_s = -inf  # when it last had a right, by either clock

    def choose(self, waited_s: float) -> bool:
        """True if the host is to leave its council, if it has one, for that of `first`."""
        self._doubts.check_nobody_is_forgotten()
        if self._roll.own.in_touch:
            return False
        self._doubts.check_history_is_not_given_up()
        if not (first := self._first_map(waited_s)):
            return False
        before, self.first = self.first, first
        return first.council != before.council

    def confirmed(self, council: HostsCouncil, now: float, waited_s: float) -> Map | None:
        """The council's map, if it is reviewed and the host has a right to serve."""
        if now >= council.reporter.right_until or not council.state.council:
            return None
        if self._roll.own.inventory.is_given_up_by(council.state):
            raise BadInput(f"turned away from the run: its leader {PARTED}")
        self._led_at, self._led_after_s = now, waited_s
        return council.state if _is_reviewed(council) else None

    def follow(
        self, council: HostsCouncil, stored: Map, logged: int, now: float, waited_s: float, slack_s: float = 0.0
    ) -> Map:  # fmt: skip
        """The map to act on, which is blank until it has counted this host in. `logged` is as in `Greeting`.

        A run that rewinds acts only on a map that is stored, and only until it has waited long for a right, or for
        `slack_s` more. Any other cluster keeps its last map, and its sites look at the right before each answer.
        """
        roll, rewinds = self._roll, self._config.rewinds
        if rewinds:
            roll.decided = stored
        elif council.reporter.right_until > -inf and _is_reviewed(council):
            roll.decided = council.state
        map = roll.decided
        borne_s = _CUT_OFF_AFTER * max(map.patience, council.replica.stretch.factor) + slack_s
        roll.stay_in_touch(self._led_at + borne_s, now)
        roll.own = replace(
            roll.own, known=replace(stored, shards=()) if stored.rewinds else stored, logged=logged,
            inventory=Inventory() if roll.own.in_touch else roll.own.inventory,
        )  # fmt: skip
        counted = map.lives.get(self._config.rank) == council.replica.life
        if counted and _is_reviewed(council):
            self.right_until, self.folder = council.reporter.right_until, FolderAtStart()
        if rewinds:
            return map if counted and waited_s < self._led_after_s + borne_s else Map()
        return map if self.right_until > -inf else Map()

    def _first_map(self, waited_s: float) -> Map | None:
        """That of the council at work, or else the latest that any machine knows, if its council can go on."""
        roll, there = self._roll, self._roll.there()
        latest = max(there, key=lambda one: (one.in_touch, one.known.age(), len(one.known.history)))
        known, fits = latest.known, latest.known.hosts_file == roll.own.identity["hosts file"]
        if latest.in_touch:
            return known if fits and latest.logged else None
        if roll.dispute() or not self._doubts.allow_a_start(waited_s):
            return None
        has_files = any(
            one.logged >= known.lineage.length and one.known.council == known.council for one in there
        )
        if fits and has_files and all(known.lineage.includes(one.inventory.lineage) for one in there):
            return known if not roll.missing() or waited_s > _LISTEN else None
        return self._found(known, there, waited_s)

    def _found(self, known: Map, there: list[Greeting], waited_s: float) -> Map | None:
        """A new council takes every machine, or as many as an earlier release needed for a start."""
        config, name = self._config, f"{there[0].life:016x}"
        inventories = {one.rank: one.inventory for one in there}
        old = old_cluster(inventories, len(config.machines))
        converts = old.has_reservations() and not any(its.lineage.length for its in inventories.values())
        has_waited = waited_s > min(_LISTEN_TO_CONVERT, config.join_timeout / 2)
        if self._roll.missing() and not (converts and old.knows_enough() and has_waited):
            return None
        if config.run_id and not (known.history or config.rewinds):
            raise BadInput(
                "no machine has its folder of this run any more; choose another --out for a new one, "
                "or restore a backup on the first machine"
            )
        decided = max(max(one.known.lineage.length, one.logged) for one in there)
        first = replace(
            known, history=known.history + name[len(known.history) :], council=CONVERTED if converts else name,
            hosts_file=self._roll.own.identity["hosts file"], rewinds=config.rewinds,
            phase="gathering", lives={}, health={}, rewinding=replace(known.rewinding, records={}),
            review=Review(outdated=any(one.lineage.length > decided for one in there)),
        )  # fmt: skip
        first = roster.put_into(first, config.machines)
        return first if config.rewinds else with_what_is_held(first, inventories, config.scenario)


def _is_reviewed(council: HostsCouncil) -> bool:
    """A run that rewinds needs no review, since it has confirmed nothing to anybody outside."""
    return council.state.rewinds or council.state.review.era == council.era.term
