"""The outside requests of one site and their verdicts, indexed for clients that ask again or resume.

What is new stays in memory until its ledger has a summary. Then it goes into a file, with that summary as its *mark*.
A restarted site goes on from the mark, and reads older rows only when a client asks for them.
"""

from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any, Final, NamedTuple

import msgspec
from msgspec import Struct, msgpack

from swapchain.client_protocol.messages import Status, Verdict
from swapchain.formats.entries import Summary
from swapchain.gateway.connection import encode
from swapchain.gateway.index_file import Change, IndexFile

_MOST_UNSAVED: Final = 4096  # verdicts of one ledger, besides a few for each unfinished request
_MOST_LATEST: Final = 1 << 13  # topics whose latest verdict is remembered
_decode: Final = msgspec.json.Decoder(Status).decode
_decode_verdict: Final[Callable[[bytes], Verdict]] = msgspec.json.Decoder(Verdict).decode


class Topic(NamedTuple):
    """One application's share of one ledger. Its verdicts are numbered from 1, in the ledger's order."""

    app: str
    peer: str


class Mark(Struct):
    summary: Summary
    cursors: dict[str, int]  # of each unfinished request's latest event
    skipped: int = 0  # positions, at restores


class _Unsaved:
    """Of one ledger."""

    def __init__(self) -> None:
        self.ended: dict[str, tuple[str, Status]] = {}  # by identity, with its application
        self.keys: dict[tuple[str, bool, str], Status] = {}  # of those
        self.verdicts: dict[str, list[tuple[int, str, bytes]]] = defaultdict(list)  # by application
        self.count = 0  # of verdicts since the last try to save them


