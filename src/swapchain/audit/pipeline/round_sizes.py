"""Where to end rounds so that no ledger is long in any. A request takes about 3 kB while its ledger is checked."""

from collections.abc import Iterator
from pathlib import Path
from typing import Final

from swapchain.audit.context import RunContext
from swapchain.audit.pipeline.checkpoint import Checkpoint, horizon
from swapchain.audit.pipeline.frames import plain_size
from swapchain.audit.pipeline.workers import unread
from swapchain.audit.traces import time_at
from swapchain.files.presence import matching
from swapchain.formats.records import SIZE

_RECORDS_A_SITE: Final = 300_000  # in one round, which is about 30,000 requests
_RECORDS_A_NODE: Final = 2_000  # or so many for each node, whose check takes less memory than the node did


def round_ends(
    context: RunContext, checkpoint: Checkpoint, home: Path, until: int, live: bool = False
) -> Iterator[tuple[int, int]]:
    """The times before `until`, each with about how many records its round reads.

    The caller holds each round, and keeps its rows in `home`, before it takes the next.
    A `live` one is half as long, since the nodes and the writer of its tables need memory beside it.
    """
    folder, shortest = context.folder, horizon(context, context.usual_wait)
    while True:
        records = {state.node: unread(folder, state) for state in checkpoint.trace_states}
        sites = [state for state in checkpoint.trace_states if context.endpoint[state.node]]
        busiest = max(sites, key=lambda state: records[state.node], default=None)
        count = max(_RECORDS_A_SITE // (2 if live else 1), _RECORDS_A_NODE * len(context.names))
        if busiest is None or records[busiest.node] <= count:
            return
        # Each round carries all that waits. Unless it reads as much, a long request would take quadratic time.
        waiting = sum(len(state.entries) for state in checkpoint.totals.ledgers.values()) + sum(
            plain_size(file) for file in matching(home, f"{checkpoint.rounds - 1}/*-waiting/*/*")
        )
        share = records[busiest.node] / sum(records.values())
        count = max(count, int(share * waiting / SIZE))
        time = max(
            time_at(folder.trace(busiest.node), busiest.read + count),
            max(checkpoint.until, shortest) + shortest,
        )
        if time >= until:
            return
        yield time, int(count / share)
