"""`swapchain explore` passes the protocol as it is, and catches every planted bug."""

import os
import re

import pytest
from msgspec.structs import replace
from rigs.faults.exploring import assert_found, swapchain
from rigs.faults.rig import SURE, line, network
from rigs.patches import write_patch
from rigs.planted import BUGS, Bug, bug, plant
from rigs.source_edits import Edit

from swapchain.audit.findings import HEADINGS
from swapchain.client_protocol import messages
from swapchain.explore import promises
from swapchain.explore.case import Case, ClientStep, FullDisk, Script, load_case, write_case
from swapchain.explore.coverage import PATHS
from swapchain.explore.history import History
from swapchain.explore.random_cases import draw_case
from swapchain.explore.recovery import failed_probes
from swapchain.explore.rules import Rules
from swapchain.explore.search import search
from swapchain.explore.simulation import ScriptedSimulation
from swapchain.explore.trial import RECORD_FILE, judge
from swapchain.planning.planner import Planner
from swapchain.protocol.agreement.end import PairEnd
from swapchain.protocol.chain.link_side import LinkSide
from swapchain.protocol.ledger.replica import LedgerReplica
from swapchain.protocol.ledger.verdicts import Sequencer
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.protocol.nodes.intake import Intake
from swapchain.protocol.nodes.relay import RelayNode
from swapchain.protocol.nodes.restart_wait import RestartWait
from swapchain.protocol.routing.failover import Failover

OPENS = "and self._heard_enough()"
# These break a Rule, or stall. The audit may miss them, so the explorer's own checks must catch them.
RULE_BUGS = {
    "a cancel stops a leased half from opening": bug(
        "one-sided", "no fault and no loss", PairEnd._review, OPENS, f"{OPENS} and not self.job.closing",
    ),
    "a late commit is withheld": bug(
        "one-sided", "had the commit", PairEnd._review, OPENS, f"{OPENS} and now + self.place.hold <= self.closes",
    ),
    "a detour lowers the grade": bug(
        "grade", "has a confirmed plan", Planner.detour, "self.graded(src, dst, need)",
        "need._replace(confirmed=False, leased=True)",
    ),
    "an end that has not heard never asks": bug(
        "one-sided", "no fault held", PairEnd._wait, "if self._misses_something():", "if False:",
    ),
    "a request ends before its pairs are settled": bug(
        "verdict", "", Sequencer._end_if_settled, "if job.outcome != OPEN or job.leases:", "if job.outcome != OPEN:",
    ),
    "restoring waits long for a lost update": bug(
        "restoring", "no fault held", LedgerReplica._usual_timeout,
        "wait, doublings = self._fetch_timeout() +", "wait, doublings = 30 * self._fetch_timeout() +",
    ),
    "an update to an earlier incarnation is taken in": bug(
        "outcome", "", LedgerReplica.on_update, "if update.to_boot != ", "if False and update.to_boot != ",
    ),
    "a restarted node answers old chains": bug(
        "old chain", "earlier chain", RelayNode._on_book, "stamp_of(chain) >= self.first_stamp", "True",
    ),
    "a link that was down is never forgotten": Bug(
        "recovery", "after all had healed",
        (
            Edit(Failover.on_timer, "if now < lapses:", "if True:"),
            Edit(Failover.on_link_up, "if link not in self._down_links:", "if True:"),
        ),
    ),
    "a request waits for admission for ever": bug(
        "unanswered", "never answered", Intake.answer_waiting,
        "                self._refuse_as_overloaded(now, schedule, applicant)\n",
        "                pass\n",
    ),
    "a late round uses the numbers of earlier tries": bug(
        "memory", "", LinkSide._load, "self._first_try + count",
        "self._round % link_plan.rounds * link_plan.width + count",
    ),
    "a restarted end waits for one peer only": bug(
        "use", "", RestartWait.on_answer, "if not self._silent:", "if True:",
    ),
    "a restarted end does not wait for its peers' leases": bug(
        "use", "", Endpoint._on_peer_restarted, "OldLeases(end, ", "OldLeases(now + 1, ",
    ),
    "a lease on the herald outlives its round": bug(
        "use", "", LinkSide.on_herald, "_heard_lease = herald.leased", "_heard_lease |= herald.leased",
    ),
    "a request is dropped": Bug("unanswered", "never answered", BUGS["a dropped request"].edits),
}  # fmt: skip


