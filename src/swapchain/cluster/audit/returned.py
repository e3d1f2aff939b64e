"""What a machine had recorded before its nodes were taken over. Once it is back, the audit fetches that.

The machine keeps it in `taken-over/N`. An heir notes in `traces/NODE.from` where a node has come from, and puts the
earlier trace before its own. That moves the heir's records, so it cannot be done while the node writes, or once a round
of the live audit has read them. A round therefore reads a *prelude*: the earlier trace, and the heir's first record.
"""

import os
from collections.abc import Iterable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Final

from msgspec import json
from msgspec.structs import replace

from swapchain.audit.pipeline.contents import lacking
from swapchain.cluster.control.api import EarlierTrace, GetEarlierFaults, GetEarlierShare, GetEarlierTrace
from swapchain.cluster.host_context import HostContext
from swapchain.cluster.net.rpc import RpcConnection, ask
from swapchain.errors import BadInput
from swapchain.files.durable import read_json, sync, write_durably
from swapchain.files.presence import exists, matching
from swapchain.formats.fault_sums import lost_fault_files
from swapchain.formats.folder import FaultEvent, RunFolder, merged_faults
from swapchain.formats.records import PAGE, RECORD, SEAL, SIZE
from swapchain.formats.trace_ends import falls_short
from swapchain.formats.trace_sums import add_sums, cut_sums, first_kept, sound_pages
from swapchain.runtime.trace_files import trace_length

WHOLE_UNTIL: Final = (
    "whole-until"  # in `taken-over/N`, if no power cut or copying can have cost its traces' ends
)
_PIECE: Final = 1024 * PAGE
_TIMEOUT: Final = 5.0  # wall seconds

Origin = tuple[int, int]  # a rank, and how many takeovers there had been once the node had left it
Log = list[FaultEvent]


def note_origin(trace: Path, origin: Origin | None) -> None:
    """None if the node may have done something since, which the trace lacks."""
    if origin:
        write_durably(trace.with_suffix(".from"), json.encode(origin))
    else:
        trace.with_suffix(".from").unlink(missing_ok=True)


def forget_origin_if_empty(trace: Path) -> None:
    """Before a trace is written on. If it has been deleted, the earlier one no longer closes its gap."""
    if not trace_length(trace):
        note_origin(trace, None)


def _origin(trace: Path) -> Origin | None:
    with suppress(FileNotFoundError, BadInput):
        return read_json(trace.with_suffix(".from"), tuple[int, int])
    return None


def _set_aside(folder: RunFolder) -> dict[int, RunFolder]:
    """By the number of takeovers that the machine knew of then, in order."""
    numbers = sorted(
        int(path.name) for path in matching(folder.path, "taken-over/*/") if path.name.isdecimal()
    )
    return {number: RunFolder(folder.path / "taken-over" / str(number)) for number in numbers}


def answer(context: HostContext, request: GetEarlierFaults | GetEarlierShare | GetEarlierTrace) -> object:
    asides, past = _set_aside(context.folder), context.takeovers.past
    if isinstance(request, GetEarlierFaults):
        with suppress(BadInput):
            if asides and not any(map(lost_fault_files, asides.values())):
                return merged_faults(
                    _ended(aside.faults(context.config.rank), past[n - 1].time) for n, aside in asides.items()
                )
        return None
    aside = next((aside for number, aside in asides.items() if number >= request.takeovers), None)
    if isinstance(request, GetEarlierShare):
        return _share(aside.path, request) if aside else {}
    if aside is None or not (length := trace_length(trace := aside.trace(request.node))):
        return None
    whole = False
    with suppress(FileNotFoundError, BadInput):  # an older folder has not got as far
        whole = read_json(aside.path / WHOLE_UNTIL, int) >= past[request.takeovers - 1].time
    with trace.open("rb") as file:  # rounds may have dropped its start
        offset = request.offset or first_kept(file.fileno()) * PAGE
    data = sound_pages(trace, offset, _PIECE)[: max(length - offset, 0)]
    return EarlierTrace(data, whole and not falls_short(trace), _origin(trace), offset)


def _share(home: Path, request: GetEarlierShare) -> dict[str, bytes]:
    """Nothing, unless it is whole, and of that very round."""
    latest = home / "audit" / str(request.rounds - 1)
    if not exists(latest) or lacking([home], request.rounds, request.until, 0):
        return {}
    shelves = [file for n in range(request.rounds) for file in matching(home, f"audit/{n}/*-packed/*/*")]
    files = [*matching(latest, "surveys-*"), *matching(latest, "*-waiting/*/*"), *shelves]
    return {str(file.relative_to(home)): file.read_bytes() for file in files}


