"""The audit's three phases. Within a phase, calls are independent: any process on any machine may make one.

    map_nodes       reads some nodes' traces and disks   writes  halves, acts | told, disks | reach
    reduce_chains   reads halves, acts and reach         writes  ends, misses
    reduce_ledgers  reads told, disks, ends and misses

`halves` and `acts` are bucketed by chain, and `told`, `disks`, `ends` and `misses` by ledger; `reach` has one bucket.
Both reducers also need every node's `Survey`, which the first phase returns.
"""

from collections import defaultdict
from collections.abc import Callable
from functools import cached_property
from typing import Any, Final

import msgspec
import numpy as np
from msgspec import Struct

from swapchain.audit.chains import Chains
from swapchain.audit.disturbances import FaultMap
from swapchain.audit.exchange import Exchange, Scatter
from swapchain.audit.findings import Findings
from swapchain.audit.leases import Ends
from swapchain.audit.ledgers import Copy, Ledger, read_disk
from swapchain.audit.memories import Stretch
from swapchain.audit.pairs import Pairs, request_row
from swapchain.audit.reach import Reach, delays_to, row_type
from swapchain.audit.rows import (
    ACT,
    END,
    HALF,
    MISS,
    NEVER,
    PAIR,
    RECORD,
    REQUEST,
    End,
    Rows,
    as_acts,
    one_of,
    pick,
)
from swapchain.audit.stories import Stories
from swapchain.audit.tally import Tally
from swapchain.audit.tellings import Tellings
from swapchain.audit.traces import Survey, read_chunks
from swapchain.audit.verdicts import Miss, Verdicts
from swapchain.audit.world import World
from swapchain.formats import records as r
from swapchain.formats.entries import ID_NODES

_TOLD: Final = one_of(r.SYNC, r.SUBMIT, r.REFUSE, r.ACCEPT, r.DELIVER, r.VOID, r.OUTCOME)
_RECORDS_A_CHAIN_BUCKET: Final = 500_000
_RECORDS_A_LEDGER_BUCKET: Final = 250_000


