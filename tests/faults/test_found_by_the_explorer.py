"""Bugs that `swapchain explore` found, each cut down to its cause."""

from collections import Counter
from contextlib import closing

import pytest
from msgspec import msgpack
from msgspec.structs import replace
from rigs.faults.rig import REPAIRED, SURE, UNREPAIRED, A, B, Run, audited, line, network, one

from swapchain.audit.check import audit
from swapchain.client_protocol.messages import Submit
from swapchain.explore.case import Case, ClientStep, FullDisk, Script
from swapchain.explore.trial import judge
from swapchain.formats import records
from swapchain.formats.entries import Delivered, Frame, Request
from swapchain.formats.scenario_model import Ask
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.runtime.applications import SiteApplications
from swapchain.runtime.trace_files import BufferedTrace
from swapchain.runtime.workload import Workload, clients_by_site
from swapchain.sim.disk import SimDisk
from swapchain.sim.scheduler import SimRuntime, SimScheduler
from swapchain.sim.simulation import simulate
from swapchain.storage.store import Store, fold


def test_a_calendar_of_microseconds_takes_bookings_far_ahead(tmp_path):
    requests = one(deadline_ms=300)
    settings = (*SURE, "hardware.disk_ms=25")
    assert audited(network(line(1, 0.005), *settings, requests=requests), tmp_path).summary.delivered == 1


def test_two_ends_with_one_memory_each_do_not_decline_each_other_for_ever(tmp_path):
    requests = [(Ask(A, B), 0), (Ask(B, A), 0)]
    scenario = network(line(2), *SURE, "hardware.endpoint_memories=1", requests=requests)
    assert audited(scenario, tmp_path).summary.delivered == 2


def test_a_measured_pair_opens_under_a_large_clock_error(tmp_path):
    settings = ("hardware.clock_error_ms=60", "hardware.fade_ms=40000", "protocol.order=nested")
    scenario = network(
        line(4, 0.1), *settings, requests=one(kind="measure", deadline_ms=60_000, min_fidelity=0)
    )
    assert audited(scenario, tmp_path).summary.delivered == 1


def test_a_lost_commit_does_not_cost_a_long_memorys_whole_lifetime(tmp_path):
    settings = (*SURE, "hardware.fade_ms=40000", "protocol.commit=leased")
    uncut = audited(network(line(1), *settings, requests=one()), tmp_path)
    decided = uncut.records("r1", records.DECIDE)[0]
    cut = f'at_ms = {decided["time"] / 1000}, do = "cut", links = [["r1", "a"]], for_ms = 0.1'
    run = audited(network(line(1), *settings, requests=one(), faults=[cut]), tmp_path)
    assert run.summary.delivered == 1
    assert uncut.summary.wait_ms.max < run.summary.wait_ms.max < 400


def test_a_pair_with_no_hold_and_no_slack_is_refused_or_delivered(tmp_path):
    """Some fade time in this range lets the lease close in the very microsecond in which the pair opens."""
    outcomes = set()
    for fade_us in range(15, 35):
        hardware = (f"hardware.fade_ms={fade_us / 1000}", "hardware.fade_spread_ms=0")
        scenario = network(line(1, 0.01), *SURE, *hardware, requests=one(hold_ms=0, deadline_ms=50))
        summary = audited(scenario, tmp_path).summary
        outcomes.add((summary.refused, summary.delivered))
    assert outcomes == {(1, 0), (0, 1)}


def test_duplicated_updates_do_not_multiply(tmp_path):
    restart = 'at_ms = 1, do = "kill", nodes = ["a", "b"], for_ms = 1'
    run = audited(network(line(7), "channel.duplicate=0.5", "duration_ms=10", faults=[restart]), tmp_path)
    assert run.folder.facts().messages < 3000


@pytest.mark.parametrize("repair", [REPAIRED, UNREPAIRED])
def test_a_run_waits_for_its_last_updates_on_a_very_lossy_channel(tmp_path, repair):
    settings = ("channel.loss=0.3", repair, "hardware.disk_ms=0.01", "duration_ms=1")
    for seed in range(5):
        scenario = network(line(7, 0.01), *settings, f"seed={seed}", requests=one(deadline_ms=3))
        assert audited(scenario, tmp_path).summary.accepted == 1


