"""Among copies of several machines' folders, finds the nodes whose files were copied before the run went on.

Such a trace and disk agree with each other, and the trace may be sealed. Only the other machines' files show their age.
"""

from swapchain.audit.context import RunContext
from swapchain.audit.rows import NEVER
from swapchain.audit.traces import TraceState


def note_outdated(context: RunContext, trace_states: list[TraceState]) -> None:
    """Once all traces have been read. Each such trace ends in a gap, and its disk counts as missing."""
    if len(context.folder.homes) == 1:
        return
    facts = context.facts
    went_on = max([(facts and facts.first_end) or -NEVER, *map(_reopened, trace_states)])
    for state in trace_states:
        if state.last_time < went_on or (state.sealed and facts is None):
            state.sealed, state.disk = False, not context.endpoint[state.node]
            state.note_gap(state.last_time, NEVER)


def _reopened(state: TraceState) -> int:
    """When the node last started with a trace that had been sealed."""
    starts = (min((boot for boot in state.boots if boot >= seal), default=-NEVER) for seal in state.seals)
    return max(starts, default=-NEVER)