def test_a_fixed_set_of_cases_keeps_every_promise_and_takes_every_rare_path():
    found = search(range(400), workers=2, keep_going=True)
    assert (found.cases, found.failures) == (400, {})
    assert set(found.reached) == set(PATHS)


def test_a_case_reads_back_from_its_files(tmp_path):
    for seed in range(40):
        assert load_case(write_case(draw_case(seed), tmp_path / str(seed))) == draw_case(seed)


def test_clients_are_told_the_same_in_every_run_of_a_case(tmp_path):
    for seed in range(8):
        for name in "ab":
            judge(draw_case(seed), out=tmp_path / f"{name}{seed}")
        first, second = ((tmp_path / f"{name}{seed}" / RECORD_FILE).read_text() for name in "ab")
        assert first and first == second


@pytest.mark.parametrize("name", BUGS)
def test_it_finds_a_planted_bug_with_no_hint(tmp_path, name):
    assert_found(BUGS[name], tmp_path, "", HEADINGS)


@pytest.mark.parametrize("name", RULE_BUGS)
def test_it_finds_a_broken_rule_with_no_hint(tmp_path, name):
    assert_found(RULE_BUGS[name], tmp_path, RULE_BUGS[name].text, [RULE_BUGS[name].heading])


@pytest.mark.parametrize("name", ["a wrong correction", "a cancel stops a leased half from opening"])
def test_a_failure_is_shrunk_to_a_case_that_replays_it(tmp_path, name):
    buggy = plant((BUGS | RULE_BUGS)[name], tmp_path)
    result = swapchain("explore", "--workers", 1, "--out", tmp_path / "small", env=buggy)
    assert result.returncode == 1, result.stderr
    small, seed = load_case(tmp_path / "small"), int(re.findall(r"Seed (\d+)", result.stdout)[0])
    assert len(small.scenario.nodes) <= min(5, len(draw_case(seed).scenario.nodes))
    assert len(small.script.steps) <= 2 and not small.scenario.faults
    assert swapchain("explore", "--replay", tmp_path / "small", env=buggy).returncode == 1
    assert swapchain("explore", "--replay", tmp_path / "small", "--out", tmp_path / "sound").returncode == 0
    assert swapchain("check", tmp_path / "sound").returncode == 0


def test_the_command_lists_rare_paths_and_rejects_bad_input(tmp_path):
    result = swapchain("explore", "--schedules", 3, "--set", "protocol.scheduler=greedy", cwd=tmp_path)
    assert (result.returncode, result.stderr) == (0, "")
    assert "ledger: divergent suffix cut off" in result.stdout and "3 cases" in result.stdout
    assert not list(tmp_path.iterdir())
    assert swapchain("explore", "--set", "protocol.shceduler=greedy").returncode == 2
    write_case(Case(network(line(1)), Script((ClientStep(1, "r1"),))), tmp_path / "relay")
    result = swapchain("explore", "--replay", tmp_path / "relay")
    assert result.returncode == 2 and "not one of the scenario's sites" in result.stderr


_DIES = """
import os
from swapchain.explore import search
from swapchain.explore.trial import CaseResult

def judge(case):
    while case.scenario.seed == 2 and not os.path.exists("counted"):
        pass
    return os._exit(1) if case.scenario.seed == 2 else CaseResult((), requests=5)

def counting(seeds, workers, overrides, keep_going, progress, usual=search.search):
    return usual(seeds, workers, overrides, keep_going, lambda found: found.cases == 2 and open("counted", "w").close())

search.judge, search.search = judge, counting
"""


