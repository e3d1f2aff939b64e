"""The promises about time. Each function's docstring is its promise.

Only openings and uses carry a time, or *stamp*. A stamp that a program got before it sent a command bounds that
command's time from below. One that it got after some other line bounds that line's time from above.
"""

from bisect import bisect
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate

from witness.network import FADE_MS
from witness.pairs import ROUNDING, openings_of
from witness.record import Exchange, History, Line, first_by
from witness.verdict import Verdict


def _at(line: Line) -> float:
    return float(line.message["at_ms"])


def _later(one: Line, other: Line) -> Line:
    return max(one, other, key=_at)


class Stamps:
    def __init__(self, history: History) -> None:
        self.lines: dict[tuple[str, ...], list[Line]] = defaultdict(list)  # by site, and by program
        for line in history.got("opened", "measured", "teleported"):
            self.lines[line.site,].append(line)
            self.lines[line.site, line.app].append(line)
        self.latest = {source: list(accumulate(lines, _later)) for source, lines in self.lines.items()}

    def before(self, line: Line, site: str) -> Line | None:
        """The highest stamp that this site had given any program by then."""
        count = bisect(self.lines[site,], line.number - 1, key=lambda stamp: stamp.number)
        return self.latest[site,][count - 1] if count else None

    def after(self, line: Line) -> Line | None:
        """The next stamp that the same program got."""
        stamps = self.lines[line.site, line.app]
        count = bisect(stamps, line.number, key=lambda stamp: stamp.number)
        return stamps[count] if count < len(stamps) else None


def _successful_uses(history: History) -> list[Exchange]:
    return [use for use in history.sent("measure", "teleport") if use.answers and not use.refusal]


def clock(history: History, verdict: Verdict) -> None:
    """A site's clock never runs backwards, whatever folder its machine comes back with."""
    stamps = Stamps(history)
    causes = [(use.command, use.answers[0]) for use in _successful_uses(history)]
    causes += [(history.connections[line.connection][0], line) for line in history.got("opened")]
    for cause, stamp in causes:
        if earlier := stamps.before(cause, cause.site):
            verdict.counts[stamp.message["type"]] += 1
            verdict.expect(
                _at(stamp) >= _at(earlier) - ROUNDING, "the clock went back", earlier, cause, stamp
            )


def _answered_uses(history: History) -> Iterator[tuple[Exchange, Line]]:
    """Each with its pair's opening at that site."""
    openings = openings_of(history)
    for use in history.sent("measure", "teleport"):
        if use.answers and (opened := openings.get((use.command.site, use.command.message["pair"]))):
            yield use, opened


def too_late(history: History, verdict: Verdict) -> None:
    """No use succeeds that was sent after the other site had told a time well past the lease."""
    stamps = Stamps(history)
    for use, opened in _answered_uses(history):
        there = stamps.before(use.command, opened.message["peer"])
        # One site's time can lead another's by the delay between them, which is below this if they share a pair.
        if there and _at(there) > opened.message["closes_ms"] + FADE_MS:
            verdict.counts["sent long after the lease"] += 1
            verdict.expect(use.refusal, "used with an old stamp", opened, there, use.command, use.answers[0])
        elif not use.refusal:
            verdict.counts["in time"] += 1


def lease_over(history: History, verdict: Verdict) -> None:
    """No use succeeds that was sent after the other end had been refused as `lease_over`."""
    over: dict[tuple[str, str], Line] = {}
    for use in history.sent("measure", "teleport"):
        if use.refusal == "lease_over":
            over.setdefault((use.command.site, use.command.message["pair"]), use.answers[0])
    for use, opened in _answered_uses(history):
        refusal = over.get((opened.message["peer"], opened.message["pair"]))
        late = refusal and refusal.number < use.command.number
        verdict.counts["sent after such a refusal" if late else "sent before any"] += 1
        evidence = opened, refusal, use.command, use.answers[0]
        verdict.expect(use.refusal or not late, "used after the other end was refused", *evidence)


def cancels(history: History, verdict: Verdict) -> None:
    """Once a cancel is answered, only pairs that were already leased still open, after any crash too."""
    stamps = Stamps(history)
    last = {line.message["request"]: line for line in sorted(history.got("opened"), key=_at)}
    for cancel in history.sent("cancel"):
        if cancel.answer.get("type") != "status":
            continue
        answer, request = cancel.answers[0], cancel.answer["request"]
        verdict.counts[f"answered as {cancel.answer['outcome']}"] += 1
        if request in last and (then := stamps.after(answer)):
            leased = _at(last[request]) <= _at(then) + FADE_MS
            verdict.expect(leased, "the request ran on", answer, then, last[request])


def deadlines(history: History, verdict: Verdict) -> None:
    """An accepted request's deadline stands across crashes: no lease outlasts it, and it does not pass early."""
    stamps = Stamps(history)
    own = first_by(
        "request", (line for line in history.got("accepted", "status") if not line.message["incoming"])
    )
    for line in history.got("opened"):
        if (accepted := own.get(line.message["request"])) and (then := stamps.after(accepted)):
            verdict.counts["leases"] += 1
            in_time = line.message["closes_ms"] <= _at(then) + accepted.message["deadline_ms"] + ROUNDING
            verdict.expect(in_time, "the deadline moved", accepted, then, line)
    submits = {each.command.key: each.command for each in reversed(history.sent("submit"))}
    for request, end in first_by("request", history.got("ended")).items():
        accepted = own.get(request)
        if end.message["outcome"] != "expired" or not accepted or accepted.key not in submits:
            continue
        start, then = stamps.before(submits[accepted.key], accepted.site), stamps.after(end)
        if start and then:
            verdict.counts["expiries"] += 1
            # A request may expire once no lease would fit before its deadline.
            due = _at(then) + FADE_MS >= _at(start) + accepted.message["deadline_ms"]
            verdict.expect(due, "it expired early", start, accepted, end, then)