class RequestIndex:
    def __init__(self, path: Path, restarted: bool, owner: str = "") -> None:
        self.unfinished: dict[str, tuple[Topic, Status]] = {}  # by identity
        self._by_topic: dict[Topic, dict[tuple[bool, str], Status]] = {}  # those, by `incoming` and key
        self._unsaved: dict[str, _Unsaved] = defaultdict(_Unsaved)  # by peer
        self._void: set[str] = set()  # peers whose rows in the file do not count, and are yet to be deleted
        self._skipped: dict[str, int] = {}  # by peer, as in a `Mark`
        self._latest: dict[Topic, tuple[int, str]] = {}
        self._written: set[str] | None = (
            None if restarted else set()
        )  # peers that have rows, if that is known
        self._file = IndexFile(path, restarted, owner)

    def add_request(self, topic: Topic, status: Status) -> None:
        self.unfinished[status.request] = topic, status
        self._by_topic.setdefault(topic, {})[status.incoming, status.key] = status

    def add_verdict(self, topic: Topic, verdict: Verdict) -> None:
        unsaved = self._unsaved[topic.peer]
        unsaved.verdicts[topic.app].append((verdict.cursor, verdict.request, encode(verdict)))
        if len(self._latest) > _MOST_LATEST:
            self._latest.clear()
        self._latest[topic] = verdict.cursor, verdict.history
        unsaved.count += 1
        if unsaved.count > _MOST_UNSAVED + 16 * len(self.unfinished):  # as while the index is built anew
            self.save(topic.peer, None)

    def skip_to(self, peer: str, count: int, least: int) -> int:
        """The position of the ledger's next outside pair, which has `count` pairs before it."""
        self._skipped[peer] = max(self._skipped.get(peer, 0), least - count)
        return count + self._skipped[peer]

    def finish(self, request: str) -> None:
        topic, status = self.unfinished.pop(request)
        if (others := self._by_topic.get(topic)) is not None:
            others.pop((status.incoming, status.key), None)
            if not others:
                del self._by_topic[topic]
        unsaved = self._unsaved[topic.peer]
        unsaved.ended[request] = topic.app, status
        unsaved.keys[topic.app, status.incoming, status.key] = status

    def status(self, peer: str, request: str) -> Status:
        if known := self.unfinished.get(request) or self._unsaved[peer].ended.get(request):
            return known[1]
        return _decode(self._read(peer, "SELECT status FROM ended WHERE peer = ? AND id = ?", request)[0][0])

    def unfinished_of(self, topic: Topic) -> list[Status]:
        return list(self._by_topic.get(topic, {}).values())

    def find(self, topic: Topic, incoming: bool, key: str) -> Status | None:
        unfinished, unsaved = self._by_topic.get(topic, {}), self._unsaved[topic.peer]
        if known := unfinished.get((incoming, key)) or unsaved.keys.get((topic.app, incoming, key)):
            return known
        query = "SELECT status FROM ended WHERE peer = ? AND app = ? AND incoming = ? AND key = ?"
        rows = self._read(topic.peer, query, topic.app, incoming, key)
        return _decode(rows[0][0]) if rows else None

    def latest(self, topic: Topic) -> tuple[int, str]:
        """The cursor and the history of the topic's last verdict. The cursor is 0 if there is none."""
        if (known := self._latest.get(topic)) is not None:
            return known
        query = "SELECT cursor, request, line FROM verdicts WHERE peer = ? AND app = ? ORDER BY cursor DESC LIMIT 1"
        rows = self._unsaved[topic.peer].verdicts.get(topic.app) or self._read(topic.peer, query, topic.app)
        return (rows[-1][0], _decode_verdict(rows[-1][2]).history) if rows else (0, "")

    def verdict_at(self, topic: Topic, cursor: int) -> Verdict | None:
        rows = self.verdicts(topic, cursor - 1, 1) if cursor else None
        return _decode_verdict(rows[0][2]) if rows else None

    def verdicts(self, topic: Topic, after: int, limit: int) -> list[tuple[int, str, bytes]]:
        """The cursor, the request and the line of each."""
        query = "SELECT cursor, request, line FROM verdicts WHERE peer = ? AND app = ? AND cursor > ?"
        rows = self._read(topic.peer, f"{query} ORDER BY cursor LIMIT ?", topic.app, after, limit)
        if unsaved := self._unsaved[topic.peer].verdicts.get(topic.app):
            first = max(after + 1 - unsaved[0][0], 0)
            rows += unsaved[first : first + limit - len(rows)]
        return rows

    def resume(self, peer: str, fits: Callable[[Summary], bool]) -> Mark | None:
        """The mark of a ledger, if it `fits`. Otherwise the index of that ledger starts empty."""
        self._latest.clear()
        for (stored,) in self._read(peer, "SELECT mark FROM marks WHERE peer = ? AND mark IS NOT NULL"):
            if fits((mark := msgpack.decode(stored, type=Mark)).summary):
                self._skipped[peer] = mark.skipped
                return mark
        self._skipped[peer] = 0
        self._void.add(peer)
        return None

    def save(self, peer: str, summary: Summary | None) -> None:
        """The index must hold the verdicts that the summary covers, and no more. On a full disk they stay in memory."""
        unsaved, mark = self._unsaved[peer], None
        if summary is not None:
            topics = (topic for topic in self._by_topic if topic.peer == peer)
            cursors = {each.request: each.cursor for topic in topics for each in self.unfinished_of(topic)}
            mark = msgpack.encode(Mark(summary, cursors, self._skipped.get(peer, 0)))
        ended = ((peer, app, s.incoming, s.key, s.request, encode(s)) for app, s in unsaved.ended.values())
        verdicts = ((peer, app, *row) for app, rows in unsaved.verdicts.items() for row in rows)
        tables = ("ended", "verdicts") if peer in self._void else ()
        changes: list[Change] = [
            *((f"DELETE FROM {table} WHERE peer = ?", [(peer,)]) for table in tables),
            ("INSERT INTO ended VALUES (?, ?, ?, ?, ?, ?)", ended),
            ("INSERT INTO verdicts VALUES (?, ?, ?, ?, ?)", verdicts),
            ("REPLACE INTO marks VALUES (?, ?)", [(peer, mark)]),
        ]
        unsaved.count = 0
        if self._file.write(changes):
            del self._unsaved[peer]
            self._void.discard(peer)
            if self._written is not None:
                self._written.add(peer)

    def forget_unsaved(self, peer: str) -> None:
        """So that the ledger can be resumed from the file."""
        self._unsaved.pop(peer, None)
        self._latest.clear()
        for topic in [topic for topic in self._by_topic if topic.peer == peer]:
            for status in self._by_topic.pop(topic).values():
                del self.unfinished[status.request]

    def close(self) -> None:
        self._file.close()

    def _read(self, peer: str, query: str, *values: object) -> list[Any]:
        if peer in self._void or (self._written is not None and peer not in self._written):
            return []
        return self._file.read(query, peer, *values)
