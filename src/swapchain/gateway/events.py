"""Turns what a site is told of outside requests into events: for the request index and the subscriptions."""

from collections.abc import Sequence
from hashlib import blake2b
from typing import Final, cast

from msgspec import msgpack

from swapchain.client_protocol.messages import (
    Basis,
    Delivered,
    Ended,
    Kind,
    Opened,
    Status,
    Verdict,
    Void,
)
from swapchain.formats import entries
from swapchain.formats.entries import BASIS_NAMES, GRADES, MEASURED, OUTCOMES, REASONS
from swapchain.gateway.connection import encode
from swapchain.gateway.numbering import Numbering
from swapchain.gateway.pairs import PAULI_CORRECTIONS
from swapchain.gateway.request_index import RequestIndex, Topic, Unfinished
from swapchain.gateway.subscription import ACCEPTED, DELIVERED, ENDED, OPENED, VOID, Subscription
from swapchain.protocol.applications import Pair
from swapchain.protocol.identities import is_made_by, stamp_of
from swapchain.protocol.ledger.stream import Stream
from swapchain.runtime.applications import result

_pack: Final = msgpack.Encoder().encode
_DIGEST: Final = blake2b(digest_size=8)


class EventPublisher:
    def __init__(self, index: RequestIndex, run: str, numbering: Numbering) -> None:
        self.index = index
        self._run = run
        self._numbering = numbering
        self.subscriptions: dict[str, list[Subscription]] = {}  # by application
        self._least = 0  # position and cursor of the next verdict
        self.highest = 0  # position or cursor that was given since this was last set
        index.last_jump = numbering.last_jump

    def reach(self, me: int, verdicts: Stream, place: int, jumps: Sequence[entries.Jump]) -> None:
        """The next verdict is the one at that place of the sequencer's stream, which has these `jumps`."""
        self._least = self._numbering.jump_before(me, verdicts, place)
        for jump in jumps:
            self._least = max(self._least, jump.least if jump.place < place else 0)

    def unfinished(self, request: int) -> Unfinished:
        return self.index.unfinished[self._numbering.name(request)]

    def accepted(self, request: entries.Request, peer: str, me: int, nodes: int) -> Unfinished:
        identity = request.id
        app, _, key = request.key.partition("/")
        kind: Kind = "measure" if request.measure else "qubit" if request.qubit else "keep"
        status = Status(
            self._numbering.name(identity), peer, key, not is_made_by(identity, me, nodes), kind, request.pairs,
            (request.deadline - stamp_of(identity)) / 1000, request.hold / 1000, request.confirmed,
            request.min_fidelity, request.bases, request.priority,
        )  # fmt: skip
        its = self.index.add_request(Topic(app, peer), status)
        self._publish(its, ACCEPTED, b"")
        return its

    def opened(self, now: int, its: Unfinished, name: str, pair: Pair) -> None:
        if its.topic.app in self.subscriptions:
            event = Opened(
                its.request, its.topic.peer, name, GRADES[pair.grade], now / 1000, pair.closes / 1000,
                PAULI_CORRECTIONS[pair.correction], pair.fidelity,
            )  # fmt: skip
            self._publish(its, OPENED, encode(event))

    def delivered(self, pair: entries.Delivered, position: int, follower: bool) -> None:
        its, chain, grade = self.unfinished(pair.request), pair.chain, pair.grade
        peer, name = its.topic.peer, self._numbering.name(chain)
        position = self.index.skip_to(peer, position, max(self._least, self._numbering.least_position(chain)))
        its.status.delivered += 1
        self.highest = max(self.highest, position)
        event = Delivered(its.request, peer, 0, name, position, GRADES[grade], pair.fidelity)
        if grade == MEASURED:
            basis, event.bit = result(pair, follower)
            event.basis = cast(Basis, BASIS_NAMES[basis])
        self._settle(its, DELIVERED, event, (chain, position, pair.bases, pair.bits))

    def voided(self, request: int, chain: int) -> None:
        """A request's end has already voided whatever it left undelivered."""
        if (its := self.index.unfinished.get(self._numbering.name(request))) is not None:
            self._settle(
                its, VOID, Void(its.request, its.topic.peer, 0, self._numbering.name(chain)), (chain,)
            )

    def ended(self, request: int, outcome: int, reason: int) -> None:
        its = self.unfinished(request)
        status = its.status
        status.outcome, status.reason = OUTCOMES[outcome], REASONS[reason]
        self.index.finish(its)
        event = Ended(its.request, its.topic.peer, 0, OUTCOMES[outcome], REASONS[reason], status.delivered)
        self._settle(its, ENDED, event, (outcome, reason))

    def _settle(self, its: Unfinished, kind: int, verdict: Verdict, facts: tuple[object, ...]) -> None:
        """Gives it its cursor and its history. The `facts` are those that both sites have alike.

        Programs keep their cursors for good, so what goes into the digest must never change.
        """
        cursor, history = self.index.latest(its.topic)
        verdict.cursor = its.status.cursor = max(cursor + 1, self._least)
        self.highest = max(self.highest, verdict.cursor)
        digest = _DIGEST.copy()
        digest.update(_pack((history if cursor else self._run, its.request, its.key, facts)))
        verdict.history = digest.hexdigest()
        self._publish(its, kind, self.index.add_verdict(its.topic, verdict))

    def _publish(self, its: Unfinished, kind: int, line: bytes) -> None:
        if (subscriptions := self.subscriptions.get(its.topic.app)) is not None:
            for subscription in subscriptions:
                if not subscription.connection.closed:
                    subscription.on_event(its, kind, line)
