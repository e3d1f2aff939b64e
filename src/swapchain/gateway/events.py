"""Turns what a site is told of outside requests into events: for the request index and the subscriptions."""

from hashlib import blake2b
from typing import Final, cast

from msgspec import msgpack

from swapchain.client_protocol.messages import (
    Basis,
    Delivered,
    Ended,
    Event,
    Grade,
    Opened,
    Status,
    Verdict,
    Void,
)
from swapchain.formats import entries
from swapchain.formats.entries import BASIS_NAMES, GRADES, MEASURED, OUTCOMES, REASONS
from swapchain.gateway.numbering import Numbering
from swapchain.gateway.pairs import PAULI_CORRECTIONS
from swapchain.gateway.request_index import RequestIndex, Topic
from swapchain.gateway.subscription import Subscription
from swapchain.protocol.applications import Pair
from swapchain.protocol.identities import is_made_by, stamp_of
from swapchain.runtime.applications import result

_pack: Final = msgpack.Encoder().encode


def _describe(request: entries.Request, name: str, peer: str, me: int, nodes: int) -> tuple[Topic, Status]:
    app, _, key = request.key.partition("/")
    return Topic(app, peer), Status(
        request=name,
        peer=peer,
        key=key,
        incoming=not is_made_by(request.id, me, nodes),
        kind="measure" if request.measure else "qubit" if request.qubit else "keep",
        pairs=request.pairs,
        deadline_ms=(request.deadline - stamp_of(request.id)) / 1000,
        hold_ms=request.hold / 1000,
        confirmed=request.confirmed,
        min_fidelity=request.min_fidelity,
        bases=request.bases,
        priority=request.priority,
    )


class EventPublisher:
    def __init__(self, index: RequestIndex, run: str, numbering: Numbering) -> None:
        self.index = index
        self._run = run
        self._numbering = numbering
        self.subscriptions: dict[str, list[Subscription]] = {}  # by application

    def unfinished(self, request: int) -> tuple[Topic, Status]:
        return self.index.unfinished[self._numbering.name(request)]

    def accepted(self, request: entries.Request, peer: str, me: int, nodes: int) -> tuple[Topic, Status]:
        topic, status = _describe(request, self._numbering.name(request.id), peer, me, nodes)
        self.index.add_request(topic, status)
        self._publish(topic, status, None)
        return topic, status

    def opened(self, now: int, pair: Pair) -> None:
        topic, status = self.unfinished(pair.job.id)
        event = Opened(
            status.request, status.peer, self._numbering.name(pair.chain), GRADES[pair.grade], now / 1000,
            pair.closes / 1000, PAULI_CORRECTIONS[pair.correction], pair.fidelity,
        )  # fmt: skip
        self._publish(topic, status, event)

    def delivered(self, pair: entries.Delivered, position: int, follower: bool) -> None:
        topic, status = self.unfinished(pair.request)
        position = self.index.skip_to(topic.peer, position, self._numbering.least_position(pair.chain))
        name = self._numbering.name(pair.chain)
        status.delivered += 1
        grade: Grade = GRADES[pair.grade]
        event = Delivered(status.request, status.peer, 0, name, position, grade, pair.fidelity)
        if pair.grade == MEASURED:
            basis, event.bit = result(pair, follower)
            event.basis = cast(Basis, BASIS_NAMES[basis])
        self._settle(topic, status, event, pair.chain, position, pair.bases, pair.bits)

    def voided(self, request: int, chain: int) -> None:
        """A request's end has already voided whatever it left undelivered."""
        if self._numbering.name(request) in self.index.unfinished:
            topic, status = self.unfinished(request)
            self._settle(
                topic, status, Void(status.request, status.peer, 0, self._numbering.name(chain)), chain
            )

    def ended(self, request: int, outcome: int, reason: int) -> None:
        topic, status = self.unfinished(request)
        status.outcome, status.reason = OUTCOMES[outcome], REASONS[reason]
        self.index.finish(status.request)
        event = Ended(status.request, status.peer, 0, status.outcome, status.reason, status.delivered)
        self._settle(topic, status, event, outcome, reason)

    def _settle(self, topic: Topic, status: Status, verdict: Verdict, *facts: object) -> None:
        """Gives it its cursor and its history. The `facts` are those that both sites have alike.

        Programs keep their cursors for good, so what goes into the digest must never change.
        """
        cursor, history = self.index.latest(topic)
        verdict.cursor = status.cursor = cursor + 1
        content = history if cursor else self._run, status.request, status.key, facts
        verdict.history = blake2b(_pack(content), digest_size=8).hexdigest()
        self.index.add_verdict(topic, verdict)
        self._publish(topic, status, verdict)

    def _publish(self, topic: Topic, status: Status, event: Event | None) -> None:
        for subscription in self.subscriptions.get(topic.app, ()):
            if not subscription.connection.closed:
                subscription.on_event(status, event)
