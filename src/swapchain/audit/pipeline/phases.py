"""The audit's three phases. Within a phase, calls are independent: any process on any machine may make one.

    map_nodes       reads some nodes' traces and disks   writes  halves, acts | told, disks | min-delays
    reduce_chains   reads halves, acts and min-delays    writes  ends, misses, crossings
    reduce_ledgers  reads told, disks, ends, misses and crossings

`halves` and `acts` are bucketed by chain, and `told`, `disks`, `ends` and `misses` by ledger. `min-delays` has a
bucket for each district. A circuit is bucketed whole, as a chain is. An act is a trace record with its node, and
`told` has the acts that concern a ledger or its clients.
Both reducers also need every node's `TraceState`, which the first phase returns.
"""

import os
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Final

import numpy as np
from msgspec import Struct

from swapchain.audit.checks.claims import check_claims
from swapchain.audit.checks.copies import check_one_ledger_each
from swapchain.audit.checks.disturbances import FaultMap
from swapchain.audit.checks.emitters import check_emitters
from swapchain.audit.checks.entanglement import Chains
from swapchain.audit.checks.leases import Ends
from swapchain.audit.checks.ledger_set import ledger_keys
from swapchain.audit.checks.ledger_state import LedgerState
from swapchain.audit.checks.memories import TraceChunk, names_no_memory
from swapchain.audit.checks.min_delays import MIN_DELAY, MinDelays, delays_near
from swapchain.audit.checks.segments import check_pair_identities, pair_identities, split
from swapchain.audit.context import RunContext
from swapchain.audit.crossings import crossings, once_each
from swapchain.audit.disks import read_disk
from swapchain.audit.findings import Findings
from swapchain.audit.pipeline.exchange import Exchange, Scatter
from swapchain.audit.pipeline.ledger_bucket import TABLES, LedgerBucket
from swapchain.audit.pipeline.partial_result import PartialResult
from swapchain.audit.rows import (
    ACT,
    CROSSING,
    HALF,
    IDENTITY,
    NEVER,
    RECORD,
    TOLD,
    Rows,
    as_acts,
    distinct,
    join,
    one_of,
    pick,
    widened,
)
from swapchain.audit.traces import TraceState, goes_back, is_as_read, note_gap_ahead, read_chunks, skip_to
from swapchain.formats import records as r
from swapchain.formats.entries import DELIVERED_TAG, ID_NODES, maker_of
from swapchain.formats.trace_ends import end_of, noted_end
from swapchain.formats.trace_sums import summed_length

_TOLD: Final = one_of(r.SYNC, r.SUBMIT, r.REFUSE, r.ACCEPT, r.DELIVER, r.VOID, r.OUTCOME, r.PAIR, r.CANCEL)
_OF_CIRCUITS: Final = one_of(r.PAIR, r.CIRCUIT, IDENTITY)
_DISTRICT: Final = np.dtype("<u2")
_RECORDS_A_CHAIN_BUCKET: Final = 250_000
_RECORDS_A_LEDGER_BUCKET: Final = 250_000


