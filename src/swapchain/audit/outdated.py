"""Finds the traces that were copied before the run went on, and were then put back or read with later files.

Such a trace may be sealed, and may agree with `reached`. Only the run's other files show its age.
"""

from swapchain.audit.context import RunContext
from swapchain.audit.rows import NEVER
from swapchain.audit.traces import TraceState
from swapchain.formats.folder import EngineFacts


def note_outdated(context: RunContext, trace_states: list[TraceState]) -> None:
    """Call it once all traces have been read. Each such trace then ends in a gap."""
    facts, reopened = context.facts, max(map(_reopened, trace_states), default=-NEVER)
    if len(context.folder.homes) > 1:
        went_on = max(reopened, (facts and facts.first_end) or -NEVER)
        older = [each for each in trace_states if each.last_time < went_on or (each.sealed and not facts)]
        for state in older:  # a machine's folder is copied whole, so its disks are as old
            state.disk = not context.endpoint[state.node]
    elif context.header.engine == "run" and not context.live:
        last_write = max((each.last_write[1] for each in trace_states), default=-NEVER)
        went_on = _first_end(facts) if facts else max(reopened, last_write)
        older = [each for each in trace_states if each.sealed and each.last_time < went_on]
    else:
        return
    for state in older:
        state.sealed = False
        state.note_gap(state.last_time, NEVER)


def _first_end(facts: EngineFacts) -> int:
    """When the first machine stopped. Folders of early releases do not say that of several machines."""
    return facts.first_end or (facts.end if facts.machines == 1 else -NEVER)


def _reopened(state: TraceState) -> int:
    """When the node last started with a trace that had been sealed."""
    starts = (min((boot for boot in state.boots if boot >= seal), default=-NEVER) for seal in state.seals)
    return max(starts, default=-NEVER)
