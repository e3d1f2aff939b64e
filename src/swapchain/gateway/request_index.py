"""The outside requests of one site and their verdicts, indexed for clients that ask again or resume.

What is new stays in memory until its ledger has a summary. Then it goes into a file, with that summary as its *mark*.
A restarted site goes on from the mark, and reads older rows only when a client asks for them.
"""

from bisect import bisect_left
from collections.abc import Callable
from pathlib import Path
from typing import Any, Final, final

import msgspec
from msgspec import msgpack

from swapchain.client_protocol.messages import Status, Verdict
from swapchain.formats.entries import Summary
from swapchain.gateway.connection import encode
from swapchain.gateway.index_file import IndexFile, Mark, Row

_MOST_UNSAVED: Final = 4096  # verdicts of one ledger, besides a few for each unfinished request
_MOST_LATEST: Final = 1 << 13  # topics whose latest verdict is remembered
_SIEVE: Final = 1 << 22  # bits
_decode: Final = msgspec.json.Decoder(Status).decode
_decode_verdict: Final[Callable[[bytes], Verdict]] = msgspec.json.Decoder(Verdict).decode


@final
class Topic:
    """One application's share of one ledger. Its verdicts are numbered in order, from 1 and from each jump."""

    def __init__(self, app: str, peer: str) -> None:
        self.app: Final = app
        self.peer: Final = peer
        self.name: Final = app + "/" + peer  # no application has a slash


@final
class Unfinished:
    """An accepted request. It repeats the fields that each event needs, which are slow to read in its `status`."""

    def __init__(self, topic: Topic, status: Status) -> None:
        self.topic: Final = topic
        self.status: Final = status
        self.request: Final = status.request
        self.key: Final = status.key
        self.incoming: Final = status.incoming
        self.name: Final = _name(topic, self.incoming, self.key)


def _name(topic: Topic, incoming: bool, key: str) -> str:
    """Of a request, among those of its ledger."""
    return f"{topic.app}/{'<' if incoming else '>'}{key}"


@final
class _Ledger:
    """What is in memory of one ledger."""

    def __init__(self, is_written: bool) -> None:
        self.unfinished: dict[str, dict[str, Unfinished]] = {}  # by application, then by name
        self.is_written = is_written  # the file may have rows of it that count
        self.is_void = False  # those that it has do not, and are yet to be deleted
        self.skipped = 0  # as in a `Mark`
        # The rest is not in the file yet.
        self.ended: dict[str, Unfinished] = {}  # by identity
        self.names: dict[str, Unfinished] = {}  # the same
        self.verdicts: dict[str, list[tuple[int, str, bytes]]] = {}  # by application
        self.count = 0  # of verdicts since the last try to save them

    def forget_unsaved(self) -> None:
        self.ended, self.names, self.verdicts, self.count = {}, {}, {}, 0