def test_two_greedy_ends_do_not_block_each_other_for_ever(tmp_path):
    greedy = ("protocol.scheduler=greedy", "protocol.order=sequential", "hardware.endpoint_memories=1")
    scenario = network(line(1), *SURE, *greedy, requests=[(Ask(A, B), 0), (Ask(B, A), 0)])
    assert audited(scenario, tmp_path).summary.delivered == 2


@pytest.mark.parametrize("repair", [REPAIRED, UNREPAIRED])
def test_lost_heralds_do_not_push_a_request_ever_further_ahead(tmp_path, repair):
    scenario = network(line(2), "channel.loss=0.25", repair, requests=one(deadline_ms=60_000) * 3)
    assert audited(scenario, tmp_path).summary.delivered == 3


def test_a_disk_from_before_a_total_loss_does_not_displace_what_was_agreed_since(tmp_path):
    faults = [
        'at_ms = 100, do = "wipe", nodes = ["a", "b"], for_ms = 1',
        'at_ms = 400, do = "rollback", nodes = ["b"], to_ms = 99, for_ms = 1',
        'at_ms = 400, do = "kill", nodes = ["a"], for_ms = 1',
    ]
    folder = simulate(network(line(1), *SURE, requests=one() + one(250), faults=faults), tmp_path)
    assert audit(folder).findings == {}
    for node, peer in ((A, B), (B, A)):
        with closing(Store(folder.disk(node))) as store:
            stream = fold(store.frames())[peer][0]
        assert [entry.key for entry in stream if isinstance(entry, Request)] == ["#-3"]


def test_the_auditor_lets_a_confirm_bring_the_commit_sooner_than_any_relay_could(tmp_path):
    links = ["a r1 0.1 5", "r1 b 0.1 8", "a r2 20 0.1", "r2 b 20 0.1"]
    run = audited(network(links, *SURE, "protocol.order=parallel", requests=one()), tmp_path)
    assert run.records("a", records.COMMIT)["time"][0] < run.records("r1", records.SWAP)["time"][0] + 5000


def test_a_request_that_was_lost_with_both_disks_does_not_inherit_its_old_verdict(tmp_path):
    """a's disk keeps the verdict, and the only copy of the request was on the disk that b loses."""
    scenario = network(line(1), *SURE, requests=[(Ask(B, A), 0)])
    folder = simulate(scenario, tmp_path)
    with closing(Store(folder.disk(A))) as store:
        verdicts, (request, _) = fold(store.frames())[B]
    assert [type(entry) for entry in verdicts] == [Delivered]

    planner, disk = Planner(Network(scenario)), SimDisk(tmp_path / "kept.db")
    disk.write(0, msgpack.encode([Frame(B, 0, 0, verdicts)]))
    disk.done()
    scheduler, notes = SimScheduler(planner), memoryview(bytearray(8)).cast("q")
    notes[0] = request.id  # the client still waits, and sends its request again
    for node, own in ((A, disk), (B, SimDisk(tmp_path / "empty.db")), (2, None)):
        trace = BufferedTrace(tmp_path / f"{node}.trace")
        runtime = scheduler.runtimes[node] = SimRuntime(scheduler, planner, node, 1_000_000, trace)
        if own:
            runtime.make_endpoint(
                own, SiteApplications(node, trace, Workload(clients_by_site(scenario)[node], notes, 0))
            )
    for node, runtime in enumerate(scheduler.runtimes):
        scheduler.wake(node, runtime.next_due())
    scheduler.run(2_000_000)
    assert "lost with both" in scheduler.runtimes[B].site.refusal_notes["unreachable"]


def test_greedy_serves_a_request_whose_deadline_is_shorter_than_a_memorys_lifetime(tmp_path):
    settings = ("protocol.scheduler=greedy", "hardware.fade_ms=2000", "hardware.link_success=0.3")
    requests = one(deadline_ms=300) + one(deadline_ms=300, kind="measure")
    assert audited(network(line(2, 0.01), *settings, requests=requests), tmp_path).summary.delivered == 2