def test_a_search_whose_worker_dies_shows_what_it_had_found(tmp_path):
    write_patch(tmp_path, _DIES)
    result = swapchain(
        "explore",
        "--workers",
        1,
        "--schedules",
        4,
        cwd=tmp_path,
        env=os.environ | {"PYTHONPATH": str(tmp_path)},
    )
    assert result.returncode == 3 and "at seed 2 or soon after" in result.stderr
    assert "2 cases, 10 requests delivered" in result.stdout


def test_a_client_that_is_often_woken_while_its_gateway_waits_keeps_a_pause_that_fits_a_timer():
    assert not judge(draw_case(8202875), cpu_s=600).failures


def test_the_planner_ends_where_its_choice_of_tries_goes_round_in_a_circle():
    result = swapchain("explore", "--seed", 770057123, "--schedules", 1)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(990031721, id="clocks far apart"),
        pytest.param(990055866, id="two rounds of purification on a slow link"),
        pytest.param(990072119, id="two requests that need late tries"),
        *(
            pytest.param(seed, id=f"a stock whose tries go unanswered, {seed}")
            for seed in (7016191, 7046542, 7053073, 7062248, 7085535, 7090244)
        ),
        pytest.param(7057844, id="extra tries beside a stock"),
        pytest.param(7075331, id="extra tries beside a stock, with loss"),
        pytest.param(7049648, id="two purifying circuits at one relay"),
        pytest.param(7083551, id="circuits that a slow link had ruled out"),
    ],
)
def test_a_request_is_served_once_all_has_healed(seed):
    assert not judge(draw_case(seed), cpu_s=600).failures


def test_a_request_gets_a_confirmed_plan_that_has_little_time_to_spare():
    assert not judge(draw_case(77101887), cpu_s=600).failures


def scripted(tmp_path, *steps, faults=(), full_disks=(), settings=()):
    case = Case(network(line(1), *SURE, *settings, faults=faults), Script(steps, full_disks))
    simulation = ScriptedSimulation(case, tmp_path / "run")
    simulation.run(None)
    return simulation, History(*case, simulation.folder.faults(), simulation.lines())


def test_a_full_disk_refuses_requests_and_holds_up_the_one_that_met_it(tmp_path):
    steps = [ClientStep(at, "a", messages.Submit("b", f"at {at}")) for at in (20, 50, 200)]
    _, history = scripted(tmp_path, *steps, full_disks=(FullDisk(10, "a", 90),))
    answers = {line.command.key: line for line in history.lines if isinstance(line.command, messages.Submit)}
    assert answers["at 50"].message.reason == "disk_full"
    # The peer has had it all along, so it may be accepted at the very moment that the disk has room.
    assert answers["at 20"].time >= 100_000 and len(history.endings) == 2


@pytest.mark.parametrize(("second_ms", "lost"), [(101, True), (300, False)])
def test_a_ledger_may_be_lost_only_if_the_second_disk_goes_before_the_first_is_back(
    tmp_path, second_ms, lost
):
    wipes = [
        f'at_ms = {at}, do = "wipe", nodes = ["{s}"], for_ms = 5' for at, s in ((100, "a"), (second_ms, "b"))
    ]
    assert bool(scripted(tmp_path, faults=wipes)[1].lost) == lost


WIPE = 'at_ms = 100, do = "wipe", nodes = ["a"], for_ms = 5'
REFUSED = messages.Refused("unknown_request", "")


