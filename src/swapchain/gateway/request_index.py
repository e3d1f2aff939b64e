"""The outside requests of one site and their verdicts, indexed for clients that ask again or resume.

It is only a view of the ledgers, and each incarnation of the node builds it anew. SQLite keeps it in a nameless
file in the run folder, behind a small cache, so it neither grows the process nor waits for the disk.
"""

from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from swapchain.client_protocol.messages import Status, Verdict
from swapchain.gateway.connection import encode
from swapchain.gateway.index_file import IndexFile

_decode: Final = msgspec.json.Decoder(Status).decode


class Topic(NamedTuple):
    """One application's share of one ledger. Its verdicts are numbered from 1, in the ledger's order."""

    app: str
    peer: str


class RequestIndex:
    def __init__(self, path: Path) -> None:
        self.unfinished: dict[str, tuple[Topic, Status]] = {}  # by identity
        self._by_topic: dict[Topic, dict[str, Status]] = {}
        self._db = db = IndexFile(path)
        db.write("CREATE TABLE requests (id TEXT PRIMARY KEY, app, peer, incoming, key, ended)")
        db.write("CREATE INDEX keys ON requests (app, peer, incoming, key)")
        db.write(
            "CREATE TABLE verdicts (app, peer, cursor, request, line, PRIMARY KEY (app, peer, cursor)) WITHOUT ROWID"
        )

    def add_request(self, topic: Topic, status: Status) -> None:
        self.unfinished[status.request] = topic, status
        self._by_topic.setdefault(topic, {})[status.request] = status
        row = status.request, *topic, status.incoming, status.key
        self._db.write("INSERT INTO requests VALUES (?, ?, ?, ?, ?, NULL)", row)

    def add_verdict(self, topic: Topic, verdict: Verdict) -> None:
        row = *topic, verdict.cursor, verdict.request, encode(verdict)
        self._db.write("INSERT INTO verdicts VALUES (?, ?, ?, ?, ?)", row)

    def finish(self, request: str) -> None:
        topic, status = self.unfinished.pop(request)
        del self._by_topic[topic][request]
        if not self._by_topic[topic]:
            del self._by_topic[topic]
        self._db.write("UPDATE requests SET ended = ? WHERE id = ?", (encode(status), request))

    def status(self, request: str) -> Status:
        if request in self.unfinished:
            return self.unfinished[request][1]
        return _decode(self._db.read("SELECT ended FROM requests WHERE id = ?", (request,)).fetchone()[0])

    def unfinished_of(self, topic: Topic) -> list[Status]:
        return list(self._by_topic.get(topic, {}).values())

    def find(self, topic: Topic, incoming: bool, key: str) -> Status | None:
        query = "SELECT id FROM requests WHERE app = ? AND peer = ? AND incoming = ? AND key = ?"
        row = self._db.read(query, (*topic, incoming, key)).fetchone()
        return self.status(row[0]) if row else None

    def last_cursor(self, topic: Topic) -> int:
        query = "SELECT max(cursor) FROM verdicts WHERE app = ? AND peer = ?"
        return self._db.read(query, topic).fetchone()[0] or 0

    def verdicts(self, topic: Topic, after: int, limit: int) -> list[tuple[int, str, bytes]]:
        """The cursor, the request and the line of each."""
        query = "SELECT cursor, request, line FROM verdicts WHERE app = ? AND peer = ? AND cursor > ?"
        return self._db.read(f"{query} ORDER BY cursor LIMIT ?", (*topic, after, limit)).fetchall()

    def close(self) -> None:
        self._db.close()
