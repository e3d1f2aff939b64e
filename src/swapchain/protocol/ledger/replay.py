"""Goes through a ledger from a summary on, holding only what was unsettled at each point of it."""

from collections.abc import Iterator
from typing import Final

from swapchain.formats.entries import (
    Cancel,
    Delivered,
    Ended,
    Entry,
    Opened,
    Request,
    Summary,
    Void,
)
from swapchain.protocol.identities import is_made_by
from swapchain.protocol.ledger.notifier import cancel_reason
from swapchain.protocol.ledger.stream import Stream
from swapchain.protocol.ledger.unmatched import Unmatched, keep_latest

_MOST_ENDED: Final = 10_000  # forgetting one only risks reading further ahead than is needed


def fits(summary: Summary, own: Stream, copy: Stream) -> bool:
    """Whether it truly sums up a beginning of these streams. Only the loss of both disks can undo that."""
    return (summary.in_order or not summary.outside) and all(
        summary.lengths[each.number] <= each.told
        and summary.epochs[each.number] == each.epoch_before(summary.lengths[each.number])
        for each in (own, copy)
    )


class Replay:
    """Merges what has been told of the two streams since `start`, so that a request comes before its verdicts.

    To save memory, the follower's stream is read only as far as the sequencer must have read it to write its next
    verdict. That is a guess, which depends on `start`, and either stream may get ahead of the other. So `cancels` and
    `unmatched` come out the same for any order of the two.
    """

    def __init__(self, own: Stream, copy: Stream, me: int, start: Summary, nodes: int) -> None:
        self.unmatched: Final = Unmatched(start)
        # By open request, why it was cancelled, and the pairs that it lacks.
        self.cancels: dict[int, int] = {
            each.request.id: each.cancel for each in start.requests if each.cancel
        }
        self._owed: dict[int, int] = {
            each.request.id: each.request.pairs - each.pairs for each in start.requests
        }
        self._sequencer, self._follower = (own, copy) if own.number == 0 else (copy, own)
        self._follower_node, self._nodes = max(me, own.peer), nodes
        self._firsts: tuple[int, int] = start.lengths
        self._ended: dict[int, None] = {}  # the latest requests to end, since a pair may be void after that

    def entries(self) -> Iterator[tuple[Stream, int, Entry]]:
        """Each entry, with its stream and its place there."""
        sequencer, follower = self._sequencer, self._follower
        first, read = self._firsts
        reports = follower.scan(follower.told, read)
        for index, entry in enumerate(sequencer.scan(sequencer.told, first), first):
            while read < follower.told and self._waits(entry):
                yield follower, read, self._note(next(reports))
                read += 1
            yield sequencer, index, self._note(entry)
        for index, entry in enumerate(reports, read):
            yield follower, index, self._note(entry)
        self.cancels = {request: reason for request, reason in self.cancels.items() if request in self._owed}
        self.unmatched.forget_old()

    def _waits(self, entry: Entry) -> bool:
        """Whether this entry of the sequencer's answers one of the follower's that has not been read."""
        if isinstance(entry, Delivered):
            return not self.unmatched.has_report(entry.chain)
        if isinstance(entry, (Void, Cancel, Ended)) and is_made_by(
            entry.request, self._follower_node, self._nodes
        ):
            # Requests may wait for admission, so their identities say nothing of their order in the stream.
            return entry.request not in self._owed and entry.request not in self._ended
        return False

    def _note(self, entry: Entry) -> Entry:
        if isinstance(entry, Request):
            self._owed[entry.id] = entry.pairs
        elif isinstance(entry, Opened):
            self.unmatched.on_report(entry.chain, entry.request)
        elif isinstance(entry, Delivered):
            self.unmatched.on_verdict(entry.chain)
            self._owed[entry.request] = self._owed.get(entry.request, 1) - 1
            if not self._owed[entry.request]:
                self._end(entry.request)
        elif isinstance(entry, Void):
            self.unmatched.on_verdict(entry.chain)
        elif isinstance(entry, Cancel):  # its request may be further on in the other stream
            self.cancels[entry.request] = cancel_reason(self.cancels.get(entry.request, 0), entry)
        elif isinstance(entry, Ended):
            self._end(entry.request)
        return entry

    def _end(self, request: int) -> None:
        self._owed.pop(request, None)
        self.cancels.pop(request, None)
        self._ended[request] = None
        keep_latest(self._ended, _MOST_ENDED)
