"""The protocol's Rules on pairs that do not count, and on recovery. Each function's docstring is its promise."""

from bisect import bisect
from collections import defaultdict
from itertools import accumulate

from witness.network import DISTANT
from witness.pairs import ROUNDING
from witness.record import IDLE_KEY, UNUSED_KEY, History, Line, first_by
from witness.verdict import Verdict

RESTORED_MS = 400


def calm(history: History, verdict: Verdict) -> None:
    """With no fault and no loss, no pair is one-sided or void, whatever the cancels and deadlines."""
    for end in history.notes("calm"):
        if end.message["excuse"]:
            verdict.excuse = end.message["excuse"]
            return
        delivered = {(line.site, line.message["pair"]) for line in history.got("delivered")}
        for line in history.got("opened", "void", "ended"):
            event = line.message
            if line.number > end.number:
                break
            verdict.counts[event.get("reason") or event.get("outcome") or f"pairs {event['type']}"] += 1
            verdict.expect(event["type"] != "void", "a pair was void", line)
            if event["type"] == "opened":
                counted = all((site, event["pair"]) in delivered for site in line.ledger)
                verdict.expect(counted, "a pair opened and was not delivered", line)
                request = history.requests.get(event["request"])
                hold_ms = request.message["hold_ms"] if request else 0
                full = event["closes_ms"] - event["at_ms"] >= hold_ms - ROUNDING
                verdict.expect(full, "the window is shorter than the hold", line)


def verdicts(history: History, verdict: Verdict) -> None:
    """A pair that opened gets its own verdict, which is `delivered` if it opened at both sites and neither crashed."""
    judged = first_by("pair", history.got("delivered", "void"))
    # A connection that hears both a pair's opening and its request's end shows that its site did not crash between.
    ended = {(line.connection, line.message["request"]) for line in history.got("ended")}
    watched: dict[str, dict[str, Line]] = defaultdict(dict)
    for line in history.got("opened"):
        if (line.connection, line.message["request"]) in ended:
            watched[line.message["pair"]][line.site] = line
    for pair, by_site in watched.items():
        word = judged[pair].message["type"] if pair in judged else ""
        verdict.counts[f"{word or 'nothing'} after opening at {('one', 'both')[len(by_site) - 1]}"] += 1
        verdict.expect(word, "no verdict before the request's end", *by_site.values())
        if word == "void":
            verdict.expect(
                len(by_site) < 2, "void, though it opened at both", *by_site.values(), judged[pair]
            )


def restored(history: History, verdict: Verdict) -> None:
    """A site that is wiped while no other fault holds has each ledger back within 400 simulated ms."""
    # Only openings and uses tell the time. Each bounds the time of later lines from below.
    timed = history.got("opened", "measured")
    numbers = [line.number for line in timed]
    latest = list(accumulate((line.message["at_ms"] for line in timed), max))
    for wipe in history.notes("wiped"):
        site = wipe.message["site"]
        asks = [
            each
            for each in history.sent("ask")
            if each.command.number > wipe.number and each.command.site == site and each.answers
            if each.command.message["key"] == UNUSED_KEY and DISTANT not in each.command.ledger
        ]
        for peer in sorted({each.command.message["peer"] for each in asks}):
            first = next(each for each in asks if each.command.message["peer"] == peer)
            after, before = (
                bisect(numbers, first.command.number),
                bisect(numbers, first.answers[0].number) - 1,
            )
            took = latest[before] - latest[after] if after < before else 0
            verdict.counts[f"within {min(int(took // 100 + 1) * 100, 10 * RESTORED_MS)} ms"] += 1
            verdict.expect(took <= RESTORED_MS, f"it took {took:.0f} ms", first.command, first.answers[0])


def survived(history: History, verdict: Verdict) -> None:
    """After a real signal to a node or to the fork server, every host goes on and the node comes back."""
    for line in history.notes("signal"):
        verdict.counts[line.message["signal"]] += 1
        verdict.expect(line.message["survived"], "the cluster did not get over it", line)


def progress(history: History, verdict: Verdict) -> None:
    """The cluster delivers again once all its machines are back, and a majority delivers without the rest."""
    for line in history.notes("progress"):
        verdict.counts[line.message["since"]] += 1
        verdict.expect(line.message["served"], "the cluster does not serve", line)


def idle(history: History, verdict: Verdict) -> None:
    """An idle route refuses nobody as `overloaded`, even after requests on it have expired."""
    for submit in history.sent("submit"):
        if submit.command.message["key"].startswith(IDLE_KEY) and submit.answers:
            verdict.counts[submit.refusal or "accepted"] += 1
            verdict.expect(
                submit.refusal != "overloaded", "refused while idle", submit.command, *submit.answers
            )
