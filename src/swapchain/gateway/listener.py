"""Hears what a site is told of outside requests, and passes that on to the gateway's parts."""

from collections.abc import Callable
from pathlib import Path

from swapchain.client_protocol.messages import (
    Refusal,
)
from swapchain.files.space import when_it_works
from swapchain.formats.entries import REASONS, Delivered, Notes, Request, Summary
from swapchain.gateway.connection import Agenda
from swapchain.gateway.durable_notes import DurableNotes
from swapchain.gateway.events import EventPublisher
from swapchain.gateway.index_file import Mark
from swapchain.gateway.ledgers import Ledgers
from swapchain.gateway.mail import Mail
from swapchain.gateway.numbering import Numbering
from swapchain.gateway.pairs import OpenPairs
from swapchain.gateway.reception import Reception
from swapchain.gateway.replay import ReplayPositions, replay_ledger
from swapchain.gateway.requests import RequestHandler
from swapchain.gateway.shown_pairs import ShownPairs
from swapchain.gateway.told_numbers import ToldNumbers
from swapchain.protocol.applications import Pair
from swapchain.protocol.identities import is_made_by, stamp_of
from swapchain.protocol.ledger.replay import fits
from swapchain.protocol.ledger.stream import Stream
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.runtime.node_runtime import NodeRuntime


