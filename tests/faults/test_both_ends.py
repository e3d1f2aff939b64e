"""Whatever clients cancel and whatever their deadlines, a pair opens at both ends or at neither."""

import pytest
from rigs.faults.rig import REPAIRED, SURE, UNREPAIRED, A, B, audited, line, network, one

from swapchain.formats import records
from swapchain.formats.entries import CONFIRMED, LEASED, MEASURED
from swapchain.formats.folder import RunFolder
from swapchain.formats.scenario_model import Ask
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.protocol.identities import stamp_of
from swapchain.sim.simulation import Simulation

KINDS = {"leased": LEASED, "confirmed": CONFIRMED, "measured": MEASURED}
LOPSIDED = ["a r1 0.5 2", "r1 r2 3 1", "r2 r3 1", "r3 b 2 0.5"]
NOISE = ("channel.jitter_ms=0.2", "channel.duplicate=0.05", "hardware.clock_error_ms=0.2")

every_grade = pytest.mark.parametrize("grade", KINDS)
both_schedulers = pytest.mark.parametrize("scheduler", ["calendar", "greedy"])


def ask(grade, src=A, dst=B, **wishes):
    return Ask(src, dst, kind="measure" if grade == "measured" else "keep", **wishes)


def commit(grade):
    return f"protocol.commit={'auto' if grade == 'measured' else grade}"


class Cancelling(Simulation):
    """Every 23 ms, one end or the other cancels the requests that it has had for a while."""

    def drain(self, progress):
        for turn in range(60):
            self.run_until(self.now + 23_000, progress)
            with self.acting(turn % 2) as runtime:
                for job in list(runtime.node.peer_state(1 - runtime.me).jobs.values()):
                    if runtime.clock() > stamp_of(job.id) + 30_000 + job.index % 2 * 23_000:
                        runtime.node.cancel(runtime.clock(), job)
        super().drain(progress)


def with_cancels(scenario, path):
    folder = RunFolder.create(path, scenario, "sim")
    Cancelling(Planner(Network(scenario)), folder).run(None)
    return folder


def opened_pairs(trace):
    """Each with its request. A circuit's OPEN names the memory, which an earlier record has tied to the pair."""
    named = {}
    for row in trace:
        if row["kind"] == records.PAIR:
            named[row["id"], row["a"]] = row["value"]
        elif row["kind"] == records.OPEN:
            yield named.get((row["id"], row["a"]), row["id"]), row["value"]


def assert_verdicts_come_first(run):
    """Each end hears of every pair that opened at either end, and before it hears that the request has ended."""
    opened = {pair for end in "ab" for pair in opened_pairs(run.records(end))}
    for end in "ab":
        trace = run.records(end)
        places = {(row["kind"], row["id"]): place for place, row in enumerate(trace)}
        for chain, request in opened:
            verdict = places.get((records.DELIVER, chain), places.get((records.VOID, chain), len(trace)))
            assert verdict < places[records.OUTCOME, request]


def assert_all_delivered(run, grade):
    pairs = run.tables.pairs
    assert (pairs["one_sided"].sum(), pairs["void"].sum()) == (0, 0)
    assert set(pairs["grade"]) == {KINDS[grade]} and (pairs["position"] >= 0).all()
    assert_verdicts_come_first(run)


@every_grade
@both_schedulers
def test_a_cancel_under_way_voids_no_pair(tmp_path, grade, scheduler):
    requests = [(ask(grade, n // 2 % 2, 1 - n // 2 % 2, pairs=400), 46 * n) for n in range(28)]
    settings = (*NOISE, commit(grade), f"protocol.scheduler={scheduler}", "duration_ms=1")
    run = audited(network(LOPSIDED, *settings, requests=requests), tmp_path, with_cancels)
    assert run.summary.failed == 28 and run.summary.pairs_delivered > 28
    assert_all_delivered(run, grade)


@every_grade
@both_schedulers
def test_a_deadline_voids_no_pair(tmp_path, grade, scheduler):
    requests = [
        (ask(grade, n % 2, 1 - n % 2, pairs=400, deadline_ms=45 + n * 0.7), 90 * n) for n in range(40)
    ]
    settings = (*NOISE, commit(grade), f"protocol.scheduler={scheduler}", "hardware.fade_ms=200")
    run = audited(network(LOPSIDED, *settings, requests=requests), tmp_path)
    assert run.summary.expired > 30 and run.summary.pairs_delivered > 30
    assert_all_delivered(run, grade)


@every_grade
@both_schedulers
@pytest.mark.parametrize("repair", [REPAIRED, UNREPAIRED])
def test_a_lost_commit_or_confirm_is_sent_again(tmp_path, grade, scheduler, repair):
    settings = (
        commit(grade),
        f"protocol.scheduler={scheduler}",
        "hardware.fade_ms=1000",
        "channel.loss=0.01",
        repair,
    )
    requests = [(ask(grade, pairs=500, deadline_ms=600_000), 0)]
    run = audited(network(line(3, 1), *settings, requests=requests), tmp_path)
    assert run.summary.pairs_delivered == 500
    assert_all_delivered(run, grade)


def test_a_late_commit_opens_with_less_than_the_hold_left(tmp_path):
    settings, request = (*SURE, "protocol.commit=leased"), one(hold_ms=30)
    decided = audited(network(line(1), *settings, requests=request), tmp_path).records("r1", records.DECIDE)[
        0
    ]
    slow = f'at_ms = {decided["time"] / 1000}, do = "slow", links = [["r1", "b"]], by_ms = 25, for_ms = 40'
    run = audited(network(line(1), *settings, requests=request, faults=[slow]), tmp_path)
    assert_all_delivered(run, "leased")
    assert run.tables.pairs["opened"].max() + 30_000 > run.tables.pairs["expiry"][0]


@pytest.mark.parametrize("deadline_ms", [200, 10_000])
def test_a_pair_that_opened_at_both_ends_is_delivered_however_late_the_report(tmp_path, deadline_ms):
    request = one(deadline_ms=deadline_ms)
    opened = audited(network(line(1), *SURE, requests=request), tmp_path).records("b", records.OPEN)[0]
    cut = f'at_ms = {opened["time"] / 1000 + 0.1}, do = "partition", nodes = ["b"], for_ms = 2000'
    run = audited(network(line(1), *SURE, requests=request, faults=[cut]), tmp_path)
    assert_all_delivered(run, "confirmed")
    assert run.summary.delivered == 1


@pytest.mark.parametrize("ends", [(A, B), (B, A)])
@pytest.mark.parametrize("pairs", [1, 400])
def test_a_void_pair_has_its_verdict_before_its_request_ends(tmp_path, ends, pairs):
    """The window is too short for a query, so loss leaves many pairs one-sided."""
    settings = ("protocol.commit=leased", "hardware.fade_ms=14", "channel.loss=0.05", "duration_ms=6000")
    clients = [(Ask(*ends, pairs=pairs, deadline_ms=200), 3)]
    run = audited(network(line(3), *SURE, *settings, UNREPAIRED, clients=clients), tmp_path)
    assert run.summary.pairs_one_sided > 10
    assert run.tables.pairs["void"].sum() == run.summary.pairs_one_sided
    assert_verdicts_come_first(run)