def test_pairs_that_are_told_again_after_a_loss_of_both_disks_leave_no_gap_for_the_auditor(tmp_path):
    """Outside pairs lie before and after those of a built-in request that was sent twice. The last ones are lost."""
    faults = [
        'at_ms = 125, do = "kill", nodes = ["b"], for_ms = 1',
        'at_ms = 700, do = "rollback", nodes = ["a", "b"], to_ms = 550, for_ms = 1',
    ]
    scenario = network(line(1), *SURE, requests=[(Ask(B, A, pairs=1500), 100)], faults=faults)
    steps = tuple(ClientStep(at, "a", Submit("b", f"at {at}")) for at in (1, 400, 600))
    verdict = judge(Case(scenario, Script(steps)))
    assert verdict.failures == () and "ledger: lost with both disks" in verdict.reached


def test_reports_that_were_restored_but_not_yet_stored_do_not_void_delivered_pairs(tmp_path):
    """b has both streams back, but only in memory, when a loses its disk. a must get the reports with the verdicts."""
    faults = [
        'at_ms = 200, do = "rollback", nodes = ["b"], to_ms = 40, for_ms = 1',
        'at_ms = 300, do = "wipe", nodes = ["a"], for_ms = 1',
    ]
    steps = tuple(ClientStep(at, "a", Submit("b", f"at {at}", pairs=5)) for at in (1, 100))
    script = Script(steps, (FullDisk(200, "b", 200),))
    assert judge(Case(network(line(1), *SURE, faults=faults), script)).failures == ()


def test_an_outcome_that_was_lost_with_both_disks_is_not_held_against_a_later_void(tmp_path):
    """The request is carried out again, and the cut makes its new pair void."""
    faults = ['at_ms = 200, do = "rollback", nodes = ["a", "b"], to_ms = 6, for_ms = 1']
    settings = (*SURE, "protocol.commit=confirmed")
    uncut = simulate(network(line(1), *settings, requests=one(), faults=faults), tmp_path / "uncut")
    last_hop = Run(uncut, None).records("r1", records.DECIDE)[-1]["time"] / 1000 + 5  # of the confirms
    faults.append(f'at_ms = {last_hop}, do = "cut", links = [["r1", "b"]], for_ms = 150')
    verdict = judge(Case(network(line(1), *settings, requests=one(), faults=faults), Script(())))
    assert verdict.failures == () and "pair: opened at one end only" in verdict.reached


def test_a_long_divergent_suffix_does_not_pass_for_a_restored_ledger(tmp_path):
    """a's old disk has more entries than b, but not the request that b tells of just before it loses its disk too."""
    faults = [
        'at_ms = 200, do = "wipe", nodes = ["a", "b"], for_ms = 1',
        'at_ms = 300, do = "rollback", nodes = ["a"], to_ms = 199, for_ms = 1',
        'at_ms = 303, do = "wipe", nodes = ["b"], for_ms = 1',
    ]
    requests = [(Ask(A, B, pairs=5), 1), (Ask(B, A), 290)]
    assert judge(Case(network(line(1), *SURE, requests=requests, faults=faults), Script(()))).failures == ()


def test_a_pair_whose_request_was_lost_with_both_disks_may_go_untold(tmp_path):
    """a's old disk brings back the verdict on b's second request, but not the request."""
    faults = [
        'at_ms = 300, do = "rollback", nodes = ["b"], to_ms = 60, for_ms = 1',
        'at_ms = 300, do = "partition", nodes = ["b"], one_way = true, for_ms = 100',
        'at_ms = 320, do = "wipe", nodes = ["a"], for_ms = 1',
        'at_ms = 340, do = "rollback", nodes = ["a"], to_ms = 299, when = "mid_sync", nth = 3, for_ms = 1',
    ]
    requests = [(Ask(B, A), 0), (Ask(B, A), 100), (Ask(A, B), 200)]
    steps = tuple(ClientStep(at, "a", Submit("b", f"at {at}")) for at in (1, 160))
    scenario = network(line(1), *SURE, requests=requests, faults=faults)
    assert judge(Case(scenario, Script(steps))).failures == ()