@final
class _Sieve:
    """Spares most new keys a search of the file. It grows less useful as it fills, and is never wrong."""

    def __init__(self) -> None:
        self._bits = bytearray()

    def add(self, peer: str, name: str) -> None:
        self._bits = self._bits or bytearray(_SIEVE // 8)
        bit = (hash(peer) ^ hash(name)) % _SIEVE
        self._bits[bit >> 3] |= 1 << (bit & 7)

    def may_have(self, peer: str, name: str) -> bool:
        bit = (hash(peer) ^ hash(name)) % _SIEVE
        return len(self._bits) > 0 and self._bits[bit >> 3] >> (bit & 7) & 1 == 1


class RequestIndex:
    def __init__(self, path: Path, restarted: bool, owner: str = "") -> None:
        self.unfinished: dict[str, Unfinished] = {}  # by identity
        self.last_jump = 0  # as in `Numbering`
        self._ledgers: dict[str, _Ledger] = {}  # by peer
        self._latest: dict[str, tuple[int, str]] = {}  # by the topic's name
        self._restarted = restarted
        self._saved = _Sieve()  # the names of the requests that this incarnation has put into the file
        self._file = IndexFile(path, restarted, owner)

    def add_request(self, topic: Topic, status: Status) -> Unfinished:
        new, by_app = Unfinished(topic, status), self._ledger(topic.peer).unfinished
        self.unfinished[new.request] = new
        if (others := by_app.get(topic.app)) is None:
            others = by_app[topic.app] = {}
        others[new.name] = new
        return new

    def add_verdict(self, topic: Topic, verdict: Verdict) -> bytes:
        """Returns its line."""
        ledger, cursor, line = self._ledger(topic.peer), verdict.cursor, encode(verdict)
        if (rows := ledger.verdicts.get(topic.app)) is None:
            rows = ledger.verdicts[topic.app] = []
        rows.append((cursor, verdict.request, line))
        if len(self._latest) > _MOST_LATEST:
            self._latest.clear()
        self._latest[topic.name] = cursor, verdict.history
        ledger.count += 1
        if ledger.count > _MOST_UNSAVED + 16 * len(self.unfinished):  # as while the index is built anew
            self.save(topic.peer, None)
        return line

    def skip_to(self, peer: str, count: int, least: int) -> int:
        """The position of the ledger's next outside pair, which has `count` pairs before it."""
        ledger = self._ledger(peer)
        ledger.skipped = max(ledger.skipped, least - count)
        return count + ledger.skipped

    def finish(self, ended: Unfinished) -> None:
        del self.unfinished[ended.request]
        app, ledger = ended.topic.app, self._ledger(ended.topic.peer)
        if (others := ledger.unfinished.get(app)) is not None:
            others.pop(ended.name, None)
            if not others:
                del ledger.unfinished[app]
        ledger.ended[ended.request] = ledger.names[ended.name] = ended

    def status(self, peer: str, request: str) -> Status:
        if known := self.unfinished.get(request) or self._ledger(peer).ended.get(request):
            return known.status
        return _decode(self._read(peer, "SELECT status FROM ended WHERE peer = ? AND id = ?", request)[0][0])

    def unfinished_of(self, topic: Topic) -> list[Status]:
        its = self._ledger(topic.peer).unfinished.get(topic.app)
        return [each.status for each in its.values()] if its else []

    def find(self, topic: Topic, incoming: bool, key: str) -> Status | None:
        ledger, name = self._ledger(topic.peer), _name(topic, incoming, key)
        unfinished = ledger.unfinished.get(topic.app)
        if known := (unfinished.get(name) if unfinished else None) or ledger.names.get(name):
            return known.status
        if not (self._restarted or self._saved.may_have(topic.peer, name)):
            return None
        query = "SELECT status FROM ended WHERE peer = ? AND app = ? AND incoming = ? AND key = ?"
        rows = self._read(topic.peer, query, topic.app, incoming, key)
        return _decode(rows[0][0]) if rows else None

    def latest(self, topic: Topic) -> tuple[int, str]:
        """The cursor and the history of the topic's last verdict. The cursor is 0 if there is none."""
        if (known := self._latest.get(topic.name)) is not None:
            return known
        query = "SELECT cursor, request, line FROM verdicts WHERE peer = ? AND app = ? ORDER BY cursor DESC LIMIT 1"
        rows = self._ledger(topic.peer).verdicts.get(topic.app) or self._read(topic.peer, query, topic.app)
        return (rows[-1][0], _decode_verdict(rows[-1][2]).history) if rows else (0, "")

    def verdict_at(self, topic: Topic, cursor: int) -> Verdict | None:
        rows = self.verdicts(topic, cursor - 1, 1) if cursor else None
        return _decode_verdict(rows[0][2]) if rows and rows[0][0] == cursor else None

    def may_come(self, topic: Topic, cursor: int, verdicts: int, jumps: list[int]) -> bool:
        """Whether one of the topic's next so many verdicts may get that cursor, in a ledger with those `jumps`."""
        last = self.latest(topic)[0]
        firsts = [last + 1, self.last_jump, *jumps]
        return last < cursor and any(0 <= cursor - first < verdicts for first in firsts)

    def has_more(self, topic: Topic, after: int, most: int) -> bool:
        """Whether over so many verdicts follow that cursor. Across a jump, only a few thousand are counted."""
        apart, counted = self.latest(topic)[0] - after > most, min(most, _MOST_UNSAVED)
        return apart and (after >= self.last_jump or len(self.verdicts(topic, after, counted + 1)) > counted)

    def verdicts(self, topic: Topic, after: int, limit: int) -> list[tuple[int, str, bytes]]:
        """The cursor, the request and the line of each."""
        query = "SELECT cursor, request, line FROM verdicts WHERE peer = ? AND app = ? AND cursor > ?"
        rows = self._read(topic.peer, f"{query} ORDER BY cursor LIMIT ?", topic.app, after, limit)
        if unsaved := self._ledger(topic.peer).verdicts.get(topic.app):
            first = bisect_left(unsaved, (after + 1,))
            rows += unsaved[first : first + limit - len(rows)]
        return rows

    def resume(self, peer: str, fits: Callable[[Summary], bool]) -> Mark | None:
        """The mark of a ledger, if it `fits`. Otherwise the index of that ledger starts empty."""
        ledger = self._ledger(peer)
        self._latest.clear()
        for (stored,) in self._read(peer, "SELECT mark FROM marks WHERE peer = ? AND mark IS NOT NULL"):
            if fits((mark := msgpack.decode(stored, type=Mark)).summary):
                ledger.skipped = mark.skipped
                return mark
        ledger.skipped, ledger.is_void = 0, True
        return None

    def save(self, peer: str, summary: Summary | None) -> None:
        """The index must hold the verdicts that the summary covers, and no more. On a full disk they stay in memory."""
        ledger = self._ledger(peer)
        mark: bytes | None = None
        if summary is not None:
            cursors = {e.request: e.status.cursor for its in ledger.unfinished.values() for e in its.values()}
            mark = msgpack.encode(Mark(summary, cursors, ledger.skipped))
        ended: list[Row] = [
            (peer, each.topic.app, 1 if each.incoming else 0, each.key, each.request, encode(each.status))
            for each in ledger.ended.values()
        ]
        verdicts: list[Row] = [
            (peer, app, cursor, request, line)
            for app, rows in ledger.verdicts.items()
            for cursor, request, line in rows
        ]
        ledger.count = 0
        if self._file.write(peer, ledger.is_void, ended, verdicts, mark):
            for name in ledger.names:
                self._saved.add(peer, name)
            ledger.forget_unsaved()
            ledger.is_written, ledger.is_void = True, False

    def forget_unsaved(self, peer: str) -> None:
        """So that the ledger can be resumed from the file."""
        ledger = self._ledger(peer)
        ledger.forget_unsaved()
        self._latest.clear()
        for its in ledger.unfinished.values():
            for each in its.values():
                del self.unfinished[each.request]
        ledger.unfinished.clear()

    def close(self) -> None:
        self._file.close()

    def _ledger(self, peer: str) -> _Ledger:
        if (ledger := self._ledgers.get(peer)) is None:
            ledger = self._ledgers[peer] = _Ledger(self._restarted)
        return ledger

    def _read(self, peer: str, query: str, *values: object) -> list[Any]:
        ledger = self._ledger(peer)
        return self._file.read(query, peer, *values) if ledger.is_written and not ledger.is_void else []
