"""Follows one node's memories through a chunk of its trace: who held each, and what became of each half.

Every chunk starts with one LOAD for each memory, carried over from the chunk before. Sorted by memory,
the records that name a memory then fall into runs, one for each half, each led by its LOAD.
"""

from typing import Final

import numpy as np

from swapchain.audit.claimed_loads import CLAIMED, with_claimed_loads
from swapchain.audit.context import RunContext
from swapchain.audit.findings import Findings, Heading, ms
from swapchain.audit.rows import HALF, NEVER, RECORD, Rows, as_acts, firsts, join, one_of, pick
from swapchain.audit.traces import TraceState
from swapchain.formats import records as r
from swapchain.formats.entries import MEASURED

_EMPTIES: Final = one_of(r.SWAP, r.MEASURE, r.TELEPORT, r.RELEASE, r.PURIFY, r.CLAIM)
_NAMES_TWO: Final = one_of(r.SWAP, r.PURIFY)
_CLAIMS: Final = one_of(r.LEASE, r.OPEN, r.CLAIM)
_NAMES_A_MEMORY: Final = _EMPTIES | _CLAIMS | one_of(r.LOAD)
_TOUCHES: Final = _NAMES_A_MEMORY.astype(np.intp) + _NAMES_TWO
_VERBS: Final = {
    r.LOAD: "loaded",
    r.SWAP: "swapped",
    r.PURIFY: "purified with",
    r.MEASURE: "measured",
    r.TELEPORT: "teleported with",
    r.RELEASE: "released",
    r.LEASE: "leased",
    r.OPEN: "opened",
    r.CLAIM: "claimed",
}

# Flags of a carried LOAD, beside the record's own.
_REPORTED: Final = 2
_EMPTIED: Final = 4
_INHERITED: Final = 8  # the node has restarted since
_UNKNOWN: Final = 16  # the real LOAD is lost in a hole in the trace
_UNCOUNTED: Final = 128  # its time is not in the node's `busy` yet


def names_no_memory(records: Rows) -> Rows:
    """A circuit's end may lease a measured half when its memory has long held others."""
    found: Rows = (records["flags"] == MEASURED | r.IN_CIRCUIT) & (records["kind"] == r.LEASE)
    return found