class Buckets(Struct, frozen=True):
    """How many there are. All who take part in one audit must use the same numbers.

    With `districts`, each has an equal range of the buckets, for the chains and ledgers with an end there.
    """

    chains: int = 1
    ledgers: int = 1
    districts: bytes = b""  # each node's number, as `_DISTRICT`

    @classmethod
    def for_records(cls, records: int, workers: int) -> "Buckets":
        """Each worker gets as many as any other, or most would be idle while a few did one more."""
        chains = max(records // _RECORDS_A_CHAIN_BUCKET, 1)
        ledgers = max(records // _RECORDS_A_LEDGER_BUCKET, 2 * workers if workers > 1 else 1)
        return cls(chains + -chains % workers, ledgers + -ledgers % workers)

    def by_machine(self, placement: list[int]) -> "Buckets":
        """So that most rows stay on the machine that made them."""
        ranks, districts = np.unique(placement, return_inverse=True)
        chains, ledgers = (-(-count // len(ranks)) * len(ranks) for count in (self.chains, self.ledgers))
        return Buckets(chains, ledgers, districts.astype(_DISTRICT).tobytes())

    def share(self, phase: str, part: int, parts: int) -> range:
        """This one of so many equal ranges of the buckets of `chains` or of `ledgers`."""
        count = self.chains if phase == "chains" else self.ledgers
        return range(count * part // parts, count * (part + 1) // parts)

    def districts_of_nodes(self, nodes: list[int]) -> set[int]:
        return {*np.frombuffer(self.districts or bytes(2), _DISTRICT).take(nodes, mode="clip").tolist()}

    def districts_of_chains(self, buckets: Sequence[int]) -> set[int]:
        each = self.chains // (int(np.frombuffer(self.districts, _DISTRICT).max(initial=0)) + 1)
        return {bucket // each for bucket in buckets}

    def of_chains(self, chains: Rows) -> Rows:
        if not self.districts:
            return _hash(chains, self.chains)
        return self._near(maker_of(chains, len(self.districts) // _DISTRICT.itemsize), chains, self.chains)

    def of_ledgers(self, nodes: Rows, peers: Rows) -> Rows:
        return self.of_keys(ledger_keys(nodes, peers))

    def of_keys(self, ledgers: Rows) -> Rows:
        if not self.districts:
            return _hash(ledgers, self.ledgers)
        ends = np.where(_hash(ledgers, 1 << 20) >> 19, ledgers // ID_NODES, ledgers % ID_NODES)
        return self._near(ends, ledgers, self.ledgers)

    def _near(self, nodes: Rows, keys: Rows, buckets: int) -> Rows:
        districts = np.frombuffer(self.districts, _DISTRICT)
        each = buckets // (int(districts.max()) + 1)
        near: Rows = districts.take(nodes, mode="clip").astype(np.uint32) * np.uint32(each) + _hash(
            keys, each
        )
        return near


def _hash(keys: Rows, buckets: int) -> Rows:
    hashed: Rows = (keys.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(32)).astype(np.uint32)
    return hashed % np.uint32(buckets)


class Auditor:
    def __init__(self, context: RunContext, exchange: Exchange, buckets: Buckets) -> None:
        self.context, self.exchange, self.buckets = context, exchange, buckets
        self._faults = FaultMap(context)
        self._min_delays: dict[int, MinDelays] = {}  # by district
        self.since = -NEVER  # earlier rounds have read up to then
        self.until = NEVER  # no later record is read; only the audit of a live run sets it
        self.faded_by = NEVER  # a half that nothing has ended is over if it fades before then
        self.number = 0  # of its round
        self.keep_rows = False  # whether partial results carry the tables of requests, pairs and crossings
        # By node: what it recorded on other machines, followed by the first record of its trace here.
        self.preludes: dict[int, Path] = {}

    def map_nodes(self, trace_states: list[TraceState]) -> tuple[list[TraceState], PartialResult]:
        """Read on from where each trace state stands; `TraceState(node)` starts at the beginning."""
        totals, source = PartialResult(), str(trace_states[0].node)
        out = {table: Scatter(self.exchange, table, source) for table in ("halves", "acts", "told", "disks")}
        for trace_state in trace_states:
            peers = self._map_trace(trace_state, out, totals)
            if self.context.endpoint[trace_state.node]:
                min_delays = delays_near(self.context, trace_state.node, peers).tobytes()
                districts = self.buckets.districts_of_nodes([trace_state.node, *peers])  # of its chains
                self.exchange.write_all("min-delays", source, dict.fromkeys(districts, min_delays))
                self._map_disk(trace_state, out["disks"], totals.findings)
        for scatter in out.values():
            scatter.flush()
        return trace_states, totals

    def _map_trace(self, trace_state: TraceState, out: dict[str, Scatter], totals: PartialResult) -> set[int]:
        """Returns the far ends of the node's leases."""
        peers: set[int] = set()

        def follow(chunk: Rows, faded_by: int, until: int = -NEVER) -> None:
            trace_chunk = TraceChunk(self.context, trace_state, chunk, totals.findings)
            trace_chunk.check()
            check_emitters(self.context, trace_state.node, chunk, totals.findings)
            claims, halves = trace_chunk.claims(), trace_chunk.close(faded_by, until)
            peers.update(np.flatnonzero(np.bincount(claims["b"])).tolist())
            out["acts"].add(claims, self.buckets.of_chains(claims["id"]))
            out["halves"].add(halves, self.buckets.of_chains(halves["chain"]))

        last, path = np.zeros(0, RECORD), self.context.folder.trace(trace_state.node)
        for first, chunk in self._unread(path, trace_state):
            if first > trace_state.read:
                follow(last, NEVER)
                trace_state.note_hole(int(chunk["time"][0]))
            elif len(last):
                follow(last, -NEVER)
            last = chunk
            if self.context.endpoint[trace_state.node]:
                totals.routes.read(trace_state.node, chunk)
                last = self._map_endpoint_records(trace_state, chunk, out, peers)
            trace_state.note(chunk)
            trace_state.read = first + len(chunk)
        follow(last, self.faded_by, self.until)
        if self.until < NEVER:
            note_gap_ahead(path, trace_state)
        elif (
            not trace_state.sealed or trace_state.read * r.SIZE < summed_length(path) or self._is_older(path)
        ):
            trace_state.sealed = False
            trace_state.note_gap(trace_state.last_time, NEVER)
        return peers

    def _unread(self, trace: Path, trace_state: TraceState) -> Iterator[tuple[int, Rows]]:
        """The caller moves the state past each chunk."""
        if prelude := self.preludes.get(trace_state.node):
            yield from self._read_on(prelude, trace_state)
            trace_state.read = 1
        yield from self._read_on(trace, trace_state)

    def _read_on(self, path: Path, trace_state: TraceState) -> Iterator[tuple[int, Rows]]:
        if not is_as_read(path, trace_state) or goes_back(path, trace_state, self.since):
            skip_to(path, trace_state, self.since)
        return read_chunks(path, trace_state.read, self.until)

    def _is_older(self, trace: Path) -> bool:
        """An end from after the run's own is left from a later use, over which a backup has been put."""
        facts, noted = self.context.facts, noted_end(trace)
        return end_of(trace) < noted and not (facts and noted.time > facts.end)

    def _map_endpoint_records(
        self, trace_state: TraceState, chunk: Rows, out: dict[str, Scatter], peers: set[int]
    ) -> Rows:
        """Returns the records that are left to follow through the memories."""
        kinds, detached = chunk["kind"].copy(), names_no_memory(chunk)
        of_circuits = _OF_CIRCUITS.take(kinds) | detached
        acts = as_acts(pick(chunk, of_circuits | (kinds == r.COMMIT)), trace_state.node)
        if of_circuits.any():
            acts = join([acts, pair_identities(self.context, acts)])
        out["acts"].add(acts, self.buckets.of_chains(acts["id"]))
        chosen = np.flatnonzero(_TOLD.take(kinds))
        told = widened(chunk.take(chosen), TOLD, trace_state.node)
        told["life"] = len(trace_state.boots) + np.searchsorted(np.flatnonzero(kinds == r.BOOT), chosen)
        out["told"].add(told, self.buckets.of_ledgers(told["node"], told["b"]))
        if not detached.any():
            return chunk
        peers.update(chunk["b"][detached].tolist())
        return pick(chunk, ~detached)

    def _map_disk(self, trace_state: TraceState, out: Scatter, findings: Findings) -> None:
        if self.until == NEVER and self.context.facts is None and self.context.header.engine == "sim":
            # A simulated disk is saved in batches, so a killed `sim` leaves it behind.
            trace_state.disk = False
            return
        pairs = [np.zeros((2, 0), np.int64)]
        for rows in read_disk(
            self.context.folder.disk(trace_state.node),
            trace_state,
            self.number,
            self.until,
            self.context.live,
        ):
            out.add(rows, self.buckets.of_ledgers(rows["node"], rows["peer"]))
            delivered = rows["tag"] == DELIVERED_TAG
            pairs.append(np.array([rows["chain"][delivered], rows["peer"][delivered]]))
        chains, peers = np.concatenate(pairs, axis=1)
        check_one_ledger_each(self.context, trace_state.node, chains, peers, findings)

    def min_delays(self, district: int) -> MinDelays:
        if district not in self._min_delays:
            rows = self.exchange.rows("min-delays", district, MIN_DELAY)
            self._min_delays[district] = MinDelays(self.context, rows)
        return self._min_delays[district]

    def chain_rows(
        self, bucket: int, trace_states: list[TraceState], totals: PartialResult
    ) -> tuple[Rows, Rows]:
        return self.exchange.rows("halves", bucket, HALF), self.exchange.rows("acts", bucket, ACT)

    def reduce_chains(self, bucket: int, trace_states: list[TraceState]) -> PartialResult:
        totals, min_delays = PartialResult(), self.min_delays(*self.buckets.districts_of_chains([bucket]))
        halves, acts = self.chain_rows(bucket, trace_states, totals)
        if (of_links := halves["chain"] < 0).any():
            claims = pick(acts, acts["kind"] == r.CLAIM)
            check_claims(self.context, pick(halves, of_links), claims, trace_states, totals.findings)
            halves, acts = pick(halves, ~of_links), pick(acts, acts["id"] >= 0)
        in_circuit = halves["flags"] & r.IN_CIRCUIT > 0
        if in_circuit.any() or _OF_CIRCUITS.take(acts["kind"]).any():
            totals.routes.count_circuits(halves, acts, len(self.context.names))
            made = pick(acts, acts["kind"] == IDENTITY)
            check_pair_identities(self.context, made, distinct(halves["chain"].copy()), totals.findings)
            acts = pick(acts, (acts["kind"] != IDENTITY) & (acts["kind"] != r.CIRCUIT))
            segments = split(self.context, pick(halves, in_circuit), acts, trace_states, totals.findings)
            self._check_chains(*segments, min_delays, trace_states, totals)
            halves, acts = pick(halves, ~in_circuit), pick(acts, acts["kind"] != r.PAIR)
        chains = Chains(self.context, halves, totals.findings)
        chains.check_tries()
        chains.check_routes()
        self._check_chains(chains, acts, min_delays, trace_states, totals)
        return totals

    def _check_chains(
        self,
        chains: Chains,
        acts: Rows,
        min_delays: MinDelays,
        trace_states: list[TraceState],
        totals: PartialResult,
    ) -> None:
        has_trace_gap = chains.has_trace_gap(trace_states, acts)
        ends = Ends(chains, acts, min_delays, has_trace_gap, totals.findings)
        chains.check_swaps()
        chains.check_ticks()
        chains.check_schedule()
        chains.check_heralds(
            ends.spread(ends.lease["time"], NEVER), ends.spread(ends.rode, False), has_trace_gap
        )
        ends.check(trace_states)
        before, without = ends.uses_before_result()
        totals.add("uses_before_result", before)
        totals.add("uses_without_result", without)
        totals.stranded += chains.stranded(ends.spread(ends.commit["time"] < NEVER, False))
        self._to_ledgers("ends", truth := ends.truth())
        if self.context.strict:
            self._to_ledgers("misses", ends.misses(self._faults))
        if self._keeps_crossings:
            of_pairs, of_routes = crossings(chains.halves, distinct(truth["chain"].copy()))
            totals.crossings.append(of_pairs.tobytes())
            self._to_ledgers("crossings", of_routes, "peer")

    @property
    def _keeps_crossings(self) -> bool:
        """A round cannot know which faults are to come."""
        return self.keep_rows and (self.until < NEVER or bool(self.context.faults))

    def _to_ledgers(self, table: str, rows: Rows, peer: str = "far") -> None:
        out = Scatter(self.exchange, table, str(os.getpid()))  # making a file costs more than adding to one
        out.add(rows, self.buckets.of_ledgers(rows["node"], rows[peer]))
        out.flush()

    def ledger_states(self, bucket: int) -> dict[int, LedgerState]:
        return {}

    def check_ledgers(self, ledgers: LedgerBucket, bucket: int) -> None:
        ledgers.check_all(iter(()))

    def reduce_ledgers(self, bucket: int, trace_states: list[TraceState]) -> PartialResult:
        tables = {name: self.exchange.rows(name, bucket, kind) for name, (kind, _) in TABLES.items()}
        ledgers = LedgerBucket(
            self.context, trace_states, self._faults, tables, self.ledger_states(bucket), self.until
        )
        self.check_ledgers(ledgers, bucket)
        if not self.keep_rows:
            ledgers.totals.requests, ledgers.totals.pairs = [], []
        elif self._keeps_crossings:
            ledgers.totals.crossings = [
                once_each(self.exchange.rows("crossings", bucket, CROSSING)).tobytes()
            ]
        return ledgers.totals
