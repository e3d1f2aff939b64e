"""The ledgers that are checked together, as columns by number, and how a finding about one is reported."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from swapchain.audit.context import RunContext
from swapchain.audit.findings import Findings, Heading, Provisional
from swapchain.audit.groups import Numbering
from swapchain.audit.rows import NEVER, RowIndex, Rows
from swapchain.audit.traces import TraceState
from swapchain.formats.entries import ID_NODES

Message = Callable[[int], str]


class LedgerRows(NamedTuple):
    """All that is known of some requests and their pairs."""

    entries: Rows  # `ENTRY`, with those of one stream in order
    told: Rows  # `TOLD`, with those of one end in order
    ends: Rows
    misses: Rows


def ledger_keys(nodes: Rows, peers: Rows) -> Rows:
    keys: Rows = np.minimum(nodes, peers).astype(np.int64) * ID_NODES + np.maximum(nodes, peers)
    return keys


class Ledgers:
    """A column by ledger and end has the sequencer's value first."""

    def __init__(
        self,
        context: RunContext,
        trace_states: list[TraceState],
        keys: Rows,
        findings: Findings,
        provisional: Provisional,
    ) -> None:
        self.context, self.findings, self.provisional = context, findings, provisional
        self._index, self.nodes = RowIndex(keys), np.column_stack(np.divmod(keys, ID_NODES))
        self.trace_states = [(trace_states[a], trace_states[b]) for a, b in self.nodes.tolist()]
        self.incarnations = self._column(lambda state: len(state.boots))
        self.last_boot = self._column(lambda state: state.boots[-1] if state.boots else -NEVER)
        self.gaps = self._column(lambda state: len(state.gaps)) > 0
        self.lost_at = np.full(len(keys), -NEVER)  # when both disks were last lost together
        self.drained = np.ones(len(keys), bool)  # whether its requests have had all the time that they need
        self.heard = np.full((len(keys), 2), -NEVER)  # when the last outcome that the end was told was agreed
        self.patient = False  # whether that is so even if the run's drain gave up
        # By `2 * incarnation + end`: when it first accepted a submission, and when the last that it accepted was made.
        self.serving: list[dict[int, tuple[int, int]]] = [{} for _ in keys]
        self._gone: list[tuple[Rows, Rows]] = []

    def _column(self, value: Callable[[TraceState], int]) -> Rows:
        return np.array([(value(a), value(b)) for a, b in self.trace_states], np.int64).reshape(-1, 2)

    def __len__(self) -> int:
        return len(self.nodes)

    def of(self, rows: Rows, peer: str) -> tuple[Rows, Rows]:
        """Each row's ledger, and which end of it the row's node is."""
        nodes, peers = rows["node"], rows[peer]
        return self._index.find(ledger_keys(nodes, peers)), (nodes > peers).astype(np.int64)

    def name(self, ledger: int, end: int) -> str:
        return self.context.name(self.nodes[ledger, end])

    def about(self, ledger: int, text: str) -> str:
        return f"ledger of {self.name(ledger, 0)} and {self.name(ledger, 1)}: {text}"

    def flag(
        self,
        heading: Heading,
        wrong: Rows,
        ledger: Rows,
        times: Rows,
        message: Message,
        into: Findings | None = None,
    ) -> None:
        (into or self.findings).flag(heading, wrong, times, lambda i: self.about(ledger[i], message(i)))

    def flag_unfinished(
        self, heading: Heading, wrong: Rows, ledger: Rows, times: Rows, message: Message
    ) -> None:
        """What more time could have put right."""
        self.flag(
            heading, wrong, ledger, times, message, None if self.patient else self.provisional.unfinished
        )

    def flag_untold(
        self, heading: Heading, wrong: Rows, ledger: Rows, end: int, agreed: Rows, message: Message
    ) -> None:
        """An end hears the sequencer's entries in order, so once it has heard a later one, no more time would help."""
        passed = agreed < self.heard[ledger, end]
        self.flag(heading, wrong & passed, ledger, agreed, message)
        self.flag_unfinished(heading, wrong & ~passed, ledger, agreed, message)

    def note_gone(self, ledger: Rows, identities: Rows) -> None:
        """Requests and pairs that an end was told of, and that were then lost with both disks."""
        self._gone.append((ledger, identities))

    def skip_gone(self) -> None:
        ledger, identities = map(np.concatenate, zip(*self._gone, strict=True))
        what = "requests and pairs that were lost with both ends' disks"
        if self.context.facts is None:
            what += ", or came after those were copied"
        for number, count in enumerate(
            np.bincount(ledger[Numbering(ledger, identities).is_first()]).tolist()
        ):
            self.findings.skip(self.about(number, what), count)
