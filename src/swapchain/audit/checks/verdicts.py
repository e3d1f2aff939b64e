"""Checks a ledger's undelivered pairs: the ends never differ by choice, and each pair gets a verdict."""

from typing import NamedTuple

from swapchain.audit.checks.disturbances import FaultMap, machine_trouble
from swapchain.audit.checks.ends import End
from swapchain.audit.checks.notifications import Notifications
from swapchain.audit.checks.request_history import RequestHistories, RequestHistory, VoidEntry
from swapchain.audit.findings import Heading, ms
from swapchain.audit.rows import HEARD_ALL, HEARD_COMMIT, NEVER
from swapchain.formats import entries as e


class Miss(NamedTuple):
    """A `MISS` row."""

    chain: int
    node: int
    far: int
    expiry: int
    heard: int
    faulted: bool


class Verdicts:
    """Of two values, the first is the sequencer's."""

    def __init__(
        self,
        notifications: Notifications,
        histories: RequestHistories,
        misses: list[Miss],
        circuits: dict[int, int],
        faults: FaultMap,
        resumed: int,
    ) -> None:
        """`circuits` is by pair, for those that a circuit made. `resumed` is when a host last took up its folder."""
        self._histories, self._notifications, self._ledger = histories, notifications, histories.ledger
        self._context = context = histories.ledger.context
        self._misses, self._faults = {miss.chain: miss for miss in misses}, faults
        self._circuits = circuits
        # A host that stops cuts chains short with no fault in its log, and may lose its count of late messages.
        self._punctual_from = resumed if context.drained and not machine_trouble(context) else NEVER

    def check(self, chain: int, both: tuple[End, End]) -> None:
        """For a pair that is not delivered, and that opened at some end or is void."""
        # An end that has restarted since a circuit was planned has forgotten it, and all its later pairs.
        planned = self._context.made_at(self._circuits.get(chain, chain))
        if planned <= self._ledger.lost_at:
            return
        void, miss = self._histories.voided.get(chain), self._misses.get(chain)
        opened = [end for end in both if end.opened < NEVER]
        history = self._histories.requests.get(opened[0].request) if opened else None
        if miss and miss.heard == HEARD_COMMIT and self._falls_back(history):
            faulted = self._faults.on_nodes([miss.node], self._context.made_at(chain), miss.expiry)
            miss = miss._replace(heard=HEARD_ALL, faulted=faulted)
        if miss:
            self._check_miss(miss, planned, "opened" if opened else "is void, and had its commit")
        elif void and len(opened) != 1:
            self._check_void(chain, both, planned, void)
        if history and history.last_entry < NEVER:
            self._check_verdict(chain, both, planned, history, void)

    def _falls_back(self, history: RequestHistory | None) -> bool:
        """Whether the commit is all that an end needs, since the request takes a `leased` pair too."""
        if history is None or history.entry is None or not self._context.strict:
            return False
        return not history.entry.confirmed and self._context.scenario.protocol.commit != "confirmed"

    def _report(self, heading: Heading, chain: int, time: int, message: str) -> None:
        self._ledger.report(heading, time, f"pair {chain} {message}")

    def _restarted(self, side: int, after: int, by: int = NEVER) -> bool:
        """Whether this end may have lost what it had in memory in that time."""
        trace_state = self._ledger.trace_states[side]
        lost = any(start <= by and after <= stop for start, stop in trace_state.gaps)
        return lost or any(after <= boot <= by for boot in trace_state.boots[1:])

    def _check_miss(self, miss: Miss, planned: int, happened: str) -> None:
        heard = miss.heard == HEARD_ALL
        lossy = self._context.scenario.channel.loss > 0 and not heard
        if miss.faulted or lossy or planned <= self._punctual_from:
            return
        here, there = self._context.name(miss.node), self._context.name(miss.far)
        but = f"{here} had its commit in time" if heard else "no fault, loss or late message explains it"
        self._report(
            "use", miss.chain, miss.expiry, f"{happened} at {there} only, by {ms(miss.expiry)}, but {but}"
        )

    def _check_void(self, chain: int, both: tuple[End, End], planned: int, void: VoidEntry) -> None:
        """Both ends heard enough, or neither did."""
        since = [planned if end.opened == NEVER else end.opened for end in both]
        # After a gap in a trace, an entry may have been agreed later than is assumed.
        by = NEVER if any(trace_state.gaps for trace_state in self._ledger.trace_states) else void.agreed
        if any(self._restarted(side, since[side], by) for side in (0, 1)):
            return
        if both[0].opened < NEVER:
            self._report(
                "outcome",
                chain,
                void.agreed,
                "opened at both ends and is void, but neither end has crashed since",
            )
            return
        # An end records nothing when it takes up a measured pair, so a pause or a stall may have come between.
        measured = [end for end in both if end.grade == e.MEASURED]
        if measured and (
            planned <= self._punctual_from
            or not all(end.joined for end in measured)
            or self._faults.on_nodes(list(self._ledger.nodes), planned, measured[0].expiry)
        ):
            return
        self._report(
            "outcome", chain, void.agreed, "is void, but neither end missed it, or has crashed since"
        )

    def _check_verdict(
        self, chain: int, both: tuple[End, End], planned: int, history: RequestHistory, void: VoidEntry | None
    ) -> None:
        if void is None or void.place > history.last_entry:
            forgotten = all(
                self._restarted(side, end.opened) for side, end in enumerate(both) if end.opened < NEVER
            )
            if self._context.strict and both[1].opened == NEVER and not both[0].unknown_there:
                forgotten = forgotten and self._restarted(1, planned)
            if not forgotten:
                self._report(
                    "outcome",
                    chain,
                    history.settled,
                    f"opened, but request {history.id} ended before it had a verdict",
                )
            return
        for side, node in enumerate(self._ledger.nodes):
            told = self._notifications.voided[side].get(chain, NEVER)
            if self._ledger.lost_at < history.told[side] < told and not self._restarted(side, planned):
                who = self._context.name(node)
                self._report(
                    "outcome",
                    chain,
                    history.settled,
                    f"is void, but {who} was told that request {history.id} had ended first",
                )
