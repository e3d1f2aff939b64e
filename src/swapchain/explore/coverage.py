"""Which rare paths a run took, read from its files. A search that never takes one says nothing about it."""

from collections.abc import Iterator
from contextlib import closing
from typing import Final, get_args

import numpy as np

from swapchain.audit.check import Tables
from swapchain.audit.rows import RECORD, Rows
from swapchain.client_protocol import messages
from swapchain.explore import bad_policies
from swapchain.explore.history import DISK_LOSSES, History
from swapchain.formats import entries, records
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Action, Moment, Scenario
from swapchain.protocol.identities import stamp_of
from swapchain.storage.store import Store

_REFUSALS: Final = ("too_far", "low_fidelity", "overloaded", "unreachable", "disk_full")
_EMPTY_ONE: Final = (records.MEASURE, records.TELEPORT, records.RELEASE, records.PURIFY)
PATHS: Final = (
    *(f"fault: {action}" for action in get_args(Action)),
    *(f"crash: {moment}" for moment in get_args(Moment)),
    *(f"chain aborted: {cause}" for cause in records.CAUSES[1:] if cause != "mismatch"),  # needs a bug
    *(f"circuit: gave a pair under {scheduler}" for scheduler in ("auto", "greedy")),
    *(f"circuit: gave a pair in {order} order" for order in ("auto", "parallel", "nested", "sequential")),
    *(f"circuit: ran under the policy {name}" for name in bad_policies.NAMES),
    "circuit: gave a pair with an attempt period",
    "circuit: gave a pair with a cut-off of the scenario's",
    "circuit: gave a pair after a swap had failed",
    "circuit: gave a pair after it had purified",
    "circuit: shared a node with timetabled chains",
    "circuit: gave a pair of claimed halves",
    "circuit: gave a pair of claimed halves, under a switch of the scenario's",
    "circuit: a node restarted while it held halves",
    "circuit: a pair opened at one end only",
    "pair: opened at one end only",
    "pair: void, though it opened at both ends",
    "pair: half stranded by a dead relay",
    *(f"request: refused as {reason}" for reason in _REFUSALS),
    "request: refused after a wait for admission",
    "request: expired",
    "request: expired with some of its pairs",
    "request: sent again after a crash",
    "request: delivered after all faults had healed",
    "client: used a pair",
    "client: too late to use a pair",
    "client: cancelled its own request under way",
    "client: cancelled a peer's request under way",
    "client: deadline passed under way",
    "client: sent a key again with other terms",
    "client: sent a key again after its site lost its disk",
    "case: no fault and no loss",
    "case: loss, with link repair",
    "case: loss, without link repair",
    "case: several nodes lost at once with their disks",
    "restart: an end loaded before its old halves had faded",
    "ledger: both ends lost their disks, in turn",
    "ledger: entries restored from the other end",
    "ledger: divergent suffix cut off",
    "ledger: lost with both disks",
)


def rare_paths(folder: RunFolder, tables: Tables, history: History) -> frozenset[str]:
    scenario = history.scenario
    reached = {*_in_tables(tables, scenario.duration_ms), *_in_faults(history), *_in_answers(history)}
    for event in folder.faults():
        reached |= {f"fault: {event.do}", f"crash: {scenario.faults[event.fault].when}"}
    traces = [np.fromfile(folder.trace(number), RECORD) for number in range(len(scenario.nodes))]
    reached.update(_in_circuits(np.concatenate(traces), history))
    for number, (node, trace) in enumerate(zip(scenario.nodes, traces, strict=True)):
        reached.update(_in_trace(trace))
        if node.endpoint:
            reached.update(_in_a_sites_trace(trace), _on_disk(folder, number))
    return frozenset(reached.intersection(PATHS))


def _in_tables(tables: Tables, duration_ms: float) -> Iterator[str]:
    summary, requests, pairs = tables.summary, tables.requests, tables.pairs
    late = requests["submitted"] > duration_ms * 1000
    counts = {
        "pair: opened at one end only": summary.pairs_one_sided,
        "pair: void, though it opened at both ends": (
            pairs["void"] & (pairs["opened"] >= 0).all(axis=1)
        ).sum(),
        "pair: half stranded by a dead relay": summary.peak_stranded_endpoints,
        "request: expired": summary.expired,
        "request: expired with some of its pairs": requests["pairs"][
            requests["outcome"] == entries.EXPIRED
        ].sum(),
        "request: delivered after all faults had healed": (
            late & (requests["outcome"] == entries.DELIVERED)
        ).sum(),
        "ledger: lost with both disks": len(summary.unchecked),
    }
    yield from (path for path, count in counts.items() if count)
    yield from (f"request: refused as {reason}" for reason in summary.reasons)


def _in_faults(history: History) -> Iterator[str]:
    if not (history.outages or history.script.full_disks or history.scenario.channel.loss):
        yield "case: no fault and no loss"
    if history.scenario.channel.loss:
        yield f"case: loss, {'with' if history.scenario.protocol.link_repair else 'without'} link repair"
    if any(outage.do == "wipe" and len(outage.nodes) > 1 for outage in history.outages):
        yield "case: several nodes lost at once with their disks"
    for a, b in {pair.ledger for pair in history.pairs.values()} - history.lost:
        if history.restorations(a, b) and history.restorations(b, a):
            yield "ledger: both ends lost their disks, in turn"


