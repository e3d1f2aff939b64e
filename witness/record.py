"""The record of what clients sent and got, and the views of it that the checks share."""

import json
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, NamedTuple

Message = dict[str, Any]
# `recall` closes a connection just before the last blackout. Unlike `closed`, it excuses no missing answer.
# A `note` is the witness's own remark on the faults, and belongs to no site.
What = Literal["sent", "got", "closed", "recall", "note"]
EVENTS = ("accepted", "opened", "delivered", "void", "ended")
PROBE_KEY = "calm"  # of the requests that are made once every fault has been undone
IDLE_KEY = "idle"  # starts the keys of requests that have their route to themselves
GAUGE_KEY = "pair gauge"  # starts the keys of requests whose error rates are measured
UNUSED_KEY = "never submitted"  # an answer about it shows that a ledger is reconciled


class Line(NamedTuple):
    number: int
    wall_s: float
    site: str
    app: str
    connection: int
    what: What
    message: Message

    @property
    def ledger(self) -> tuple[str, ...]:
        return tuple(sorted((self.site, self.message["peer"])))

    @property
    def key(self) -> tuple[str, str, str, str]:
        """The application, the site that submitted, its peer, and the key: the scope of a key."""
        ends = (self.site, self.message["peer"])
        origin, target = ends[::-1] if self.message.get("incoming") else ends
        return self.app, origin, target, self.message["key"]

    def __str__(self) -> str:
        return f"line {self.number + 1}: {self.app} at {self.site} {self.what} {json.dumps(self.message)}"


def save(lines: Iterable[Line], path: Path) -> None:
    path.write_text("".join(json.dumps(line._asdict()) + "\n" for line in lines))


def load(path: Path) -> list[Line]:
    return [Line(**json.loads(text)) for text in path.read_text().splitlines()]


@dataclass
class Exchange:
    command: Line
    answers: list[Line] = field(default_factory=list)

    @property
    def answer(self) -> Message:
        return self.answers[0].message if self.answers else {}

    @property
    def refusal(self) -> str | None:
        return (self.answer["reason"] or "no reason") if self.answer.get("type") == "refused" else None


class History:
    def __init__(self, lines: list[Line]) -> None:
        self.lines = lines
        self.connections: dict[int, list[Line]] = defaultdict(list)
        self.exchanges: dict[tuple[int, int], Exchange] = {}
        self.strays: list[Line] = []
        self._got: dict[str, list[Line]] = defaultdict(list)
        self.recall = next((line.number for line in lines if line.what == "recall"), len(lines))
        for line in lines:
            self.connections[line.connection].append(line)
            ref = line.message.get("ref")
            if line.what == "got":
                self._got[line.message["type"]].append(line)
            if ref is None:
                continue
            if line.what == "sent":
                self.exchanges[line.connection, ref] = Exchange(line)
            elif exchange := self.exchanges.get((line.connection, ref)):
                exchange.answers.append(line)
            else:
                self.strays.append(line)
        self.requests = first_by("request", self.got("accepted", "status"))

    def got(self, *types: str) -> list[Line]:
        return sorted((line for type_ in types for line in self._got[type_]), key=lambda line: line.number)

    def notes(self, about: str) -> list[Line]:
        return [line for line in self.lines if line.what == "note" and line.message["about"] == about]

    def sent(self, *types: str) -> list[Exchange]:
        return [each for each in self.exchanges.values() if each.command.message["type"] in types]


def first_by(name: str, lines: Iterable[Line]) -> dict[str, Line]:
    first: dict[str, Line] = {}
    for line in lines:
        first.setdefault(line.message[name], line)
    return first
