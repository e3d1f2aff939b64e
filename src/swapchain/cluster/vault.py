"""Where a machine keeps the mirrors of other machines' disks: `DIR/mirrors.db`, served by a process of its own."""

import socket
import sqlite3
from contextlib import closing, suppress
from pathlib import Path
from queue import SimpleQueue
from threading import Thread
from typing import Final

from msgspec import Struct

from swapchain.cluster.line import Line, serve
from swapchain.errors import BadInput
from swapchain.storage.database import connect
from swapchain.storage.store import FORMAT, Write, up_to

BATCH: Final = 1 << 18  # bytes


class Attach(Struct, tag=True):
    """This line now speaks for the site, and no earlier one does. Answered with `Held`."""

    site: int


class Keep(Struct, tag=True):
    """After the first `count` writes come these, and no others. Answered with the new count once they are durable."""

    site: int
    count: int
    writes: list[Write]


class Held(Struct):
    count: int
    time: int  # of the last write


class Inquire(Struct, tag=True):
    """Answered with the time of the last write of each of these sites, or -1."""

    sites: list[int]


class Fetch(Struct, tag=True):
    """Answered with the next writes after the first `count`."""

    site: int
    count: int


Request = Attach | Keep | Inquire | Fetch


class Vault:
    """One thread does all that touches the file, so that the writes of many sites share a sync."""

    def __init__(self, path: Path, listener: socket.socket, key: bytes) -> None:
        self._db = connect(path)
        if self._db.execute("PRAGMA user_version").fetchone()[0] > FORMAT:
            raise BadInput(f"{path}: has a newer format than this swapchain's {FORMAT}; upgrade")
        self._db.executescript(
            f"""PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA user_version = {FORMAT};
            CREATE TABLE IF NOT EXISTS writes (site, place, time, frames, PRIMARY KEY (site, place));"""
        )
        self._requests: SimpleQueue[tuple[Line, Request]] = SimpleQueue()
        self._speakers: dict[int, Line] = {}
        Thread(target=self._work, daemon=True).start()
        serve(listener, key, lambda line: self._requests.put((line, line.receive(Request))))

    def _work(self) -> None:
        while True:
            requests = [self._requests.get()]
            while not self._requests.empty():
                requests.append(self._requests.get())
            try:
                with self._db:
                    self._db.execute("BEGIN")
                    answers = [self._answer(line, request) for line, request in requests]
            except sqlite3.OperationalError:  # such as a full disk: the callers try another machine
                answers = [None] * len(requests)
            for (line, _), answer in zip(requests, answers, strict=True):
                with suppress(OSError):
                    if answer is None:
                        line.socket.shutdown(socket.SHUT_RDWR)
                    else:
                        line.send(answer)

    def _answer(self, line: Line, request: Request) -> object:
        if isinstance(request, Inquire):
            return {site: self._held(site).time for site in request.sites}
        if isinstance(request, Fetch):
            query = "SELECT time, frames FROM writes WHERE site = ? AND place >= ? ORDER BY place"
            with closing(self._db.execute(query, (request.site, request.count))) as later:
                return up_to(BATCH, later)
        site = request.site
        if isinstance(request, Attach):
            self._speakers[site] = line
            return self._held(site)
        if self._speakers.get(site) is not line:  # a delayed write must not undo later ones
            return None
        if request.writes:
            self._db.execute("DELETE FROM writes WHERE site = ? AND place >= ?", (site, request.count))
            rows = [(site, place, *write) for place, write in enumerate(request.writes, request.count)]
            self._db.executemany("INSERT INTO writes VALUES (?, ?, ?, ?)", rows)
        return request.count + len(request.writes)

    def _held(self, site: int) -> Held:
        query = "SELECT place + 1, time FROM writes WHERE site = ? ORDER BY place DESC LIMIT 1"
        return Held(*(self._db.execute(query, (site,)).fetchone() or (0, -1)))
