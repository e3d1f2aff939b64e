"""Goes through a whole ledger after a restart, holding only what was unsettled at each point of it."""

from collections.abc import Iterator
from typing import Final

from swapchain.formats.entries import ID_NODES, Cancel, Delivered, Ended, Entry, Opened, Request, Void
from swapchain.protocol.ledger.stream import Stream

_MOST_UNREPORTED: Final = 100_000  # forgetting one only risks voiding it twice
_MOST_ENDED: Final = 10_000  # forgetting one only risks reading further ahead than is needed


class Replay:
    """Merges what has been told of the two streams, so that a request comes before its verdicts.

    The follower's stream is read only as far as the sequencer must have read it to write its next verdict.
    """

    def __init__(self, own: Stream, copy: Stream, me: int) -> None:
        self._sequencer, self._follower = (own, copy) if own.number == 0 else (copy, own)
        self._follower_node = max(me, own.peer)
        self._owed: dict[int, int] = {}  # the pairs that each open request lacks
        self._ended: dict[int, None] = {}  # the latest requests to end, since a pair may be void after that
        self._reports: dict[int, Opened | Cancel] = {}  # with no verdict, by chain or by request
        self._unreported: dict[int, None] = {}  # chains with a verdict, whose report may yet follow

    def entries(self) -> Iterator[tuple[Stream, int, Entry]]:
        """Each entry, with its stream and its place there."""
        sequencer, follower = self._sequencer, self._follower
        reports, read = follower.scan(follower.told), 0
        for index, entry in enumerate(sequencer.scan(sequencer.told)):
            while read < follower.told and self._waits(entry):
                yield follower, read, self._note(next(reports))
                read += 1
            yield sequencer, index, self._note(entry)
        for index, entry in enumerate(reports, read):
            yield follower, index, self._note(entry)

    def unanswered(self) -> list[Opened | Cancel]:
        """Each `Opened` with no verdict, and a `Cancel` of each open request that has one, as far as has been read."""
        return list(self._reports.values())

    def unreported(self) -> set[int]:
        """The chains that have a verdict and no report, as far as has been read."""
        return set(self._unreported)

    def _waits(self, entry: Entry) -> bool:
        """Whether this entry of the sequencer's answers one of the follower's that has not been read."""
        if isinstance(entry, Delivered):
            return entry.chain not in self._reports
        if isinstance(entry, (Void, Cancel, Ended)) and entry.request % ID_NODES == self._follower_node:
            # Requests may wait for admission, so their identities say nothing of their order in the stream.
            return entry.request not in self._owed and entry.request not in self._ended
        return False

    def _note(self, entry: Entry) -> Entry:
        if isinstance(entry, Request):
            self._owed[entry.id] = entry.pairs
        elif isinstance(entry, Opened):
            if entry.chain in self._unreported:
                del self._unreported[entry.chain]
            else:
                self._reports[entry.chain] = entry
        elif isinstance(entry, Delivered):
            self._note_verdict(entry.chain)
            self._owed[entry.request] = self._owed.get(entry.request, 1) - 1
            if not self._owed[entry.request]:
                self._end(entry.request)
        elif isinstance(entry, Void):
            self._note_verdict(entry.chain)
        elif isinstance(entry, Cancel) and entry.request in self._owed:
            self._reports.setdefault(entry.request, entry)
        elif isinstance(entry, Ended):
            self._end(entry.request)
        return entry

    def _note_verdict(self, chain: int) -> None:
        if self._reports.pop(chain, None) is None:
            _remember(self._unreported, chain, _MOST_UNREPORTED)

    def _end(self, request: int) -> None:
        self._owed.pop(request, None)
        self._reports.pop(request, None)
        _remember(self._ended, request, _MOST_ENDED)


def _remember(latest: dict[int, None], identity: int, least_kept: int) -> None:
    latest[identity] = None
    if len(latest) > 2 * least_kept:
        for old in list(latest)[:least_kept]:
            del latest[old]
