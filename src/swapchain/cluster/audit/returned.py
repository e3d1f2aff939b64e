"""What a shard had recorded before it was taken over. Once its machine is back, the audit fetches that.

An heir's trace starts with a seal that names that shard, and the earlier trace is put before it. That moves the heir's
records, so it cannot be done while the node writes, or once a round of the live audit has read them. A round therefore
reads a *prelude*: the earlier trace, and the heir's first record.
"""

import os
from collections.abc import Callable, Container
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Any, Final

from msgspec.structs import replace

from swapchain.cluster.audit.left_behind import PIECE
from swapchain.cluster.control.api import EarlierTrace, GetEarlierFaults, GetEarlierTrace, GetForgotten
from swapchain.cluster.map import Earlier, Map
from swapchain.cluster.net.rpc import Address, RpcConnection, ask
from swapchain.cluster.shard_context import ShardContext
from swapchain.files.durable import sync
from swapchain.files.presence import exists
from swapchain.formats.folder import FaultEvent, merged_faults
from swapchain.formats.records import PAGE, RECORD, SEAL, SIZE
from swapchain.formats.trace_sums import add_sums, cut_sums, sound_pages

_TIMEOUT: Final = 5.0  # wall seconds

Log = list[FaultEvent]


def _first_record(trace: Path) -> bytes:
    return (sound_pages(trace, 0, PAGE) if exists(trace) else b"")[:SIZE].ljust(SIZE, b"\0")


def origin_of(trace: Path) -> int:
    """The shard that has the part before this trace, or -1."""
    _, _, value, *_, kind = RECORD.unpack(_first_record(trace))
    return int(value) - 1 if kind == SEAL else -1


def host_of(context: ShardContext, shard: int) -> Address:
    if (earlier := context.feed.map().taken_over().get(shard)) is None:
        raise ConnectionAbortedError  # it has just been forgotten
    return context.hosts[earlier.keeper]


def with_forgotten(map: Map, there: Container[int], ask: Callable[[int], list[Earlier]]) -> list[Earlier]:
    """The shards of the past whose keepers are there. `ask` gives a keeper's list of those that may be forgotten."""
    listed = {number: each for number, each in map.taken_over().items() if each.keeper in there}
    forgotten = (each for keeper in sorted({each.keeper for each in listed.values()}) for each in ask(keeper))
    return [*({each.number: each for each in forgotten} | listed).values()]


def earlier_faults(context: ShardContext) -> dict[Earlier, Log]:
    """For the leader: the fault logs of the shards whose machines are back and have them whole."""

    def ask_host(rank: int, request: object, kind: object) -> Any:
        with suppress(OSError):
            return ask(context.hosts[rank], context.config.key, request, kind, _TIMEOUT)

    map = context.feed.map()
    shards = with_forgotten(map, map.lives, lambda rank: ask_host(rank, GetForgotten(), list[Earlier]) or [])
    logs = {each: ask_host(each.keeper, GetEarlierFaults(each.number), Log | None) for each in shards}
    return {each: log for each, log in logs.items() if log is not None}


def all_faults(old: dict[Earlier, Log], current: list[Log]) -> Log:
    """With the ends of the injected faults that held a lost shard's nodes, and were over before an heir began."""
    events = merged_faults([*old.values(), *current])
    on_nodes = [event for event in events if event.fault >= 0 and not event.links]
    last = {(event.fault, node): event for event in on_nodes for node in event.nodes}
    for shard, log in old.items():
        for event in log:
            nodes = tuple(node for node in event.nodes if last.get((event.fault, node)) == event)
            if nodes and not event.undone:
                time = max(shard.reached, event.time)
                events.append(replace(event, time=time, undone=True, nodes=nodes))
    return events


def begin_preludes(context: ShardContext, home: Path) -> dict[int, Path]:
    """For each inherited trace, one in `home` that has only its first record."""
    preludes = {}
    home.mkdir(parents=True, exist_ok=True)
    for node in context.places:
        if origin_of(trace := context.folder.trace(node)) >= 0:
            preludes[node] = home / trace.name
            preludes[node].write_bytes(_first_record(trace))
    return preludes


def fetch_earlier_traces(
    context: ShardContext, traces: dict[int, Path], back: list[int], read_until: int
) -> dict[int, list[int]]:
    """For traces that no node is writing, if the rounds have not reached them. One that cannot be had stays a gap.

    Returns the nodes whose traces have grown, by the shard that their first part is now from.
    """
    answering = set(back)
    fetched: dict[int, list[int]] = {}
    for node, trace in traces.items():
        first = None
        while (origin := origin_of(trace)) in answering:
            try:
                with closing(
                    RpcConnection.call(host_of(context, origin), context.config.key, _TIMEOUT)
                ) as rpc:
                    if not put_before(trace, partial(GetEarlierTrace, origin, node), rpc, read_until):
                        break
                first = origin
            except OSError:
                answering.remove(origin)
        if first is not None:
            fetched.setdefault(first, []).append(node)
    return fetched


def put_before(trace: Path, request: partial[GetEarlierTrace], rpc: RpcConnection, read_until: int) -> bool:
    """The heir's trace starts with a seal that says that records are lost. If none are, it no longer does."""
    own, draft = sound_pages(trace, 0, PAGE), trace.with_suffix(".joined")
    if (start := RECORD.unpack_from(own)[0]) < read_until:
        return False
    try:
        with draft.open("wb") as file:
            last = b""
            while (piece := rpc.ask(request(file.tell()), EarlierTrace | None)) and piece.data:
                file.seek(piece.offset)
                file.write(last := piece.data)
                if len(last) < PIECE:
                    break
            if not (piece and last and RECORD.unpack(last[-SIZE:])[0] <= start):
                return False
            file.write(RECORD.pack(start, 0, 0, 0, 0, 0, int(not piece.whole), SEAL) + own[SIZE:])
            for offset in range(PAGE, trace.stat().st_size, PIECE):
                file.write(sound_pages(trace, offset, PIECE))
            file.flush()
            os.fsync(file.fileno())
        cut_sums(trace, 0)
        draft.replace(trace)
    finally:
        draft.unlink(missing_ok=True)
    sync(trace.parent)
    add_sums(trace)
    return True