class TraceChunk:
    def __init__(self, context: RunContext, trace_state: TraceState, chunk: Rows, findings: Findings) -> None:
        self._context, self._trace_state, self._findings = context, trace_state, findings
        self._count = context.scenario.nodes[trace_state.node].memories
        self._sort(with_claimed_loads(join([self._carried(), self._within_memories(chunk)])))
        self._follow()

    def _carried(self) -> Rows:
        if self._trace_state.memories:
            return np.frombuffer(self._trace_state.memories, RECORD)
        empty = np.zeros(self._count, RECORD)
        empty["kind"], empty["a"] = r.LOAD, np.arange(self._count)
        empty["flags"] = _REPORTED | _EMPTIED | (_UNKNOWN if self._trace_state.gaps else 0)
        return empty

    def _within_memories(self, chunk: Rows) -> Rows:
        kinds = chunk["kind"].copy()
        memory = np.maximum(chunk["a"], chunk["b"] * _NAMES_TWO.take(kinds))
        if memory.max(initial=0) < self._count:
            return chunk
        beyond = _NAMES_A_MEMORY.take(kinds) & (memory >= self._count)
        self._findings.flag(
            "memory",
            beyond,
            chunk["time"],
            lambda i: f"{self._act(chunk[i], memory[i])}, but has only {self._count} memories",
        )
        return pick(chunk, ~beyond)

    def _sort(self, rows: Rows) -> None:
        """A *touch* is a record and one memory that it names. A swap makes two, and so does a purification."""
        kinds = rows["kind"].copy()
        at = np.repeat(np.arange(len(rows)), _TOUCHES.take(kinds))
        second = np.flatnonzero(at[1:] == at[:-1]) + 1
        memory = rows["a"].take(at)
        memory[second] = rows["b"].take(at[second])
        order = np.argsort(memory, kind="stable")
        place = np.empty_like(order)
        place[order] = np.arange(len(order))
        swaps = kinds.take(at[second]) == r.SWAP
        self._swapped = place[second[swaps] - 1], place[second[swaps]]
        self._kept, self._spent = place[second[~swaps] - 1], place[second[~swaps]]
        self._at, self._memory = at.take(order), memory.take(order)
        self._touches = rows.take(self._at)
        self._boots = np.flatnonzero(kinds == r.BOOT)
        self._failed_time = int(rows["value"][kinds == r.FAILED].sum())

    def _follow(self) -> None:
        touches = self._touches
        self._kind = kind = touches["kind"].copy()
        self._starts = starts = np.flatnonzero(kind == r.LOAD)
        self._half = half = np.repeat(np.arange(len(starts)), np.diff(starts, append=len(kind)))
        self._loads = loads = touches.take(starts)
        # Each half is present from its LOAD up to the first touch that empties it.
        empties = _EMPTIES.take(kind)
        empties[self._kept] = False
        emptying = np.flatnonzero(empties)
        self._emptied = loads["flags"] & _EMPTIED > 0
        emptied = half.take(emptying)
        self._endings = emptying[firsts(emptied) & ~self._emptied.take(emptied)]
        self._ended = half.take(self._endings)
        until = np.where(self._emptied, -1, len(kind))
        until[self._ended] = self._endings
        self._emptied[self._ended] = True
        self._present = np.arange(len(kind)) <= until.take(half)
        self._fresh = touches["time"] < loads["value"].take(half)
        self._own = touches["id"] == loads["id"].take(half)
        self._last = np.append(loads["a"][1:] != loads["a"][:-1], True)
        self._loaded_in = np.searchsorted(self._boots, self._at.take(starts)) - (
            loads["flags"] & _INHERITED > 0
        )

    def check(self) -> None:
        kind, present, fresh, own = self._kind, self._present, self._fresh, self._own
        acts = (kind != r.LOAD) & (kind != r.RELEASE)
        after_measuring = (kind == r.LEASE) & (self._touches["flags"] == MEASURED)
        needs_half = acts & ~after_measuring
        opens = kind == r.OPEN
        self._flag("memory", (acts | (present & fresh)) & ~own, "it held {held}")
        self._flag("memory", needs_half & ~opens & own & ~present, "it was empty")
        self._flag("physics", needs_half & present & ~fresh, "its half faded at {fades}")
        self._flag("use", opens & ~(own & present & fresh), "it had no live half of that chain there")
        self._flag("memory", acts & (kind != r.CLAIM) & (self._touches["id"] < 0), "it was not claimed")
        other_try = self._touches["c"] != self._loads["c"].take(self._half)
        self._flag("memory", (kind == r.LEASE) & own & other_try, "the lease names another try")

        loads = self._loads
        held = ~self._emptied[:-1] & ~self._last[:-1] & (loads["time"][1:] < loads["value"][:-1])
        self._findings.flag(
            "memory",
            held & (self._loaded_in[1:] == self._loaded_in[:-1]),
            loads["time"][1:],
            lambda i: (
                f"{self._act(loads[i + 1], loads['a'][i])}, but it still held chain {loads['id'][i]}, "
                f"loaded at {ms(loads['time'][i])}"
            ),
        )

    def _flag(self, heading: Heading, wrong: Rows, but: str) -> None:
        def message(i: int) -> str:
            load = self._loads[self._half[i]]
            held = f"chain {load['id']}" if self._present[i] else "nothing"
            cause = but.format(held=held, fades=ms(load["value"]))
            return f"{self._act(self._touches[i], self._memory[i])}, but {cause}"

        if wrong.any():
            known = (self._loads["flags"] & _UNKNOWN == 0)[self._half]
            self._findings.flag(heading, wrong & known, self._touches["time"], message)

    def _act(self, record: np.void, memory: int) -> str:
        who = self._context.name(self._trace_state.node)
        return (
            f"{who} {_VERBS[record['kind']]} memory {memory} for chain {record['id']} at {ms(record['time'])}"
        )

    def claims(self) -> Rows:
        """Each LEASE, OPEN and CLAIM, with the half that it is about."""
        at = np.flatnonzero(_CLAIMS.take(self._kind) & self._own)
        claims = as_acts(self._touches.take(at), self._trace_state.node)
        claims["peer"], claims["attempt"] = self._loads["b"][self._half[at]], self._loads["c"][self._half[at]]
        return claims

    def close(self, faded_by: int, until: int = -NEVER) -> Rows:
        """The halves that have ended, or that faded before `faded_by`. The rest wait for the next chunk.

        A half that a dead incarnation has left may stay until it fades. It need not wait for that if a round has
        read `until` a time at which no lease is left that could name it.
        """
        halves, loads, state = self._halves(), self._loads, self._trace_state
        over = (halves["ended_by"] > 0) | (halves["fades"] < faded_by)
        inherited = self._loaded_in < len(self._boots)
        killed = [time for time in self._context.kills.get(state.node, ()) if state.last_time <= time < until]
        leases_end = max([*state.boots, *killed, 0]) + state.longest_lease + self._context.clock_error
        left = (inherited | bool(killed)) & ~over & (leases_end < until)
        is_new = loads["flags"] & _REPORTED == 0
        uncounted = is_new | (loads["flags"] & _UNCOUNTED > 0)
        carried = pick(loads, self._last)
        flags = (over | left) * _REPORTED | self._emptied * _EMPTIED | inherited * _INHERITED
        flags |= (uncounted & ~over) * _UNCOUNTED
        carried["flags"] = carried["flags"] & ~np.uint8(_UNCOUNTED) | flags[self._last].astype(np.uint8)
        state.memories = carried.tobytes()
        state.held_since = int(carried["time"][carried["flags"] & _REPORTED == 0].min(initial=NEVER))
        held = np.minimum(halves["ended"], halves["fades"]) - halves["loaded"]
        state.busy += self._failed_time + int(
            held.sum(where=over & uncounted & (halves["ended_by"] != r.CLAIM))
        )
        return pick(halves, (over | left) & is_new)

    def _halves(self) -> Rows:
        loads, touches, half = self._loads, self._touches, self._half
        halves = np.zeros(len(loads), HALF)
        halves["chain"], halves["loaded"], halves["fades"] = loads["id"], loads["time"], loads["value"]
        halves["node"], halves["peer"], halves["attempt"] = self._trace_state.node, loads["b"], loads["c"]
        halves["flags"] = loads["flags"] & (1 | r.IN_CIRCUIT | CLAIMED)
        # A half ends at the touch that empties it, or else at the next LOAD of its memory, if there is one.
        at = np.append(self._starts[1:], 0)
        at[self._ended] = self._endings
        endings, held = touches.take(at), self._last.copy()
        held[self._ended] = False
        endings["time"][held], endings["kind"][held] = NEVER, 0
        for field, source in (("ended", "time"), ("ended_by", "kind"), ("result", "flags"), ("basis", "b")):
            halves[field] = endings[source]

        sound = self._present & self._fresh & self._own
        left, right = self._swapped
        worked = sound[left] & sound[right] & (touches["c"][left] > 0)
        left, right = half[left[worked]], half[right[worked]]
        for one, other in ((left, right), (right, left)):
            halves["joined_by_swap"][one] = True
            halves["partner_peer"][one], halves["partner_attempt"][one] = loads["b"][other], loads["c"][other]
        spends = np.flatnonzero(self._present[self._spent])
        kept, spent = half[self._kept[spends]], half[self._spent[spends]]
        halves["partner_peer"][spent], halves["partner_attempt"][spent] = loads["b"][kept], loads["c"][kept]
        steps = touches.take(self._spent[spends])
        halves["basis"][spent] = steps["c"]
        halves["result"][spent] = steps["flags"] & 1 | steps["value"].astype(np.uint8) << 1
        return halves
