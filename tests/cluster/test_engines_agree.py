"""On drawn scenarios, `sim`, `run`, three hosts and a resumed run agree in every simulated figure and every table."""

from random import Random

import pytest
from polars.testing import assert_frame_equal
from rigs.cluster.rig import EAGER_ROUNDS, until
from rigs.cluster.same_runs import kept

from swapchain import Run
from swapchain.scenario.load import load_scenario

OF_THE_MACHINES = {
    "engine", "processes", "speed", "wall_s", "startup_wall_s", "audit_wall_s", "cpu_s", "peak_memory_mb",
    "delivered_per_wall_s", "recoveries", "setbacks_wall_s", "audited_live_until_ms",
}  # fmt: skip
TABLES = ("requests", "pairs", "nodes", "tally", "window_tally", "site_pairs", "routes", "faults")
DURATION_MS = 1200


def draw_scenario(seed):
    """The faults go on into the drain and beyond its end."""
    draw, demo = Random(seed), load_scenario("demo")
    names = [node.name for node in demo.nodes]
    sites = [node.name for node in demo.nodes if node.endpoint]
    relays = sorted(set(names) - set(sites))

    def link():
        return [[names[end] for end in (one.a, one.b)] for one in draw.sample(demo.links, 1)]

    kinds = [
        lambda: f'do="kill", nodes={draw.sample(names, 2)}, write_survives=true',
        lambda: f'do="kill", nodes={draw.sample(relays, 1)}, when="after_swap"',
        lambda: f'do="kill", nodes={draw.sample(relays, 2)}, when="mid_step", nth={draw.randint(1, 30)}',
        lambda: f'do="pause", nodes={draw.sample(names, 2)}',
        lambda: f'do="wipe", nodes={sites[:1]}',
        lambda: f'do="partition", nodes={draw.sample(names, 2)}',
        lambda: f'do="cut", links={link()}, one_way={draw.choice(["true", "false"])}',
        lambda: f'do="slow", links={link()}, by_ms={draw.randint(1, 5)}',
    ]
    times = [draw.randrange(100, DURATION_MS + 600) for _ in kinds]
    faults = [
        f"{{at_ms={at}, for_ms={draw.randint(20, 300)}, {kind()}}}"
        for at, kind in zip(times, kinds, strict=True)
    ]
    scheduler = draw.choice(["auto", "greedy"])
    settings = f"seed={seed}", f"duration_ms={DURATION_MS}", f"protocol.scheduler={scheduler}"
    return [word for setting in (*settings, f"fault=[{', '.join(faults)}]") for word in ("--set", setting)]


def on_one_machine(rig, options):
    rig.do("run", *options)


def on_three_hosts(rig, options):
    (rig.path / "ssh").write_text('for command; do :; done\nexec sh -c "$command"\n')
    rig.write_hosts(3)
    rig.do("run", *options, "--hosts", "hosts", "--ssh", "sh ssh", "--wait", "240")


def resumed(rig, options):
    rig.hold_at(DURATION_MS - 300)
    rig.start("run", *options)
    until(lambda: kept(rig.out) > 300_000, "a checkpoint counts")
    rig.kill_all()
    rig.release()
    rig.do("run", "--resume", rig.out, *(word for word in options if word.endswith("-traces")))


@pytest.mark.parametrize("engine", [on_one_machine, on_three_hosts, resumed])
@pytest.mark.parametrize(
    ("seed", "traces"), [(1, "--keep-traces"), (2, "--drop-traces"), (3, "--drop-traces")]
)
def test_it_gives_the_figures_and_tables_of_sim(rig, engine, seed, traces):
    scenario = draw_scenario(seed)
    rig.do("sim", *scenario, "--out", "sim", "--keep-traces")
    rig.run_first(EAGER_ROUNDS)
    engine(rig, [*scenario, "--out", str(rig.out), "--checkpoint-s", "0.3", traces])
    ours, expected = (
        {key: value for key, value in rig.summary(path).items() if key not in OF_THE_MACHINES}
        for path in (rig.out, rig.path / "sim")
    )
    assert expected["delivered"] > 50 and expected["faults_fired"] >= 3
    assert ours == expected
    for table in TABLES:
        frames = (getattr(Run(path), table) for path in (rig.out, rig.path / "sim"))
        assert_frame_equal(*frames, check_row_order=False)