def test_a_pause_after_short_deadlines_does_not_keep_out_a_patient_request(tmp_path):
    """The first requests expire, so trials pause. The pause must not grow with the next request's deadline."""
    hasty = [(Ask(A, B, pairs=5000, deadline_ms=100), 200 * n) for n in range(5)]
    requests = [*hasty, (Ask(A, B, pairs=500, deadline_ms=30_000), 3000)]
    summary = audited(network(line(1), *SURE, "duration_ms=3001", requests=requests), tmp_path).summary
    assert (summary.expired, summary.delivered) == (5, 1)


@pytest.mark.parametrize("seed", range(1, 5))
def test_clock_error_does_not_make_a_relay_take_a_lease_for_late(tmp_path, seed):
    """The clocks differ by far more than a `measure` pair's window has to spare."""
    settings = (
        *SURE,
        f"seed={seed}",
        "protocol.order=nested",
        "hardware.fade_ms=40000",
        "hardware.clock_error_ms=60",
    )
    run = audited(network(line(2, 0.2), *settings, requests=one(kind="measure")), tmp_path)
    assert run.summary.delivered == 1


def test_bookings_that_are_too_late_to_send_do_not_make_their_route_seem_busy(tmp_path):
    """Each was counted again at every retry, until no start on that route lay within any deadline."""
    hardware = ("clock_error_ms=3", "link_success=0.3", "relay_memories=2", "endpoint_memories=2")
    hasty = one(kind="measure", pairs=20, deadline_ms=130) * 6
    requests = [*hasty, *one(2000, kind="measure", deadline_ms=25_000)]
    settings = (*(f"hardware.{key}" for key in hardware), "duration_ms=2001")
    run = audited(network(line(1, 0.003), *settings, requests=requests), tmp_path)
    assert run.tables.requests["pairs"][-1] == 1


def test_a_pair_that_got_its_identity_after_the_follower_died_is_not_void(tmp_path):
    """The sequencer leases once the request is agreed. By then the follower has leased, died and come back."""
    settings = (*SURE, "protocol.scheduler=greedy", "protocol.commit=confirmed", "hardware.fade_ms=500")
    slow = (*settings, "hardware.disk_ms=25", "hardware.endpoint_memories=1")
    calm = audited(network(line(1, 5), *slow, requests=one()), tmp_path)
    named = calm.records("a", records.PAIR)["time"][0] / 1000
    kill = f'at_ms = {named - 3}, do = "kill", nodes = ["b"], for_ms = 0.001'
    run = audited(network(line(1, 5), *slow, requests=one(), faults=[kill]), tmp_path)
    assert len(run.records("a", records.COMMIT)) == 2 and not len(run.records("a", records.VOID))


@pytest.mark.parametrize("cut_ms", [2300, 2350, 2400])
def test_a_long_attempt_period_does_not_hold_up_a_restore(tmp_path, cut_ms):
    """Messages wait for no tick, so the gaps between a ledger's retries must not grow to that period."""
    faults = [
        'at_ms = 100, do = "wipe", nodes = ["a"], for_ms = 1',
        f'at_ms = 100, do = "partition", nodes = ["b"], one_way = true, for_ms = {cut_ms}',
    ]
    hardware = ("hardware.attempt_ms=80", "hardware.fade_ms=200", "hardware.disk_ms=0")
    scenario = network(line(1, 0.005), *SURE, *hardware, requests=one(), faults=faults)
    assert judge(Case(scenario)).failures == ()


def test_the_two_sides_of_a_poor_link_meet_although_their_clocks_differ_by_many_delays(tmp_path):
    """Each side held its one memory for a herald, through nearly all the tries that the other made."""
    hardware = (
        "clock_error_ms=20",
        "fade_ms=1000",
        "link_success=0.3",
        "relay_memories=2",
        "swap_success=0.5",
    )
    settings = (*(f"hardware.{key}" for key in hardware), "protocol.scheduler=greedy")
    for seed in range(1, 5):
        scenario = network(line(3, 0.2), *settings, f"seed={seed}", requests=one(pairs=3, min_fidelity=0))
        run = audited(scenario, tmp_path)
        loads = run.records("r1", records.LOAD), run.records("r2", records.LOAD)
        here, there = (
            set(rows[["id", "c"]][rows["b"] == far].tolist()) for rows, far in zip(loads, (3, 2), strict=True)
        )
        assert len(here & there) > min(len(here), len(there)) / 4