class SiteListener:
    """The site's `Listener`. `trace` is the site's trace, beside which it keeps its files."""

    def __init__(
        self, trace: Path, runtime: NodeRuntime, agenda: Agenda, notes: DurableNotes, numbering: Numbering,
        publisher: EventPublisher, ledgers: Ledgers, handler: RequestHandler, mail: Mail, pairs: OpenPairs,
        reception: Reception,
    ) -> None:  # fmt: skip
        endpoint, site = runtime.node, runtime.site
        assert isinstance(endpoint, Endpoint) and site is not None
        # A pair has opened for an application, and whether a program of that is attached outside lockstep.
        self.on_offer: Callable[[Pair, str, bool], None] = lambda pair, app, attached: None
        self._endpoint, self._site, self._me, self._names = (
            endpoint,
            site,
            endpoint.me,
            endpoint.network.names,
        )
        self._agenda, self._numbering, self._publisher, self._ledgers = agenda, numbering, publisher, ledgers
        self._handler, self._mail, self._pairs, self._reception = handler, mail, pairs, reception
        told, nodes = trace.with_suffix(".told"), len(self._names)
        self._positions = when_it_works(
            lambda: ReplayPositions(told, 2 * nodes)
        )  # the pairs, and then the ends
        self._missed: list[tuple[int, int]] = []  # in a replay, the requests that no incarnation has counted
        self._shown = when_it_works(lambda: ShownPairs(trace.with_suffix(".shown"), endpoint, notes))
        self._numbers = when_it_works(lambda: ToldNumbers(trace.with_suffix(".numbers"), endpoint))
        notes.riders = self._riders

    def _riders(self) -> Notes | None:
        return self._shown.early_notes() if self._publisher.index.unfinished else None

    def close(self) -> None:
        self._positions.close()
        self._shown.close()
        self._numbers.close()

    def refused(self, now: int, peer: int, request: Request, reason: int, retry: int, note: str) -> None:
        self._handler.on_refused(peer, request, Refusal(REASONS[reason], note, retry / 1000 or None))

    def accepted(self, now: int, peer: int, request: Request) -> None:
        its = self._publisher.accepted(request, self._names[peer], self._me, len(self._names))
        topic = its.topic
        for subscription in self._handler.on_accepted(peer, request, its):
            self._agenda.answered.add(topic.app)
            self._reception.overtake_others(
                subscription.connection, (topic.app, topic.peer, False, its.key), False
            )

    def opened(self, now: int, pair: Pair) -> None:
        its, identity = self._publisher.unfinished(pair.job.id), self._numbering.name(pair.chain)
        app = its.topic.app
        attached = self._reception.attached(app)
        self._shown.add(pair)
        if attached:  # or no program ever hears of this opening
            self._shown.make_durable(pair)
        self._pairs.offer(pair, identity, app, its.status.kind == "qubit")
        self._publisher.opened(now, its, identity, pair)
        self.on_offer(pair, app, any(not (each.closed or each.lockstep) for each in attached))

    def delivered(self, now: int, peer: int, request: int, pair: Delivered, position: int) -> None:
        self._positions.set(peer, pair.chain)
        self._shown.on_verdict(peer, request, pair.chain)
        self._reach(peer)
        self._publisher.delivered(pair, position, self._me > peer)
        self._note_told(peer)

    def voided(self, now: int, peer: int, request: int, chain: int) -> None:
        self._shown.on_verdict(peer, request, chain)
        self._reach(peer)
        self._publisher.voided(request, chain)
        self._note_told(peer)

    def cancelled(self, now: int, peer: int, request: int) -> None:
        self._handler.on_cancelled(peer, request)

    def ended(self, now: int, peer: int, request: int, outcome: int, reason: int) -> None:
        self._shown.on_ended(peer, request)
        self._reach(peer)
        self._publisher.ended(request, outcome, reason)
        self._note_told(peer)
        self._handler.on_ended(peer, request)
        if is_made_by(request, self._me, len(self._names)):
            self._note_end(peer, request, outcome)

    def _note_end(self, peer: int, request: int, outcome: int) -> None:
        """For the metrics. Those that a replay tells after the last one noted have ended while the site was down."""
        if peer not in self._ledgers.not_replayed:
            self._positions.set(len(self._names) + peer, request)
        elif request == self._positions.get(len(self._names) + peer):
            self._missed.clear()
        else:
            self._missed.append((request, outcome))

    def _reach(self, peer: int) -> None:
        """A replay says for itself where it is."""
        if peer not in self._ledgers.not_replayed:
            verdicts, self._publisher.highest = self._verdicts(peer), 0
            self._publisher.reach(
                self._me, verdicts, verdicts.told - 1, self._endpoint.peer_states[peer].jumps
            )

    def _note_told(self, peer: int) -> None:
        if self._publisher.highest and peer not in self._ledgers.not_replayed:
            verdicts = self._verdicts(peer)
            self._numbers.note(peer, verdicts.told - len(verdicts.epochs), self._publisher.highest)

    def _verdicts(self, peer: int) -> Stream:
        ledger = self._endpoint.peer_states[peer].ledger
        return ledger.own if self._me < peer else ledger.copy

    def message(self, now: int, peer: int, data: bytes) -> None:
        self._mail.on_packet(now, peer, data)

    def peer_restarted(self, now: int, peer: int, boot: int) -> None:
        if boot > self._endpoint.boot:  # or its last incarnation never met this one
            has_met = peer not in self._ledgers.not_replayed
            self._mail.on_peer_restarted(now, peer, self._reception.subscriptions if has_met else ())

    def may_be_used(self, peer: int) -> None:
        self._ledgers.may_be_used(peer)

    def summarised(self, peer: int, summary: Summary) -> None:
        if summary.outside:
            self._publisher.index.save(self._names[peer], summary)

    def caught_up(self, now: int, peer: int, start: Summary) -> None:
        peer_state = self._endpoint.peer_states[peer]
        ledger = peer_state.ledger
        mark = self._publisher.index.resume(
            self._names[peer], lambda each: fits(each, ledger.own, ledger.copy)
        )
        if peer_state.notifier.outside:
            self._publisher.highest = 0
            mark = mark or Mark(Summary() if start.outside else start, {})
            replay_ledger(
                now,
                self._me,
                ledger.own,
                ledger.copy,
                self._site,
                self._publisher,
                mark,
                self._positions.get(peer),
                len(self._names),
            )
            if mark.summary.lengths < start.lengths:  # the index was behind, and need not be built again
                peer_state.owe_summary()
        self._ledgers.on_replayed(peer)
        if peer_state.notifier.outside:
            self._note_told(peer)
        for request, outcome in self._missed:
            self._site.tally.add_missed_outcome(outcome, now - stamp_of(request))
            self._note_end(peer, request, outcome)
        self._missed.clear()
        self._shown.on_replayed(peer)
        self._mail.on_reconciled(now)
        for connection in self._reception.subscriptions:
            connection.ask_for_turn()