@pytest.mark.parametrize(
    ("check", "text", "kind", "change"),
    [
        (promises.keys, "and then", messages.Status, {"request": "7"}),
        (promises.keys, "refused it", messages.Status, REFUSED),
        (promises.keys, "other terms", messages.Status, {"pairs": 9}),
        (promises.events, "that cursor had been", messages.Delivered, {"position": 9}),
        (promises.events, "never told event", messages.Ended, {"cursor": 9}),
        (promises.events, "turned down a cursor", messages.Ended, messages.Refused("history_lost", "")),
        (promises.outcomes, "had ended", messages.Status, {"request": "7"}),
    ],
)
def test_a_history_whose_last_line_of_some_kind_is_doctored_fails(tmp_path, check, text, kind, change):
    submit = messages.Submit("b", "k", pairs=2)
    _, history = scripted(tmp_path, ClientStep(1, "a", submit), ClientStep(300, "a", submit), faults=[WIPE])
    assert not list(check(history))
    place, last = [(n, line) for n, line in enumerate(history.lines) if isinstance(line.message, kind)][-1]
    message = replace(last.message, **change) if isinstance(change, dict) else change
    history.lines[place] = last._replace(message=message)
    assert any(text in finding for finding in check(history))


def test_a_fault_that_is_carried_out_twice_is_found(tmp_path):
    simulation, history = scripted(tmp_path, faults=[WIPE])
    rules = Rules(history, simulation.planner, simulation.folder)
    assert not list(rules.faults_strike_once())
    simulation.folder.log_faults(simulation.folder.faults()[:1])
    assert list(rules.faults_strike_once()) == ["fault 0 struck a 2 times"]


def test_a_pair_that_opens_as_its_window_closes_left_the_other_end_no_time_to_ask(tmp_path):
    kill = 'at_ms = 0, do = "kill", nodes = ["r1"], for_ms = 1'
    simulation, history = scripted(tmp_path, ClientStep(10, "a", messages.Submit("b", "k")), faults=[kill])
    rules, (pair,) = Rules(history, simulation.planner, simulation.folder), history.pairs.values()
    del pair.openings["b"]
    assert list(rules.sent_lease_decides())
    pair.openings["a"] = pair.openings["a"]._replace(time=10**6)
    assert not list(rules.sent_lease_decides())


@pytest.mark.parametrize("for_ms", [114, 115, 116, 117, 118])
def test_an_end_asks_in_time_for_a_pair_that_the_other_opens_with_just_its_hold_left(tmp_path, for_ms):
    cut = f'at_ms = 41, do = "partition", nodes = ["b"], one_way = true, for_ms = {for_ms}'
    hardware = [f"hardware.{each}" for each in ("fade_ms=120", "attempt_ms=4", "disk_ms=0")]
    step = ClientStep(40, "b", messages.Submit("a", "k", hold_ms=6))
    simulation = ScriptedSimulation(
        case := Case(network(line(0, 0), *SURE, *hardware, faults=[cut]), Script((step,))), tmp_path / "run"
    )
    simulation.run(None)
    (pair,) = History(*case, simulation.folder.faults(), simulation.lines()).pairs.values()
    assert len(pair.openings) == 2 and max(line.time for line in pair.openings.values()) > 155_000


@pytest.mark.parametrize(("swap_success", "excused"), [(1, False), (0.02, True)])
def test_a_probe_may_be_refused_as_overloaded_only_behind_an_unlikely_one(tmp_path, swap_success, excused):
    probes = [messages.Submit("b", key, deadline_ms=60_000, hold_ms=1, min_fidelity=0) for key in "12"]
    steps = [ClientStep(9000, "a", probe, probe=True) for probe in probes]
    settings = [
        f"hardware.swap_success={swap_success}",
        "protocol.scheduler=calendar",
    ]  # a circuit is not unlikely
    simulation, history = scripted(tmp_path, *steps, settings=settings)
    place = next(n for n, line in enumerate(history.lines) if getattr(line.command, "key", "") == "2")
    history.lines[place] = history.lines[place]._replace(message=messages.Refused("overloaded", ""))
    assert (not list(failed_probes(history, simulation.planner))) == excused
