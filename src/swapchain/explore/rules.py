"""Checks a case against the protocol's Rules. Each check yields what it finds wrong.

A pair that opens at one end only, or is void, breaks no promise. It does need a cause, and these checks look for it
among the faults.
"""

from collections import Counter
from collections.abc import Iterator
from itertools import permutations
from typing import Final

import numpy as np

from swapchain.audit.findings import ms
from swapchain.audit.rows import RECORD, Rows
from swapchain.client_protocol import messages
from swapchain.explore.history import History, PairHistory
from swapchain.explore.random_cases import recovery_ms
from swapchain.formats import records
from swapchain.formats.entries import ID_NODES
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import micros
from swapchain.planning.deadlines import offer_for
from swapchain.planning.need import Need
from swapchain.planning.planner import Planner
from swapchain.protocol.identities import MAX_STAMP_LEAD, stamp_of
from swapchain.protocol.interfaces import NEVER

_EXCHANGES: Final = 12  # round trips, each with a write at both ends, in which a small ledger is restored


class Rules:
    def __init__(self, history: History, planner: Planner, folder: RunFolder) -> None:
        self._history = history
        self._network = planner.network
        self._planner = planner
        self._router = planner.router
        self._folder = folder
        self._lossless = history.scenario.channel.loss == 0
        self._traces: dict[str, Rows] = {
            name: np.fromfile(folder.trace(node), RECORD) for node, name in enumerate(self._network.names)
        }
        self._circuits: dict[int, int] = {  # by pair
            pair: circuit
            for trace in self._traces.values()
            for pair, circuit in trace[["value", "id"]][trace["kind"] == records.PAIR].tolist()
        }

    def sent_lease_decides(self) -> Iterator[str]:
        """An end offers a pair that the other end has offered, unless it died or could not have heard in time."""
        for identity, pair in self._history.pairs.items():
            if len(pair.openings) == 1:
                ((site, line),) = pair.openings.items()
                (other,) = pair.ledger - {site}
                assert isinstance(line.message, messages.Opened)
                if why := self._should_have_opened(other, line.time, line.message, site):
                    yield f"pair {identity} opened at {site} at {ms(line.time)} and never at {other}, {why}"

    def _should_have_opened(self, site: str, time: int, opened: messages.Opened, peer: str) -> str:
        history, error = self._history, self._network.clock_error
        planned, closes = self._planned(opened.pair), micros(opened.closes_ms) - error
        if self._without_cause(opened.pair, closes + 2 * error):
            return "with no fault and no loss"
        # In a circuit, the follower may have leased and died before the pair had an identity.
        booked = self._planned(self._circuits.get(int(opened.pair), opened.pair))
        if history.stopped(site, booked, closes + 2 * error) or history.stopped(
            site, planned, closes + 2 * error, ("pause",)
        ):
            return ""
        commits = self._commits(site, int(opened.pair))
        if opened.grade == "leased" and len(commits) and max(commits[0], time + 2 * error) < closes:
            return f"which had the commit at {ms(commits[0])}, before the window closed"
        fault_free = history.longest_fault_free(time, closes)
        to_ask = max(closes - time, 0) // 4 + 2 * self._any_round_trip() + self._network.late_after
        if self._lossless and fault_free > to_ask and not history.stopped(peer, planned, closes):
            return f"although no fault held for {ms(fault_free)} of the window"
        return ""

    def grades_are_kept(self) -> Iterator[str]:
        """Whatever is lost or broken, a pair is `leased` only if the intact network has no confirmed plan for it."""
        for identity, pair in self._history.pairs.items():
            lines = [*pair.openings.values(), *pair.verdicts.values()]
            grades = {
                line.message.grade
                for line in lines
                if isinstance(line.message, messages.Opened | messages.Delivered)
            }
            if len(grades) > 1:
                yield f"pair {identity} is both {' and '.join(sorted(grades))}"
            elif grades == {"leased"} and self._must_confirm(pair.request):
                yield f"pair {identity} is leased, although its request has a confirmed plan"

    def _must_confirm(self, request: str) -> bool:
        if (line := self._history.accepted.get(request)) is None:
            return False
        asked, commit = line.message, self._network.scenario.protocol.commit
        assert isinstance(asked, messages.Accepted)
        if asked.confirmed or commit != "auto":
            return asked.confirmed or commit == "confirmed"
        sites = (asked.peer, line.site) if asked.incoming else (line.site, asked.peer)
        src, dst = map(self._network.names.index, sites)
        need = Need(False, micros(asked.hold_ms), True, asked.min_fidelity)
        return offer_for(self._planner, src, dst, need, micros(asked.deadline_ms)).serves()

    def every_pair_has_a_verdict(self) -> Iterator[str]:
        """Both ends give a verdict on a pair that either saw: `delivered` if both did, unless one crashed."""
        for identity, pair in self._history.pairs.items():
            if pair.ledger in self._history.lost:
                continue
            settled = self._settled(pair)
            crashed = {s for s in pair.ledger if self._history.stopped(s, self._planned(identity), settled)}
            for site in sorted(pair.ledger - pair.verdicts.keys()) if pair.openings.keys() - crashed else ():
                yield f"{site} gave no verdict on pair {identity}, which opened at {min(pair.openings)}"
            for site, line in pair.verdicts.items():
                ending = self._history.endings[pair.request].get(site)
                if ending and _cursor(ending.message) < _cursor(line.message):
                    yield f"{site} gave its verdict on pair {identity} after the request had ended"
            if pair.void() and len(pair.openings) == 2 and not crashed:
                yield f"pair {identity} opened at both ends, neither crashed, and it was void"
            elif pair.void() and self._without_cause(identity, settled):
                yield f"pair {identity} was void, with no fault and no loss"

    def cancels_last(self) -> Iterator[str]:
        """Once a cancel is answered, no pair is begun for its request, whatever crashes or loses its disk."""
        answered: dict[str, int] = {}
        for time, _, message, command in self._history.lines:
            if isinstance(command, messages.Cancel) and isinstance(message, messages.Status):
                answered[message.request] = min(time, answered.get(message.request, NEVER))
        for identity, pair in self._history.pairs.items():
            time = answered.get(pair.request, NEVER)
            if time < self._planned(identity) and pair.ledger not in self._history.lost:
                yield f"pair {identity} was begun after a cancel of its request was answered at {ms(time)}"

    def one_copy_is_restored_at_once(self) -> Iterator[str]:
        """A site that has lost its disk has each ledger back within a few fault-free round trips."""
        network = self._network
        exchange = self._any_round_trip() + 2 * (network.disk + network.commit_gap + network.late_after)
        # The answer may wait behind a request, and a restarted site has no identity until clock error has passed.
        allowed = _EXCHANGES * exchange + 3 * network.clock_error
        for site, peer in permutations(network.endpoints, 2) if self._lossless else ():
            if not self._router.fastest(site, peer):
                continue
            for lost, back in self._history.restorations(network.names[site], network.names[peer]):
                fault_free = self._history.longest_fault_free(lost, back)
                if fault_free > allowed:
                    yield (
                        f"{network.names[site]} lost its disk at {ms(lost)}, and had its ledger with "
                        f"{network.names[peer]} back at {ms(back)}, although no fault held for {ms(fault_free)}"
                    )

    def faults_strike_once(self) -> Iterator[str]:
        fired = [event for event in self._folder.faults() if not event.undone]
        for (fault, node), times in Counter((e.fault, node) for e in fired for node in e.nodes).items():
            if times > 1:
                yield f"fault {fault} struck {self._network.names[node]} {times} times"

    def old_chains_are_ignored(self) -> Iterator[str]:
        """A restarted node takes no part in a chain that was planned before it started, not even to decline it."""
        for name, trace in self._traces.items():
            boot = np.maximum.accumulate(np.where(trace["kind"] == records.BOOT, trace["time"], 0))
            # A link's own batches are planned by nobody, and count only once they are claimed for a circuit.
            chains = np.where(trace["kind"] == records.CLAIM, trace["value"], trace["id"])
            acts = np.isin(trace["kind"], (records.LOAD, records.ABORT, records.CLAIM)) & (chains >= 0)
            for row in np.flatnonzero(acts & (chains // ID_NODES + self._network.clock_error < boot))[:1]:
                chain, time = chains[row], ms(trace["time"][row])
                yield f"{name} started at {ms(boot[row])}, and at {time} acted on the earlier chain {chain}"

    def _commits(self, site: str, pair: int) -> list[int]:
        """When an end had a pair's commit. In a circuit, that record names the half and not the pair."""
        trace = self._traces[site]
        commits = (trace["kind"] == records.COMMIT) & (trace["id"] == self._circuits.get(pair, pair))
        if pair in self._circuits:
            tries = trace["c"][(trace["kind"] == records.PAIR) & (trace["value"] == pair)]
            commits &= np.isin(trace["c"], tries)
        times: list[int] = trace["time"][commits].tolist()
        return times

    def _planned(self, pair: str | int) -> int:
        """No later than the true time at which an identity was made: a chain's, a circuit's or that of its pair."""
        return stamp_of(int(pair)) - MAX_STAMP_LEAD - self._network.clock_error

    def _settled(self, pair: PairHistory) -> int:
        lines = pair.verdicts or self._history.endings[pair.request]
        return min((line.time for line in lines.values()), default=NEVER)

    def _without_cause(self, pair: str, until: int) -> bool:
        since = self._planned(pair) - micros(recovery_ms(self._history.scenario))
        return self._lossless and not self._history.disturbed(since, until)

    def _any_round_trip(self) -> int:
        """No way there and back takes longer."""
        network = self._network
        delays = sorted(span.out + network.jitter for spans in network.spans for span in spans.values())
        return sum(delays[-2 * (len(network.names) - 1) :])


def _cursor(message: messages.Answer | messages.Event) -> int:
    assert isinstance(message, messages.Verdict)
    return message.cursor