def _in_answers(history: History) -> Iterator[str]:
    for time, site, message, command in history.lines:
        if isinstance(message, messages.Measured):
            yield "client: used a pair"
        elif isinstance(message, messages.Refused) and message.reason == "lease_over":
            yield "client: too late to use a pair"
        elif isinstance(message, messages.Refused) and message.reason == "key_conflict":
            yield "client: sent a key again with other terms"
        elif isinstance(message, messages.Ended) and message.outcome == "expired" and message.delivered:
            yield "client: deadline passed under way"
        elif isinstance(message, messages.Status):
            if isinstance(command, messages.Cancel) and message.outcome == "open" and message.delivered:
                whose = "a peer's" if command.incoming else "its own"
                yield f"client: cancelled {whose} request under way"
            submitted = stamp_of(int(message.request))
            if isinstance(command, messages.Submit) and history.stopped(site, submitted, time, DISK_LOSSES):
                yield "client: sent a key again after its site lost its disk"


def _in_trace(trace: Rows) -> Iterator[str]:
    for cause in set(trace["c"][trace["kind"] == records.ABORT].tolist()):
        yield f"chain aborted: {records.CAUSES[cause]}"
    kind = trace["kind"]
    in_circuit = (kind == records.LOAD) & (trace["flags"] & records.IN_CIRCUIT != 0)
    if 0 < in_circuit.sum() < (kind == records.LOAD).sum():
        yield "circuit: shared a node with timetabled chains"
    emptied = (np.isin(kind, _EMPTY_ONE) + 2 * (kind == records.SWAP)) * np.isin(
        trace["id"], trace["id"][in_circuit]
    )
    if np.cumsum(in_circuit - emptied)[kind == records.BOOT].any():
        yield "circuit: a node restarted while it held halves"


def _in_circuits(rows: Rows, history: History) -> Iterator[str]:
    """`rows` are those of all nodes."""
    kind, protocol = rows["kind"], history.scenario.protocol
    circuits = rows["id"][kind == records.CIRCUIT]
    if len(circuits):
        yield f"circuit: ran under the policy {protocol.policy.partition(':')[2]}"
    commits = rows[(kind == records.COMMIT) & np.isin(rows["id"], circuits)]
    if len(commits):
        yield from (f"circuit: gave a pair {how}" for how in _settings(history.scenario))
    if np.isin(commits["id"], rows["value"][kind == records.CLAIM]).any():
        yield "circuit: gave a pair of claimed halves" + ", under a switch of the scenario's" * bool(
            protocol.switch
        )
    last_commits = dict(np.sort(commits, order="time")[["id", "time"]].tolist())
    failed = rows[["id", "time"]][(kind == records.ABORT) & (rows["c"] == records.SWAP_FAILED)].tolist()
    if any(time < last_commits.get(circuit, 0) for circuit, time in failed):
        yield "circuit: gave a pair after a swap had failed"
    steps = rows[["id", "time"]][kind == records.PURIFY].tolist()
    if any(time < last_commits.get(circuit, 0) for circuit, time in steps):
        yield "circuit: gave a pair after it had purified"
    pairs = (history.pairs.get(str(pair)) for pair in rows["value"][kind == records.PAIR].tolist())
    if any(pair and len(pair.openings) == 1 for pair in pairs):
        yield "circuit: a pair opened at one end only"


def _settings(scenario: Scenario) -> Iterator[str]:
    yield f"under {scenario.protocol.scheduler}"
    if not scenario.protocol.policy:
        yield f"in {scenario.protocol.order} order"
    if scenario.protocol.cutoff_ms is not None:
        yield "with a cut-off of the scenario's"
    if scenario.hardware.attempt_ms:
        yield "with an attempt period"


def _in_a_sites_trace(trace: Rows) -> Iterator[str]:
    kind, time = trace["kind"], trace["time"]
    submits = trace[["id", "time"]][kind == records.SUBMIT].tolist()
    if len(submitted := dict(submits)) < len(submits):
        yield "request: sent again after a crash"
    first_incarnation, *later_incarnations = np.split(trace, np.flatnonzero(kind == records.BOOT)[1:])
    overloaded = (first_incarnation["kind"] == records.REFUSE) & (
        first_incarnation["c"] == entries.OVERLOADED
    )
    if any(refusal["time"] > submitted[refusal["id"]] for refusal in first_incarnation[overloaded]):
        yield "request: refused after a wait for admission"
    for incarnation in later_incarnations:
        old_halves = trace["value"][(kind == records.LOAD) & (time < incarnation["time"][0])]
        if (incarnation["time"][incarnation["kind"] == records.LOAD] < old_halves.max(initial=0)).any():
            yield "restart: an end loaded before its old halves had faded"


def _on_disk(folder: RunFolder, node: int) -> Iterator[str]:
    lengths: dict[tuple[int, int], int] = {}
    with closing(Store(folder.disk(node))) as store:
        for frame in store.frames():
            if frame.first < lengths.get((frame.peer, frame.stream), 0):
                yield "ledger: divergent suffix cut off"
            lengths[frame.peer, frame.stream] = frame.first + len(frame.entries)
            own = frame.stream == (node > frame.peer)
            if own and any(isinstance(entry, entries.Epoch) for entry in frame.entries[1:]):
                yield "ledger: entries restored from the other end"