def test_a_short_circuit_waits_for_a_follower_whose_clock_is_behind(tmp_path):
    hardware = ("clock_error_ms=0.002", "fade_ms=0.1", "fade_spread_ms=0", "link_success=0.3", "disk_ms=0.05")
    settings = (
        *(f"hardware.{key}" for key in hardware),
        "protocol.scheduler=auto",
        "protocol.cutoff_ms=1",
        "duration_ms=1",
    )
    for seed in range(1, 13):
        scenario = network(
            ["a b 0.001", "b c 0.001"], *settings, f"seed={seed}", requests=one(kind="measure", deadline_ms=3)
        )
        assert audited(scenario, tmp_path).summary.delivered == 1


def test_links_that_should_start_together_are_not_put_on_different_ticks(tmp_path):
    """The long link should start a little sooner. A whole tick sooner, its pair is too old for this fidelity."""
    settings = ("protocol.scheduler=greedy", "hardware.attempt_ms=80", "hardware.fade_ms=200")
    requests = one(kind="measure", min_fidelity=0.95)
    scenario = network(["a r1 0.8", "r1 r2 0.8", "r2 b 2.8"], *settings, requests=requests)
    assert audited(scenario, tmp_path).summary.delivered == 1


def test_the_sequencer_does_not_wait_for_a_lease_where_clock_error_leaves_no_time(tmp_path):
    hardware = ("clock_error_ms=3", "fade_spread_ms=0", "link_success=0.1", "swap_success=0.5")
    settings = (
        *(f"hardware.{key}" for key in hardware),
        "protocol.scheduler=greedy",
        "protocol.order=nested",
    )
    links = ["a r1 1.5 3.4", "r1 r2 1 3.4", "r2 b 8.3 1.2"]
    for seed in range(1, 5):
        scenario = network(links, *settings, f"seed={seed}", requests=one(deadline_ms=5000))
        assert audited(scenario, tmp_path).summary.delivered == 1


def test_spare_measured_pairs_do_not_pile_up(tmp_path):
    """The link makes thousands while the request goes to disk. Discarded at once, they swamped link repair."""
    settings = (*SURE, "protocol.scheduler=greedy", "hardware.disk_ms=5", "duration_ms=1")
    run = audited(network(["a b 0.1"], *settings, requests=one(kind="measure", pairs=100)), tmp_path)
    times = run.records("a", records.ABORT)["time"].tolist()
    assert run.summary.delivered == 1 and len(times) > 500
    assert max(Counter(times).values()) < 256


def test_a_follower_leases_a_measured_half_at_its_herald(tmp_path):
    run = audited(
        network(line(1), *SURE, "protocol.scheduler=greedy", requests=one(kind="measure")), tmp_path
    )
    assert run.records("b", records.LEASE)["time"][0] == run.records("b", records.MEASURE)["time"][0]


def test_a_follower_with_no_clean_timetable_does_not_book_the_sequencers(tmp_path):
    """Its booking came back to it, and it took its own request for its peer's answer."""
    links = [
        "a r4 0.148 0.417",
        "b r2 0.982 0.363",
        "r1 r3 0.271 0.891",
        "r1 r4 0.862 0.451",
        "r2 r3 0.887 0.912",
    ]
    hardware = "hardware.coherence_ms=20", "hardware.clock_error_ms=0.015", "hardware.disk_ms=2"
    settings = "protocol.scheduler=greedy", "protocol.order=nested", *hardware
    scenario = network(links, *settings, requests=[(Ask(B, A, hold_ms=2.551), 0)])
    nodes = tuple(replace(node, memories=4) if node.endpoint else node for node in scenario.nodes)
    assert audited(replace(scenario, nodes=nodes), tmp_path).summary.delivered == 1