def _ended(events: list[FaultEvent], time: int) -> list[FaultEvent]:
    """The real faults that were in force ended with the machine."""
    undone = {event.fault for event in events if event.undone}
    lasting = [event for event in events if event.fault < 0 and event.fault not in undone]
    return events + [replace(event, time=max(time, event.time), undone=True) for event in lasting]


def earlier_faults(context: HostContext) -> dict[int, Log]:
    """For the leader: by rank, the old fault logs of the machines that are back and have them whole."""
    logs = {}
    for rank in sorted({rank for takeover in context.takeovers.past for rank in takeover.lost}):
        with suppress(OSError):
            found = ask(context.hosts[rank], context.config.key, GetEarlierFaults(), Log | None, _TIMEOUT)
            if found is not None:
                logs[rank] = found
    return logs


def all_faults(context: HostContext, old: list[Log], current: list[Log]) -> Log:
    events = merged_faults([*old, *current])
    return events + _ended_in_takeovers(context, old, events)


def _ended_in_takeovers(context: HostContext, old: Iterable[Log], events: Log) -> Log:
    """The ends of the injected faults that held a lost machine's nodes, and that were over before an heir began."""
    on_nodes = [event for event in events if event.fault >= 0 and not event.links]
    last = {(event.fault, node): event for event in on_nodes for node in event.nodes}
    times, ends = [takeover.time for takeover in context.takeovers.past], []
    for event in merged_faults(old):
        nodes = tuple(node for node in event.nodes if last.get((event.fault, node)) == event)
        if nodes and not event.undone:
            time = next((time for time in times if time >= event.time), event.time)
            ends.append(replace(event, time=time, undone=True, nodes=nodes))
    return ends


def begin_preludes(context: HostContext, home: Path) -> dict[int, Path]:
    """For each inherited trace, one in `home` that has only its first record."""
    preludes = {}
    home.mkdir(parents=True, exist_ok=True)
    for node in context.places:
        if origin := _origin(trace := context.folder.trace(node)):
            with suppress(FileNotFoundError):
                (prelude := home / trace.name).write_bytes(sound_pages(trace, 0, PAGE)[:SIZE])
                note_origin(prelude, origin)
                preludes[node] = prelude
    return preludes


def fetch_earlier_traces(
    context: HostContext, traces: dict[int, Path], back: list[int], read_until: int
) -> dict[Origin, list[int]]:
    """For traces that no node is writing, if the rounds have not reached them. One that cannot be had stays a gap.

    Returns the nodes whose traces have grown, by where their first part is now from.
    """
    silent: set[int] = set()
    fetched: dict[Origin, list[int]] = {}
    for node, trace in traces.items():
        first = None
        while (origin := _origin(trace)) and origin[0] in set(back) - silent:
            try:
                with closing(
                    RpcConnection.call(context.hosts[origin[0]], context.config.key, _TIMEOUT)
                ) as rpc:
                    if not _put_before(trace, partial(GetEarlierTrace, node, origin[1]), rpc, read_until):
                        break
                first = origin
            except OSError:
                silent.add(origin[0])
        if first:
            fetched.setdefault(first, []).append(node)
    return fetched


def _put_before(trace: Path, request: partial[GetEarlierTrace], rpc: RpcConnection, read_until: int) -> bool:
    """The heir's trace starts with a seal that says that records are lost. If none are, it no longer does."""
    own, draft = sound_pages(trace, 0, PAGE), trace.with_suffix(".joined")
    start, *_, lost, kind = RECORD.unpack_from(own.ljust(SIZE))
    if not (lost and kind == SEAL and start >= read_until):
        return False
    try:
        with draft.open("wb") as file:
            last = b""
            while (piece := rpc.ask(request(file.tell()), EarlierTrace | None)) and piece.data:
                file.seek(piece.offset)
                file.write(last := piece.data)
                if len(last) < _PIECE:
                    break
            if not (piece and last and RECORD.unpack(last[-SIZE:])[0] <= start):
                return False
            file.write(RECORD.pack(start, 0, 0, 0, 0, 0, int(not piece.whole), SEAL) + own[SIZE:])
            for offset in range(PAGE, trace.stat().st_size, _PIECE):
                file.write(sound_pages(trace, offset, _PIECE))
            file.flush()
            os.fsync(file.fileno())
        cut_sums(trace, 0)
        draft.replace(trace)
    finally:
        draft.unlink(missing_ok=True)
    sync(trace.parent)
    note_origin(trace, piece.origin)
    add_sums(trace)
    return True
