"""The promises about commands and requests. Each function's docstring is its promise."""

from collections import defaultdict

from witness.record import EVENTS, PROBE_KEY, Exchange, History, Line, first_by
from witness.verdict import Verdict

TERMS = ("kind", "pairs", "deadline_ms", "hold_ms", "confirmed", "min_fidelity", "bases", "priority")
FOR_NOW = {"overloaded", "unreachable", "disk_full", "disk_error", "too_many_requests"}
OF_A_USE = {"lease_over", "used", "not_yours", "unknown_pair"}
REASONS = {
    "submit": FOR_NOW | {"too_far", "no_route", "low_fidelity", "key_conflict"},
    "ask": {"unknown_request"},
    "cancel": {"unknown_request"},
    "measure": OF_A_USE,
    "teleport": OF_A_USE,
}


def _asks_for(submit: Line, request: Line) -> bool:
    return all(request.message[term] == submit.message[term] for term in TERMS if term in submit.message)


def _needs_the_disk(exchange: Exchange, failing: list[Line]) -> bool:
    """Whether it is a cancel or a use that was refused, once some disk had been made to fail."""
    writes = exchange.command.message["type"] in ("cancel", "measure", "teleport")
    refused = writes and exchange.refusal == "disk_error"
    return refused and any(note.number < exchange.answers[0].number for note in failing)


def _submits(history: History) -> dict[tuple[str, ...], list[Exchange]]:
    by_key: dict[tuple[str, ...], list[Exchange]] = defaultdict(list)
    for exchange in history.sent("submit"):
        by_key[exchange.command.key].append(exchange)
    return by_key


def answered(history: History, verdict: Verdict) -> None:
    """Nothing is dropped silently: a command gets one answer, and a refusal gives its reason."""
    for stray in history.strays:
        verdict.expect(False, "an answer to no command", stray)
    failing = history.notes("failing disk")
    broken = {line.connection for line in history.lines if line.what == "closed"}
    for exchange in history.exchanges.values():
        command, reason = exchange.command, exchange.refusal
        verdict.counts[reason or ("answered" if exchange.answers else "cut off")] += 1
        verdict.expect(exchange.answers or command.connection in broken, "never answered", command)
        verdict.expect(len(exchange.answers) < 2, "answered twice", command, *exchange.answers)
        if reason:
            evidence = command, exchange.answers[0]
            documented = reason in REASONS[command.message["type"]] or _needs_the_disk(exchange, failing)
            verdict.expect(documented, "an undocumented reason", *evidence)
            hinted = exchange.answer["retry_ms"] is not None
            verdict.expect(hinted == (reason in FOR_NOW), "the retry hint belies the reason", *evidence)
    for tries in _submits(history).values():
        verdict.expect(tries[-1].answers, "neither accepted nor refused", tries[-1].command)


def asked_for(history: History, verdict: Verdict) -> None:
    """An application hears only of requests that it made, on its terms, and that were not refused."""
    submits = _submits(history)
    for line in history.got("accepted", "status"):
        tries = [each for each in submits[line.key] if _asks_for(each.command, line)]
        verdict.expect(tries, "nobody in this application asked for this", line)
        # A try that is sent again after a refusal may be accepted, but an earlier one may not come back.
        refused = max((each.command.number for each in tries if each.refusal), default=-1)
        standing = [e for e in tries if not e.refusal and (e.answers or e.command.number > refused)]
        verdict.expect(standing or not tries, "a refused request was accepted", line)
    for line in history.got(*EVENTS):
        request = history.requests.get(line.message["request"])
        ours = request and (request.app, request.ledger) == (line.app, line.ledger)
        verdict.expect(ours, "an event of somebody else's request", line)
    verdict.counts["requests"] = len(history.requests)
    verdict.counts["keys only refused"] = sum(all(e.refusal for e in tries) for tries in submits.values())


def keys(history: History, verdict: Verdict) -> None:
    """A key that is sent again gives its first request, also after a restart or a wipe."""
    failing = history.notes("failing disk")
    known: dict[tuple[str, ...], Line] = {}
    for line in history.got("accepted", "status"):
        first = known.setdefault(line.key, line)
        verdict.expect(first.message["request"] == line.message["request"], "two requests", first, line)
    for exchange in history.sent("submit", "ask", "cancel"):
        command = exchange.command
        request = known.get(command.key)
        if not exchange.answers:
            continue
        answer = exchange.answers[0]
        verdict.expect(exchange.refusal or answer.key == command.key, "another key's answer", command, answer)
        if request is None or request.number > command.number or _needs_the_disk(exchange, failing):
            continue
        if _asks_for(command, request):
            verdict.counts[f"{command.message['type']} of a known key"] += 1
            verdict.expect(not exchange.refusal, "an accepted key was refused", request, command, answer)
        else:
            verdict.counts["other terms"] += 1
            verdict.expect(exchange.refusal == "key_conflict", "other terms passed", request, command, answer)


