"""Faults that overlap, touch, catch writes or are shorter than a link's delay give the traces that `sim` gives."""

import signal
from random import Random

import pytest
from rigs.cluster.fault_options import DURATION_MS, fault, options
from rigs.cluster.fleet import Fleet
from rigs.cluster.rig import until
from rigs.cluster.same_runs import differing, kept, whole_traces

from swapchain.cluster.shard.faults.fault_log import read_live_faults
from swapchain.formats.folder import RunFolder
from swapchain.scenario.load import load_scenario

PATHS = ["aspen", "n1", "n2"], ["clover", "n4", "n3"]  # a site of the demo, its relay, and the next relay
SITES = ["aspen", "beech", "clover", "dogwood", "elder", "fern"]
SLOW_DISKS = "hardware.disk_ms=20"  # so that some site always has a write under way
SETTINGS = [], [SLOW_DISKS], ["channel.jitter_ms=3"], ["channel.loss=0.02", "channel.duplicate=0.02"]


def draw_options(seed):
    """All the faults meet a few nodes, and most begin and end at a few times, of which the last lies in the drain."""
    draw = Random(seed)
    site, relay, _ = path = draw.choice(PATHS)
    edges = sorted([0, *draw.sample(range(20, DURATION_MS), 5), DURATION_MS + draw.randrange(100)])

    def nodes():
        return draw.sample(path, draw.randint(1, 2))

    def links():
        return [draw.sample(draw.choice([path[:2], path[1:]]), 2)]

    def flag(name):
        return f"{name}={draw.choice(['true', 'false'])}"

    def moment(*moments):
        return f'when="{draw.choice(moments)}", nth={draw.randint(1, 12)}'

    kinds = [
        lambda: ("kill", nodes(), flag("write_survives")),
        lambda: ("kill", nodes(), f"{moment('mid_step')}, {flag('write_survives')}"),
        lambda: ("kill", [site], f"{moment('mid_sync', 'mid_reconcile')}, {flag('write_survives')}"),
        lambda: ("kill", [relay], draw.choice(['when="after_swap"', 'when="between_commits"'])),
        lambda: ("wipe", [site], draw.choice(["", moment("mid_step")])),
        lambda: ("rollback", [site], "to_ms=0"),
        lambda: ("pause", nodes()),
        lambda: ("pause", nodes()),
        lambda: ("partition", nodes(), flag("one_way")),
        lambda: ("cut", links(), flag("one_way")),
        lambda: ("slow", links(), f"by_ms={draw.choice([1, 5, 40])}"),
    ]
    faults = []
    for _ in range(draw.randint(4, 9)):
        first = draw.randrange(len(edges))
        lengths = [end - edges[first] for end in edges[first + 1 : first + 3]]
        at_ms = edges[first] + draw.choice([0, 0, 0, 0.001, 1, 7])
        faults.append(fault(at_ms, draw.choice([*lengths, *lengths, 0.3, 2, 30]), *draw.choice(kinds)()))
    scheduler = draw.choice(["auto", "greedy"])
    return options(faults, f"seed={seed}", f"protocol.scheduler={scheduler}", *draw.choice(SETTINGS))


def on_one_machine(rig, scenario):
    rig.do("run", *scenario, "--out", rig.out)
    return [rig.out]


def on_three_hosts(rig, scenario):
    fleet = Fleet(rig)
    for host in [fleet.start(rank, *scenario) for rank in range(3)]:
        rig.finish(host)
    return [fleet.folder(rank) for rank in range(3)]