class Buckets(Struct, frozen=True):
    """How many there are. All who take part in one audit must use the same numbers."""

    chains: int = 1
    ledgers: int = 1

    @classmethod
    def for_records(cls, records: int, workers: int) -> "Buckets":
        least = 2 * workers if workers > 1 else 1
        return cls(
            max(workers, records // _RECORDS_A_CHAIN_BUCKET), max(least, records // _RECORDS_A_LEDGER_BUCKET)
        )

    def of_chains(self, chains: Rows) -> Rows:
        return _hash(chains, self.chains)

    def of_ledgers(self, nodes: Rows, peers: Rows) -> Rows:
        return _hash(_ledger_keys(nodes, peers), self.ledgers)


def _hash(keys: Rows, buckets: int) -> Rows:
    hashed: Rows = (keys.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(32)).astype(np.uint32)
    return hashed % np.uint32(buckets)


def _ledger_keys(nodes: Rows, peers: Rows) -> Rows:
    keys: Rows = np.minimum(nodes, peers).astype(np.int64) * ID_NODES + np.maximum(nodes, peers)
    return keys


class Auditor:
    def __init__(self, world: World, exchange: Exchange, buckets: Buckets) -> None:
        self.world, self.exchange, self.buckets = world, exchange, buckets
        self._faults = FaultMap(world)
        self.until = NEVER  # no later record is read; only the audit of a live run sets it
        self.keep_rows = False  # whether tallies carry the tables of requests and pairs

    def map_nodes(self, surveys: list[Survey]) -> tuple[list[Survey], Tally]:
        """Read on from where each survey stands; `Survey(node)` starts at the beginning."""
        tally, source = Tally(), str(surveys[0].node)
        out = {table: Scatter(self.exchange, table, source) for table in ("halves", "acts", "told")}
        for survey in surveys:
            peers = self._map_trace(survey, out, tally.findings)
            if self.world.endpoint[survey.node]:
                reach = np.array(
                    [(survey.node, delays_to(self.world, survey.node, peers))], row_type(self.world)
                )
                self.exchange.write("reach", 0, source, reach.tobytes())
                if self.until == NEVER:
                    self._map_disk(survey, source)
        for scatter in out.values():
            scatter.flush()
        return surveys, tally

    def _map_trace(self, survey: Survey, out: dict[str, Scatter], findings: Findings) -> set[int]:
        """Returns the far ends of the node's leases."""
        peers: set[int] = set()

        def follow(chunk: Rows, faded_by: int) -> None:
            stretch = Stretch(self.world, survey, chunk, findings)
            stretch.check()
            claims, halves = stretch.claims(), stretch.close(faded_by)
            peers.update(np.unique(claims["b"]).tolist())
            out["acts"].add(claims, self.buckets.of_chains(claims["id"]))
            out["halves"].add(halves, self.buckets.of_chains(halves["chain"]))

        last = np.zeros(0, RECORD)
        until = min(self.until, NEVER - 1) if self.world.live else self.until
        for first, chunk in read_chunks(self.world.folder.trace(survey.node), survey.read, until):
            if first > survey.read:
                follow(last, NEVER)
                survey.note_hole(int(chunk["time"][0]))
            elif len(last):
                follow(last, -NEVER)
            if self.world.endpoint[survey.node]:
                self._map_words(survey, chunk, out)
            survey.note(chunk)
            last, survey.read = chunk, first + len(chunk)
        follow(last, self.until - self.world.fade)
        if self.until == NEVER and not survey.sealed:
            survey.gaps.append((survey.last_time, NEVER))
        return peers

    def _map_words(self, survey: Survey, chunk: Rows, out: dict[str, Scatter]) -> None:
        kinds = chunk["kind"]
        commits = as_acts(pick(chunk, kinds == r.COMMIT), survey.node)
        out["acts"].add(commits, self.buckets.of_chains(commits["id"]))
        chosen = _TOLD[kinds]
        told = as_acts(pick(chunk, chosen), survey.node)
        told["life"] = len(survey.boots) + np.cumsum(kinds == r.BOOT)[chosen]
        out["told"].add(told, self.buckets.of_ledgers(told["node"], told["b"]))

    def _map_disk(self, survey: Survey, source: str) -> None:
        if self.world.facts is None and self.world.header.engine == "sim":
            survey.disk = False  # a simulated disk is saved in batches, so a killed `sim` leaves it behind
            return
        for copies in read_disk(self.world.folder.disk(survey.node), survey):
            buckets = self.buckets.of_ledgers(np.array(survey.node), np.array([copy.peer for copy in copies]))
            for copy, bucket in zip(copies, buckets.tolist(), strict=True):
                self.exchange.write("disks", bucket, source, msgspec.json.encode(copy) + b"\n")

    @cached_property
    def _reach(self) -> Reach:
        return Reach(self.world, self.exchange.rows("reach", 0, row_type(self.world)))

    def reducers(self) -> list[tuple[Callable[[int, list[Survey]], Tally], int]]:
        """The phases that follow `map_nodes`, in order, each with its number of buckets."""
        return [(self.reduce_chains, self.buckets.chains), (self.reduce_ledgers, self.buckets.ledgers)]

    def chain_rows(self, bucket: int, tally: Tally) -> tuple[Rows, Rows]:
        return self.exchange.rows("halves", bucket, HALF), self.exchange.rows("acts", bucket, ACT)

    def reduce_chains(self, bucket: int, surveys: list[Survey]) -> Tally:
        tally = Tally()
        halves, acts = self.chain_rows(bucket, tally)
        chains = Chains(self.world, halves, tally.findings)
        murky = chains.murky(surveys)
        ends = Ends(chains, acts, self._reach, murky, tally.findings)
        chains.check_identities()
        chains.check_heralds(ends.spread(ends.lease["time"], NEVER), murky)
        ends.check()
        tally.add("uses_before_result", ends.uses_before_result())
        tally.stranded = chains.stranded(ends.spread(ends.commit["time"] < NEVER, False))
        self._to_ledgers("ends", bucket, ends.truth())
        if self.world.strict:
            self._to_ledgers("misses", bucket, ends.misses(self._faults))
        return tally

    def _to_ledgers(self, table: str, source: int, rows: Rows) -> None:
        out = Scatter(self.exchange, table, str(source))
        out.add(rows, self.buckets.of_ledgers(rows["node"], rows["far"]))
        out.flush()

    def reduce_ledgers(self, bucket: int, surveys: list[Survey]) -> Tally:
        tally, requests, pairs = Tally(), [], []
        told = _by_ledger(self.exchange.rows("told", bucket, ACT), "b")
        ends = _by_ledger(self.exchange.rows("ends", bucket, END), "far")
        misses = _by_ledger(self.exchange.rows("misses", bucket, MISS), "far")
        resumed = max((seal for s in surveys for seal in s.seals if seal < s.last_time), default=-NEVER)
        copies = defaultdict(list)
        for copy in msgspec.json.Decoder(Copy).decode_lines(self.exchange.read("disks", bucket)):
            copies[min(copy.node, copy.peer) * ID_NODES + max(copy.node, copy.peer)].append(copy)
        vanished = frozenset(survey.node for survey in surveys if not survey.sealed)
        for key in sorted(told.keys() | ends.keys() | copies.keys()):
            low, high = divmod(key, ID_NODES)
            acts = told[key].tolist() if key in told else []
            ledger = Ledger(self.world, (surveys[low], surveys[high]), copies[key], acts, tally.findings)
            drained = self.world.drained and not self.world.separated(low, high, vanished)
            missed = list(map(Miss._make, misses[key].tolist())) if key in misses else []
            rows = self._check_ledger(
                ledger, acts, ends[key].tolist() if key in ends else [], missed, drained, resumed
            )
            requests.append(rows[0].tobytes())
            pairs.append(rows[1].tobytes())
        all_requests, all_pairs = b"".join(requests), b"".join(pairs)
        window = self.world.window(surveys)
        tally.count_requests(np.frombuffer(all_requests, REQUEST), window)
        tally.count_pairs(np.frombuffer(all_pairs, PAIR), window)
        if self.keep_rows:
            tally.requests, tally.pairs = [all_requests], [all_pairs]
        return tally

    def _check_ledger(
        self,
        ledger: Ledger,
        acts: list[Any],
        ends: list[Any],
        misses: list[Miss],
        drained: bool,
        resumed: int,
    ) -> tuple[Rows, Rows]:
        ledger.check_disks(drained)
        stories = Stories(ledger)
        tellings = Tellings(stories, acts)
        if drained:
            tellings.check_complete()
        verdicts = Verdicts(tellings, stories, misses, self._faults, resumed)
        pairs = Pairs(stories, tellings, list(map(End._make, ends))).check(drained, verdicts)
        ledger.skip("requests and pairs that were lost with both ends' disks", len(tellings.gone))
        requests = [request_row(story, ledger.nodes) for story in stories.requests.values()]
        return np.array(requests, REQUEST), np.array(pairs, PAIR)


def _by_ledger(rows: Rows, peer: str) -> dict[int, Rows]:
    keys = _ledger_keys(rows["node"], rows[peer])
    order = np.argsort(keys, kind="stable")
    ledgers, starts = np.unique(keys[order], return_index=True)
    return dict(zip(ledgers.tolist(), np.split(rows.take(order), starts)[1:], strict=True))
