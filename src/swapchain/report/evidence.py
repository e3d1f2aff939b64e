"""What a run's traces cover. That a node made no record shows something only where its trace is whole."""

from functools import cached_property
from math import inf

from swapchain.audit.context import RunContext
from swapchain.audit.rows import NEVER
from swapchain.audit.summary import Summary
from swapchain.audit.traces import TraceState, read_chunks
from swapchain.files.presence import exists
from swapchain.formats.folder import RunFolder
from swapchain.formats.live_faults import LiveFaults
from swapchain.formats.trace_ends import falls_short


class Evidence(RunContext):
    def __init__(self, folder: RunFolder, summary: Summary | None = None) -> None:
        super().__init__(folder)
        self._gaps = summary.trace_gaps if summary else {}
        # If not, `faults` may lack any of them.
        self.knows_faults = not (summary and "fault_log" in summary.missing)
        self._missing: dict[int, list[tuple[int, int]]] = {}

    @cached_property
    def commands(self) -> LiveFaults:
        """What was given to the live cluster, as far as that can be read."""
        return self._read(lambda: LiveFaults.read(self.folder), LiveFaults(), "faults/live.json")

    def covers(self, node: int, from_ms: float, to_ms: float) -> bool:
        """Whether the audit has seen all the node's records of this time, so that the tables can be trusted."""
        return exists(self.folder.trace(node)) and not any(
            (-inf if since is None else since) <= to_ms and from_ms < (inf if until is None else until)
            for since, until in self._gaps.get(self.name(node), ())
        )

    def holds(self, node: int, from_ms: float, to_ms: float) -> bool:
        """Whether they can all still be read. They may have been dropped, or lost since their audit."""
        if node not in self._missing:
            self._missing[node] = self._gaps_on_file(node)
        return self.covers(node, from_ms, to_ms) and not any(
            since / 1000 <= to_ms and from_ms < until / 1000 for since, until in self._missing[node]
        )

    def _gaps_on_file(self, node: int) -> list[tuple[int, int]]:
        path, state = self.folder.trace(node), TraceState(node)
        for first, chunk in read_chunks(path):
            if first > state.read:  # a hole may end among the records of one microsecond
                state.note_hole(int(chunk["time"][0]) + 1)
            state.note(chunk)
            state.read = first + len(chunk)
        if not state.sealed and (not self.live or falls_short(path)):
            state.note_gap(state.last_time, NEVER)
        return state.gaps
