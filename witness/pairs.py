"""The promises about pairs and their use. Each function's docstring is its promise."""

import math
from collections import defaultdict
from typing import NamedTuple

from witness.network import FADE_MS
from witness.record import History, Line, first_by
from witness.verdict import Verdict

ROUNDING = 1e-6
SIGMAS = 6


class Result(NamedTuple):
    basis: str
    bit: int  # as if measured, so that in Y the two sites' bits should differ
    line: Line


def openings_of(history: History) -> dict[tuple[str, str], Line]:
    return {(line.site, line.message["pair"]): line for line in history.got("opened")}


def agreement(history: History, verdict: Verdict) -> None:
    """A delivered `keep` pair opened at both sites, under one lease."""
    openings = openings_of(history)
    listening_ms: dict[int, float] = {}
    for line in history.got("opened"):
        here = line.message
        listening_ms.setdefault(line.connection, here["at_ms"])
        if (other := openings.get((here["peer"], here["pair"]))) and line.number < other.number:
            verdict.counts[f"{here['grade']} at both sites"] += 1
            same = all(here[name] == other.message[name] for name in ("grade", "correction", "closes_ms"))
            verdict.expect(same, "the sites hold different leases", line, other)
    for line in history.got("delivered"):
        there = openings.get((line.message["peer"], line.message["pair"]))
        if there and (own := openings.get((line.site, line.message["pair"]))):
            same = line.message["grade"] == own.message["grade"]
            verdict.expect(same, "not the grade with which the pair opened", line, own, there)
        # `opened` is not sent again, so demand it only of a connection that was live before the pair was made.
        if there and listening_ms.get(line.connection, math.inf) < there.message["at_ms"] - FADE_MS:
            verdict.counts["delivered to a listener"] += 1
            verdict.expect((line.site, line.message["pair"]) in openings, "it never opened here", line, there)


def uses(history: History, verdict: Verdict) -> None:
    """A pair can be used once, by its own application, and only while its lease lasts."""
    openings = openings_of(history)
    used: dict[tuple[str, str], Line] = {}
    for exchange in history.sent("measure", "teleport"):
        if not exchange.answers:
            continue
        verdict.counts[exchange.refusal or exchange.answer["type"]] += 1
        if exchange.refusal:
            continue
        command, answer = exchange.command, exchange.answers[0]
        half = command.site, command.message["pair"]
        verdict.expect(used.setdefault(half, answer) is answer, "used twice", used[half], answer)
        opened = openings.get(half)
        verdict.expect(opened and opened.app == command.app, "not this application's pair", command, answer)
        if opened:
            in_time = opened.message["at_ms"] <= answer.message["at_ms"] <= opened.message["closes_ms"]
            verdict.expect(in_time, "used outside the lease", opened, answer)


def terms(history: History, verdict: Verdict) -> None:
    """A pair meets its request's terms, and its lease ends before a memory fades and before the deadline."""
    firsts = first_by("request", history.got("opened"))
    for line in history.got("opened", "delivered"):
        pair, request = line.message, history.requests.get(line.message["request"])
        if request is None:
            continue  # `asked_for` reports it
        asked = request.message
        verdict.counts[f"{asked['kind']} {pair['type']}"] += 1
        verdict.expect(pair["fidelity"] >= asked["min_fidelity"] - ROUNDING, "too noisy", request, line)
        if asked["kind"] == "measure":
            fits = (
                pair["type"] == "delivered"
                and pair["basis"] in list(asked["bases"])
                and pair["bit"] in (0, 1)
            )
            verdict.expect(fits, "not a bit in a basis that was asked for", request, line)
            continue
        grades = ["confirmed"] if asked["confirmed"] else ["confirmed", "leased"]
        verdict.expect(pair["grade"] in grades, "the wrong grade", request, line)
        if pair["type"] == "opened":
            window = pair["closes_ms"] - pair["at_ms"]
            verdict.expect(0 < window < FADE_MS, "the wrong window", request, line)
            first = firsts[pair["request"]]  # the request was submitted before that
            in_time = pair["closes_ms"] <= first.message["at_ms"] + asked["deadline_ms"]
            verdict.expect(in_time, "the lease outlasts the deadline", request, first, line)


def results_of(history: History) -> dict[str, dict[str, Result]]:
    results: dict[str, dict[str, Result]] = defaultdict(dict)
    for line in history.got("delivered"):
        if line.message["basis"]:
            results[line.message["pair"]][line.site] = Result(
                line.message["basis"], line.message["bit"], line
            )
    pairs = {each.answer.get("qubit"): each.command.message["pair"] for each in history.sent("take")}
    for exchange in history.sent("measure", "teleport"):
        use, answer = exchange.command.message, exchange.answer
        if answer.get("type") == "measured":
            bit = answer["bit"]
        elif answer.get("type") == "teleported":
            bit = use["bit"] ^ (answer["pauli"] not in ("I", use["basis"])) ^ (use["basis"] == "Y")
        else:
            continue
        pair = use["pair"] if "pair" in use else pairs[use["qubit"]]
        results[pair][exchange.command.site] = Result(use["basis"], bit, exchange.answers[0])
    return results


def entangled(history: History, verdict: Verdict) -> None:
    """Two halves that were both used, void or not, were one pair of the stated fidelity."""
    offers = first_by("pair", history.got("opened", "delivered"))
    errors, allowed, unlike = 0, 0.0, []
    for pair, by_site in results_of(history).items():
        if len(by_site) != 2 or pair not in offers:
            continue
        one, other = by_site.values()
        wrong = one.bit ^ other.bit != (one.basis == "Y")
        fidelity = offers[pair].message["fidelity"]
        if one.basis != other.basis:
            verdict.counts["unlike bases"] += 1
            unlike.append(one.bit ^ other.bit)
        elif fidelity > 1 - ROUNDING:
            verdict.counts[f"perfect, {max(one.line.message['type'], other.line.message['type'])}"] += 1
            verdict.expect(not wrong, f"the bits of perfect pair {pair} disagree", one.line, other.line)
        else:
            verdict.counts["noisy"] += 1
            errors += wrong
            allowed += 2 * (1 - fidelity) / 3
    plausible = errors <= allowed + SIGMAS * math.sqrt(allowed + 1)
    verdict.expect(plausible, f"{errors} errors, where the stated fidelities give {allowed:.0f}")
    unrelated = abs(sum(unlike) - len(unlike) / 2) <= SIGMAS * math.sqrt(len(unlike)) / 2
    verdict.expect(unrelated, f"in unlike bases, {sum(unlike)} of {len(unlike)} pairs of bits differ")