def outcome(history: History, verdict: Verdict) -> None:
    """Each accepted request ends at both sites, in one outcome that fits its pairs."""
    endings: dict[str, list[Line]] = defaultdict(list)
    pairs: dict[str, set[str]] = defaultdict(set)
    for line in history.got("ended"):
        endings[line.message["request"]].append(line)
    for line in history.got("delivered"):
        pairs[line.message["request"]].add(line.message["pair"])
    cancelled = {exchange.command.key for exchange in history.sent("cancel")}
    # `down` cancels what is still open.
    ups = [line.number for line in history.notes("up")]
    drains = [(down.number, min(up for up in ups if up > down.number)) for down in history.notes("down")]
    submitted = defaultdict(int, {key: tries[0].command.number for key, tries in _submits(history).items()})
    for identity, request in history.requests.items():
        ends = endings[identity]
        in_time = {end.site for end in ends if end.number < history.recall}  # with no restart to help it
        verdict.expect(in_time == set(request.ledger), "not ended at both sites", request)
        if not ends:
            continue
        end, got = ends[0].message, len(pairs[identity])
        verdict.counts[f"{end['outcome']} {end['reason']}".strip()] += 1
        for other in ends:
            same = all(other.message[name] == end[name] for name in ("outcome", "reason", "cursor"))
            verdict.expect(same, "two outcomes", ends[0], other)
            verdict.expect(other.message["delivered"] == got, f"{got} pairs were delivered", other)
        fitting = ["delivered"] if got == request.message["pairs"] else ["expired", "failed"]
        fits = end["outcome"] in fitting and got <= request.message["pairs"]
        verdict.expect(fits, "the outcome does not fit the pairs", request, ends[0])
        drained = any(submitted[request.key] < up and down < ends[0].number for down, up in drains)
        meant = end["reason"] != "cancelled" or request.key in cancelled or drained
        verdict.expect(meant, "nobody cancelled", ends[0])


def statuses(history: History, verdict: Verdict) -> None:
    """A status never contradicts the events, and never goes back on what that site has said."""
    endings = first_by("request", history.got("ended"))
    told: dict[tuple[str, str], list[Line]] = defaultdict(list)
    for line in history.got("delivered", "ended"):
        told[line.site, line.message["request"]].append(line)
    for exchange in history.sent("submit", "ask", "cancel"):
        status, answers = exchange.answer, exchange.answers
        if status.get("type") != "status":
            continue
        verdict.counts["open" if status["outcome"] == "open" else "ended"] += 1
        if status["outcome"] != "open":
            end = endings.get(status["request"])
            same = end and all(
                end.message[name] == status[name] for name in ("outcome", "reason", "delivered")
            )
            verdict.expect(same, "the events tell of another outcome", answers[0], end)
        events = told[exchange.command.site, status["request"]]
        before = [line.message for line in events if line.number < exchange.command.number]
        reopened = status["outcome"] == "open" and any(event["type"] == "ended" for event in before)
        fewer = status["delivered"] < len({event["pair"] for event in before if "pair" in event})
        verdict.expect(not reopened and not fewer, "the status went backwards", answers[0])


def durable(history: History, verdict: Verdict) -> None:
    """Whatever either site once said, both still say after every process was killed."""
    said = history.got("accepted", "status", "delivered", "void", "ended")

    def fact(line: Line) -> tuple[object, ...]:
        if line.message["type"] in ("accepted", "status"):
            return (
                line.key,
                line.message["request"],
                *(({"priority": 1} | line.message)[term] for term in TERMS),
            )
        return line.app, *(line.message.get(name) for name in ("type", "request", "pair", "cursor"))

    recalled = {(line.site, fact(line)) for line in said if line.number > history.recall}
    for told, line in {fact(line): line for line in said if line.number < history.recall}.items():
        verdict.counts[
            "events" if "cursor" in line.message and "key" not in line.message else "requests"
        ] += 1
        for site in line.ledger:
            verdict.expect((site, told) in recalled, f"{site} no longer tells of this", line)


def recovery(history: History, verdict: Verdict) -> None:
    """Once the faults are undone, every two sites get pairs again."""
    ends = first_by("request", history.got("ended"))
    delivered = {
        request.key
        for identity, request in history.requests.items()
        if identity in ends and ends[identity].message["outcome"] == "delivered"
    }
    for key, tries in _submits(history).items():
        if key[-1] == PROBE_KEY:
            verdict.counts["requests in the calm"] += 1
            verdict.expect(key in delivered, "not delivered", tries[-1].command, *tries[-1].answers)
