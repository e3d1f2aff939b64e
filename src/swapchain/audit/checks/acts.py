"""What the ends of some ledgers were told, one kind of record at a time."""

from collections.abc import Iterable
from functools import cached_property

import numpy as np

from swapchain.audit.checks.ledger_set import Ledgers, Message
from swapchain.audit.findings import Heading, ms
from swapchain.audit.rows import NEVER, Rows, pick

Rule = tuple[Heading, Rows, Message]  # where it is broken, and what stands against such a row


class Acts:
    def __init__(self, ledgers: Ledgers, told: Rows, kind: int, only: Rows | None = None) -> None:
        self._ledgers = ledgers
        self.at = np.flatnonzero(told["kind"] == kind) if only is None else only  # their places in `told`
        self.rows = rows = told.take(self.at)
        self.ledger, self.end = ledgers.of(rows, "b")
        self.time, self.id, self.incarnation = rows["time"], rows["id"], rows["life"].astype(np.int64)
        self.before_loss = self.time <= ledgers.lost_at.take(self.ledger)

    def check(self, what: Message, rules: Iterable[Rule]) -> None:
        """Reports the first rule that each act breaks, unless its ledger has since been lost."""
        sound = np.ones(len(self.rows), bool)
        for heading, broken, but in rules:
            self._flag(heading, broken & sound & ~self.before_loss, what, but)
            sound &= ~broken
        self.note_gone(~sound & self.before_loss)

    def _flag(self, heading: Heading, wrong: Rows, what: Message, but: Message) -> None:
        def message(i: int) -> str:
            who = self._ledgers.name(self.ledger[i], self.end[i])
            return f"{who} was told at {ms(self.time[i])} that {what(i)}, but {but(i)}"

        self._ledgers.flag(heading, wrong, self.ledger, self.time, message)

    def note_gone(self, gone: Rows) -> None:
        self._ledgers.note_gone(pick(self.ledger, gone), pick(self.id, gone))

    def not_before(self, agreed: Rows) -> Rule:
        def but(i: int) -> str:
            return (
                f"it was on both disks only at {ms(agreed[i])}"
                if agreed[i] < NEVER
                else "it was never on both disks"
            )

        return "outcome", self.time < agreed, but


class Deliveries(Acts):
    @cached_property
    def positions(self) -> Rows:
        positions: Rows = self.rows["a"] + (self.rows["c"].astype(np.int64) << 16)
        return positions

    def what(self, i: int) -> str:
        return f"pair {self.id[i]} was delivered at place {self.positions[i]}"
