"""The promises that only a story tests. Each function's docstring is its promise."""

import math
from collections import defaultdict
from statistics import fmean

from witness.network import READOUT_ERROR
from witness.pairs import results_of
from witness.record import GAUGE_KEY, History, first_by
from witness.verdict import Verdict

SHARE_ERROR = 1.25  # a factor either way
TAKEOVER_S = 10
SIGMAS = 4


def tokens(history: History, verdict: Verdict) -> None:
    """A site that starts has a new token and proof, and refuses the old token."""
    for line in history.notes("old token"):
        verdict.counts["restarts"] += 1
        verdict.expect(not line.message["kept"], "a secret outlived the restart", line)
        verdict.expect(line.message["answer"].get("reason") == "bad_token", "the old token works", line)


def shares(history: History, verdict: Verdict) -> None:
    """Two requests on one full route get pairs in proportion to their priorities, after restarts too."""
    for line in history.notes("shares"):
        pairs, priorities = line.message["pairs"], line.message["priorities"]
        least, most = sorted(count / priority for count, priority in zip(pairs, priorities, strict=True))
        verdict.counts[" to ".join(map(str, pairs))] += 1
        verdict.expect(most <= SHARE_ERROR * least, "the shares belie the priorities", line)


def fidelity(history: History, verdict: Verdict) -> None:
    """The error rates in X, Y and Z bear out the fidelity that was told, or a `keep` pair's `min_fidelity`."""
    delivered, blur = first_by("pair", history.got("delivered")), (1 - 2 * READOUT_ERROR) ** 2
    told: dict[tuple[str, float], list[float]] = defaultdict(list)
    errors: dict[tuple[str, float], dict[str, list[bool]]] = defaultdict(lambda: defaultdict(list))
    for pair, by_site in results_of(history).items():
        request = history.requests.get(delivered[pair].message["request"]) if pair in delivered else None
        if request and request.message["key"].startswith(GAUGE_KEY) and len(by_site) == 2:
            (one, other), terms = by_site.values(), (request.message["kind"], request.message["min_fidelity"])
            if one.basis == other.basis:
                told[terms].append(delivered[pair].message["fidelity"])
                errors[terms][one.basis].append(one.bit ^ other.bit != (one.basis == "Y"))
    for (kind, least), by_basis in errors.items():
        rates = [(fmean(wrong), len(wrong)) for wrong in by_basis.values()]
        measured = (1 + sum((1 - 2 * rate) / blur for rate, _ in rates)) / 4
        margin = SIGMAS * math.sqrt(sum((rate + 1 / count) * (1 - rate) / count for rate, count in rates)) / 2
        said = fmean(told[kind, least])
        case = f"{kind} pairs above {least}, told {said:.3f} and measured {measured:.3f} ± {margin:.3f}"
        verdict.counts[case] += len(told[kind, least])
        verdict.expect(measured + margin >= (least if kind == "keep" else said), "they are worse", case)


def takeover(history: History, verdict: Verdict) -> None:
    """The sites of a machine that is destroyed serve on the others within 10 wall seconds."""
    for line in history.notes("takeover"):
        served_s = line.message["served_s"]
        verdict.counts[f"sites serve after {served_s:.1f} s"] += len(line.message["sites"])
        verdict.expect(served_s <= TAKEOVER_S, "they served too late", line)
        for when, waits in line.message["waits_s"].items():
            p50, p99 = (sorted(waits)[int(share * len(waits))] for share in (0.5, 0.99))
            verdict.counts[f"other clients' waits {when} (p50 {p50:.2f} s, p99 {p99:.2f} s)"] += len(waits)


def relieved(history: History, verdict: Verdict) -> None:
    """A machine that shares its core with busy programs has fewer nodes before half of the `run` is over."""
    for line in history.notes("slowed"):
        before, after = line.message["nodes"]
        verdict.counts[f"from {before} nodes to {after}"] += 1
        verdict.expect(after < before, "no nodes were moved", line)


def same_as_sim(history: History, verdict: Verdict) -> None:
    """Whatever befalls its machines, every host of a `run` ends well, with `sim`'s figures and traces."""
    for sim in history.notes("sim"):
        for line in history.notes("run"):
            expected, result = sim.message["result"], line.message["result"]
            differing = {
                key: (value, result.get(key)) for key, value in expected.items() if value != result.get(key)
            }
            verdict.counts["hosts"] += 1
            verdict.expect(not differing, "the run differs from sim", differing)
            verdict.expect(line.message["status"] == 0, f"a host exited with {line.message['status']}")
            if line.message["rank"] == 0:
                verdict.counts.update(each.message["mishap"] for each in history.notes("mishap"))