def resumed(rig, scenario, at_ms=DURATION_MS // 2):
    rig.hold_at(at_ms)
    run = rig.start("run", *scenario, "--out", rig.out)
    rig.wait_for(lambda status: status["time_ms"] >= at_ms, "the run has got there")
    run.send_signal(signal.SIGINT)
    rig.finish(run, None)
    assert kept(rig.out) >= 1000 * at_ms
    rig.release()
    rig.do("run", "--resume", rig.out)
    return [rig.out]


def assert_as_sim(rig, folders, scenario):
    rig.do("sim", *scenario, "--out", "sim")
    assert differing(whole_traces(*folders), whole_traces(rig.path / "sim")) == []
    ours, expected = rig.summary(folders[0]), rig.summary(rig.path / "sim")
    for key in ("messages_per_request", "faults_fired", "delivered"):
        assert ours[key] == expected[key]


PAUSE = fault(200, 200, "pause", ["n5"])
CASES = {
    "a site restarts with its relay": [fault(200, 100, "kill", ["aspen", "n1"], "write_survives=true")],
    "a site restarts as a cut ends": [
        fault(200, 100, "kill", ["aspen"], "write_survives=true"),
        fault(200, 100, "cut", [["aspen", "n1"]]),
    ],
    "a cut ends in a pause": [PAUSE, fault(100, 200, "cut", [["n4", "n5"]])],
    "a cut lies within a pause": [PAUSE, fault(250, 100, "cut", [["n4", "n5"]])],
    "a link slows in a pause": [PAUSE, fault(300, 200, "slow", [["n4", "n5"]], "by_ms=3")],
    "a moment is awaited from within a pause": [
        PAUSE,
        fault(300, 50, "kill", ["n5"], 'when="mid_step", nth=5'),
    ],
    "a kill loses a write": [fault(200, 50, "kill", ["aspen"], 'when="mid_sync"')],
}


@pytest.mark.parametrize("engine", [on_one_machine, on_three_hosts])
@pytest.mark.parametrize("case", CASES)
def test_a_chosen_case_is_as_under_sim(rig, case, engine):
    scenario = options(CASES[case])
    assert_as_sim(rig, engine(rig, scenario), scenario)


@pytest.mark.parametrize("jitter_ms", [0, 3])
def test_cuts_that_are_shorter_than_the_delay_take_what_is_in_flight(rig, jitter_ms):
    """Every link is cut, so some of them lie between two machines."""
    demo = load_scenario("demo")
    links = [[demo.nodes[end].name for end in (link.a, link.b)] for link in demo.links]
    cuts = [fault(at_ms, 0.1, "cut", links) for at_ms in range(100, DURATION_MS, 17)]
    scenario = options(cuts, f"channel.jitter_ms={jitter_ms}")
    assert_as_sim(rig, on_three_hosts(rig, scenario), scenario)


@pytest.mark.parametrize("survives", ["true", "false"])
def test_a_kill_at_a_set_time_keeps_or_loses_a_write_as_it_says(rig, survives):
    kills = [fault(at_ms, 5, "kill", SITES, f"write_survives={survives}") for at_ms in (30, 190, 350, 510)]
    scenario = options(kills, SLOW_DISKS)
    assert_as_sim(rig, on_one_machine(rig, scenario), scenario)


@pytest.mark.parametrize("engine", [on_one_machine, on_three_hosts, resumed])
@pytest.mark.parametrize("seed", range(4))
def test_a_drawn_case_is_as_under_sim(rig, seed, engine):
    scenario = draw_options(seed)
    assert_as_sim(rig, engine(rig, scenario), scenario)


SITES_LOAD_SLOWLY = """
import time
from swapchain.cluster.node import main

def load_node(*arguments, usual=main.load_node):
    time.sleep(2)
    return usual(*arguments)

main.load_node = load_node
"""


def test_a_paused_site_is_loaded_before_a_kill_looks_for_its_write(rig):
    rig.run_first(SITES_LOAD_SLOWLY)
    scenario = options(
        [fault(200, 200, "pause", SITES), fault(350, 20, "kill", SITES, "write_survives=true")], SLOW_DISKS
    )
    assert_as_sim(rig, resumed(rig, scenario), scenario)


@pytest.mark.parametrize("end", ["", "write_survives=false", "write_survives=true"])
def test_a_checkpoint_keeps_a_paused_sites_write_under_way(rig, end):
    faults = [fault(200, 200, "pause", SITES), *[fault(350, 20, "kill", SITES, end)] * bool(end)]
    scenario = options(faults, SLOW_DISKS)
    assert_as_sim(rig, resumed(rig, scenario), scenario)


def test_time_waits_for_a_wipe_on_a_failing_disk(rig):
    scenario = options([fault(200, 20, "wipe", ["aspen"])])
    rig.run_first(_FAILING_ROLLBACK)
    assert_as_sim(rig, on_one_machine(rig, scenario), scenario)


_FAILING_ROLLBACK = """
import errno
from swapchain.cluster.shard.children.write_log_service import WriteLogService

failures = [OSError(errno.EIO, "a passing error")] * 40

def roll_back(self, *arguments, usual=WriteLogService.roll_back):
    if failures:
        raise failures.pop()
    return usual(self, *arguments)

WriteLogService.roll_back = roll_back
"""


def heal(rig):
    """Returns its time. The run is let go once the heal is planned."""
    command = rig.start("fault", rig.out, "heal")
    time = until(lambda: max(read_live_faults(RunFolder(rig.out)).healed, 0), "the heal is planned")
    rig.release()
    rig.finish(command, None)  # the run may be over before it has been asked again
    return time / 1000


@pytest.mark.parametrize(
    ("held_at_ms", "paused"), [(1000, False), (350, True)], ids=["in the drain", "in a pause"]
)
def test_a_heal_ends_a_cut_as_its_own_length_would(rig, held_at_ms, paused):
    def scenario(end_ms):
        pauses = [fault(200, round(end_ms - 200, 3), "pause", ["n5"])] * paused
        return options([*pauses, fault(250, round(end_ms - 250, 3), "cut", [["n4", "n5"]])])

    rig.hold_at(held_at_ms)
    run = rig.start("run", *scenario(20_000), "--out", rig.out)
    rig.wait_for(lambda status: status["time_ms"] >= held_at_ms, "the run has got there")
    healed_ms = heal(rig)
    rig.finish(run)
    assert_as_sim(rig, [rig.out], scenario(healed_ms))
