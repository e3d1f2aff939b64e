"""The promises about the events' order and identities. Each function's docstring is its promise."""

from collections import defaultdict
from itertools import pairwise

from witness.record import EVENTS, History, Line
from witness.verdict import Verdict

OWN = ("peer", "basis", "bit")  # the fields in which the two sites may differ


def _agree(one: Line, other: Line, but: tuple[str, ...] = ()) -> bool:
    """Before an upgrade from release 0.3.0 or earlier, events have no `history`."""
    ours, theirs = one.message.keys(), other.message.keys()
    fields = (ours & theirs) | ((ours ^ theirs) - {"history"})
    return all(one.message.get(field) == other.message.get(field) for field in fields - {*but})


def order(history: History, verdict: Verdict) -> None:
    """Both sites give the same events in the same order, and each pair the same position."""
    at_cursor: dict[tuple[object, ...], dict[str, Line]] = defaultdict(dict)
    for line in history.got("delivered", "void", "ended"):
        first = at_cursor[line.ledger, line.app, line.message["cursor"]].setdefault(line.site, line)
        verdict.expect(_agree(first, line), "a site changed its story", first, line)
    at_position: dict[tuple[object, ...], Line] = {}
    streams: dict[tuple[object, ...], list[Line]] = defaultdict(list)
    for by_site in at_cursor.values():
        line, *others = by_site.values()
        for other in others:
            verdict.counts[f"{line.message['type']} at both sites"] += 1
            same = _agree(line, other, but=OWN)
            verdict.expect(same, "the sites differ", line, other)
        if line.message["type"] == "delivered":
            first = at_position.setdefault((line.ledger, line.message["position"]), line)
            verdict.expect(first is line, "two pairs in one position", first, line)
            streams[line.ledger, line.app].append(line)
    for stream in streams.values():
        for one, later in pairwise(sorted(stream, key=lambda line: line.message["cursor"])):
            verdict.expect(one.message["position"] < later.message["position"], "out of order", one, later)


def resuming(history: History, verdict: Verdict) -> None:
    """A connection gets each event past its cursors once, from `accepted` to `ended`."""
    for lines in history.connections.values():
        cursors = dict(lines[0].message.get("after", {}))
        events = [line for line in lines if line.what == "got" and line.message["type"] in EVENTS]
        if events:
            verdict.counts["resumed" if any(cursors.values()) else "from the start"] += 1
        latest: dict[str, str] = {}
        for line in events:
            event = line.message
            before = latest.get(event["request"])
            latest[event["request"]] = event["type"]
            verdict.expect((before is None) == (event["type"] == "accepted"), "`accepted` is not first", line)
            verdict.expect(before != "ended", "`ended` is not last", line)
            if "cursor" in event:
                due = cursors.get(event["peer"], 0) + 1
                verdict.expect(event["cursor"] == due, f"cursor {due} was due", line)
                cursors[event["peer"]] = event["cursor"]
    for line in history.got("refused"):
        verdict.expect(line.message["reason"] != "history_lost", "a cursor was turned down", line)


def identities(history: History, verdict: Verdict) -> None:
    """No identity is used twice, and a pair opens once at a site and gets one verdict."""
    for line in history.got("accepted", "status"):
        first = history.requests[line.message["request"]]
        verdict.expect(first.key == line.key, "two requests share an identity", first, line)
    owners: dict[str, Line] = {}
    openings: dict[tuple[str, str], Line] = {}
    verdicts: dict[str, Line] = {}
    for line in history.got("opened", "delivered", "void"):
        pair = line.message["pair"]
        first = owners.setdefault(pair, line)
        verdict.expect(
            first.message["request"] == line.message["request"], "one pair, two requests", first, line
        )
        if line.message["type"] == "opened":
            first = openings.setdefault((line.site, pair), line)
            verdict.expect(first is line, "opened twice", first, line)
        else:
            first = verdicts.setdefault(pair, line)
            same = all(first.message[name] == line.message[name] for name in ("type", "cursor"))
            verdict.expect(same, "two verdicts", first, line)
    verdict.counts.update(pairs=len(owners), requests=len(history.requests))
