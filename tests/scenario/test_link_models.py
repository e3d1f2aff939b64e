"""`link_model`, from a scenario's files to a run's figures."""

import subprocess
import sys
from math import exp, log2
from random import Random

import polars as pl
import pytest
from msgspec.structs import replace

import swapchain
from swapchain import BadInput
from swapchain.report.differences import differences
from swapchain.scenario.notes import note
from swapchain.sweep.axes import parse_axes

FAINT = "single_click(alpha=0.1, efficiency=0.002)"
OWN = """
def mine(link, x=0.9):
    return {"success": link.transmission() / 2, "attempt_ms": 0, "x": x, "y": 0.8, "z": 0.85}
"""


def chain(path, model, hops=1, columns="", cells=(), delays=None):
    """With no noise but the links'."""
    names = ["west", *(f"r{n}" for n in range(1, hops)), "east"]
    roles = ["endpoint", *["relay"] * (hops - 1), "endpoint"]
    (path / "nodes.csv").write_text(
        "name,role\n" + "".join(f"{n},{r}\n" for n, r in zip(names, roles, strict=True))
    )
    rows = zip(names, names[1:], delays or [0.05] * hops, cells or [""] * hops, strict=False)
    (path / "links.csv").write_text(
        f"a,b,delay_ab_ms,delay_ba_ms,km{columns}\n"
        + "".join(f"{a},{b},{d},{d},10{c}\n" for a, b, d, c in rows)
    )
    (path / "demand.csv").write_text("src,dst,clients\nwest,east,2\n")
    (path / "scenario.toml").write_text(f"""
        duration_ms = 100
        network = {{nodes = "nodes.csv", links = "links.csv"}}
        load = {{demand = "demand.csv", kind = "measure"}}
        [hardware]
        link_model = "{model}"
        attenuation_db_per_km = 0.2
        coherence_ms = 1e18
        clock_error_ms = 0
        disk_ms = 0
    """)
    return path


def bits_a_pair(run):
    assert run.summary.held
    return run.summary.secret_bits_per_sim_s / run.summary.pairs_per_sim_s


@pytest.mark.parametrize(("hops", "bits"), [(2, 0.519), (3, 0.396), (4, 0.306)])
def test_two_photon_heralding_only_dephases(tmp_path, hops, bits):
    wrong = (1 - 0.89**hops) / 2
    assert 1 + wrong * log2(wrong) + (1 - wrong) * log2(1 - wrong) == pytest.approx(bits, abs=1e-3)
    run = swapchain.simulate(chain(tmp_path, "double_click(visibility=0.89)", hops))
    assert bits_a_pair(run) == pytest.approx(bits, abs=1e-3)


def test_faint_one_photon_heralding_errs_by_its_bright_share(tmp_path):
    run = swapchain.simulate(chain(tmp_path, FAINT), {"duration_ms": 1000})
    pairs = run.pairs.filter(status="delivered")
    assert (pairs["error_z"].mean(), pairs["error_x"].mean()) == pytest.approx((0.1, 0.05), abs=2e-4)
    assert bits_a_pair(run) == pytest.approx(0.245, abs=1e-3)


def test_a_sweep_draws_rate_against_fidelity(tmp_path):
    key = "hardware.link_model.alpha"
    scenario = swapchain.load(chain(tmp_path, FAINT), {"duration_ms": 2000})
    table = swapchain.run_sweep(scenario, {key: [0.05, 0.2]}, seeds=2, jobs=1)
    line = swapchain.plot_sweep(table, ["pairs_per_sim_s"], x="fidelity").axes[0].lines[0]
    assert line.get_xdata() == pytest.approx([0.8, 0.95], abs=1e-3)
    assert line.get_ydata()[0] > 2 * line.get_ydata()[1] > 0


def test_a_try_takes_the_farther_nodes_round_trip_to_the_station(tmp_path):
    path = chain(tmp_path, "double_click(station=0.1, emission_ms=0.2)", delays=[1])
    assert swapchain.load(path).links[0].try_time() == 2000
    settings = {
        "hardware.endpoint_memories": 1,
        "hardware.link_model.efficiency": 0.2,
        "duration_ms": 100_000,
    }
    rate = swapchain.simulate(path, settings).summary.pairs_per_sim_s
    assert rate == pytest.approx(500 * 0.2**2 / 2 * 10**-0.2, rel=0.15)


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
def test_a_link_that_no_route_takes_costs_no_rate_by_its_time_for_a_try(tmp_path, scheduler):
    def rate(spur_ms):
        path = chain(tmp_path, "double_click(station=0)", 2, delays=[1, 1])
        with (path / "nodes.csv").open("a") as nodes, (path / "links.csv").open("a") as links:
            nodes.write("spur,relay\n")
            links.write(f"r1,spur,{spur_ms},{spur_ms},10\n")
        return swapchain.simulate(
            path, {"duration_ms": 5000, "protocol.scheduler": scheduler}
        ).summary.pairs_per_sim_s

    assert rate(17.3) == pytest.approx(rate(1), rel=0.1)


@pytest.mark.parametrize("hops", [1, 3])
@pytest.mark.parametrize("kind", ["keep", "measure"])
@pytest.mark.parametrize(
    "settings", [{"protocol.scheduler": "calendar"}, {"protocol.scheduler": "greedy"}, {"hardware.stock": 1}]
)
@pytest.mark.parametrize("hardware", [{}, {"hardware.attempt_ms": 0.3}, {"hardware.clock_error_ms": 0.2}])
def test_both_halves_are_stored_until_their_try_is_over(tmp_path, hops, kind, settings, hardware):
    path = chain(tmp_path, "double_click(emission_ms=2)", hops)
    run = swapchain.simulate(path, settings | hardware | {"load.kind": kind, "hardware.coherence_ms": 1000})
    assert run.summary.held and not run.summary.pairs_one_sided
    assert 0.9 < run.pairs["fidelity"].max() < (1 + 3 * exp(-2 * hops * 0.0018)) / 4


def test_good_links_that_differ_a_little_deliver_about_what_equal_ones_do(tmp_path):
    def rate(delays):
        path = chain(tmp_path, "double_click(station=0)", 2, delays=delays)
        return swapchain.simulate(path, {"duration_ms": 2000}).summary.pairs_per_sim_s

    assert rate([0.893, 1.007]) > 0.8 * rate([1.007, 1.007]) > 0


def test_a_link_may_have_its_own_model_or_none_and_keeps_it_in_every_form(tmp_path):
    cells = [",,", ',"single_click(alpha=0.2, station=0.3)",', ",none,0.7"]
    scenario = swapchain.load(chain(tmp_path, "double_click", 3, ",link_model,link_fidelity", cells))
    fidelities = sorted(link.fidelity for link in scenario.links)
    assert fidelities[0] == 0.7 < fidelities[1] < 0.95 < fidelities[2]
    written = swapchain.load(swapchain.write_scenario(scenario, tmp_path / "copy"))
    assert written == swapchain.load(scenario) == scenario
    two_modes = swapchain.load(scenario, {"hardware.modes": 2})
    assert [k.success for k in two_modes.links] == pytest.approx(
        [1 - (1 - k.success) ** 2 for k in scenario.links]
    )
    assert (
        sorted(k.fidelity for k in swapchain.load(scenario, {"hardware.link_model": "none"}).links)[2] == 0.99
    )


def test_a_value_that_a_program_has_put_in_is_not_silently_replaced(tmp_path):
    scenario = swapchain.load(chain(tmp_path, "double_click"))
    with pytest.raises(BadInput, match="has its own link_success, which its link_model gives too"):
        swapchain.load(replace(scenario, links=(replace(scenario.links[0], success=0.01),)))


def test_a_comparison_names_the_model_as_the_one_difference(tmp_path):
    path = chain(tmp_path, "double_click")
    runs = [swapchain.simulate(path, {"hardware.link_model.visibility": each}) for each in (0.8, 0.9)]
    assert differences(runs) == {"hardware.link_model": [f"double_click(visibility={v})" for v in (0.8, 0.9)]}


def test_a_link_that_dark_counts_drown_gets_a_note_and_no_pair(tmp_path, caplog):
    note.cache_clear()
    summary = swapchain.simulate(chain(tmp_path, "single_click(efficiency=1e-6, dark_counts=1e-3)")).summary
    assert "dark counts drown the photons" in caplog.text
    assert summary.refused and not summary.pairs_delivered


@pytest.mark.parametrize(
    ("model", "message"),
    [
        ("double_clik", "did you mean 'double_click'"),
        ("double_click(alpha=0.1)", "double_click has no parameter 'alpha'"),
        ("double_click(0.9)", "name=value"),
        ("double_click(visibility=89)", "visibility must be at least 0 and at most 1"),
        ("single_click(alpha=0.1", "must have the form"),
        ("no_such_module:model", "cannot be loaded"),
        ("builtins:len", "must return the five numbers"),
    ],
)
def test_a_wrong_model_is_refused_with_its_cause(tmp_path, model, message):
    with pytest.raises(BadInput, match=message):
        swapchain.load(chain(tmp_path, model))


@pytest.mark.parametrize(
    ("model", "message"),
    [
        (lambda link: (0.5, 0, 1, 1, 0), "which no state has"),
        (lambda link: (0.5, 0, float("nan"), 1, 1), "which no state has"),
        (lambda link: (0, 0, 1, 1, 1), "success: must be above 0"),
        (lambda link: 1 / 0, "failed on 10 km: ZeroDivisionError"),
        (lambda link: (Random().random(), 0, 1, 1, 1), "two different answers"),
    ],
)
def test_a_wrong_function_is_refused_with_its_cause(tmp_path, model, message):
    with pytest.raises(BadInput, match=message):
        swapchain.load(chain(tmp_path, ""), {"hardware.link_model": model})


def test_an_own_model_is_sealed_with_its_run_under_both_engines(tmp_path):
    def pairs(*words, out):
        command = [sys.executable, "-m", "swapchain", *words, "--out", out]
        subprocess.run(command, cwd=tmp_path, check=True, capture_output=True)
        return swapchain.Run(tmp_path / out).pairs.filter(status="delivered").select("error_x", "error_z")

    (chain(tmp_path, "optics:mine") / "optics.py").write_text(OWN)
    simulated, real = pairs("sim", ".", out="simulated"), pairs("run", ".", out="real")
    assert simulated.equals(real) and simulated.mean().row(0) == pytest.approx((0.05, 0.075))
    (tmp_path / "optics.py").write_text("raise SystemExit")
    again = pairs("sim", "real", "--set", "hardware.link_model.x=0.7", out="again")
    assert again.select(pl.all().mean()).row(0) == pytest.approx((0.15, 0.075))


def test_both_engines_agree_on_slow_tries_slow_swaps_and_one_emitter(tmp_path):
    chain(tmp_path, "double_click(emission_ms=0.2)", 3)
    for engine in ("sim", "run"):
        settings = "--set", "hardware.emitters=1", "--set", "hardware.swap_ms=0.5"
        command = [sys.executable, "-m", "swapchain", engine, ".", *settings, "--out", engine]
        subprocess.run(command, cwd=tmp_path, check=True, capture_output=True)
    simulated, real = (swapchain.Run(tmp_path / engine).pairs for engine in ("sim", "run"))
    assert len(simulated) > 10 and simulated.equals(real)


def test_a_slower_source_gives_fewer_pairs(tmp_path):
    path = chain(tmp_path, "double_click(efficiency=0.5)", 3, delays=[1, 1.7, 2.9])
    settings = {"duration_ms": 20_000, "load.pairs": 50, "protocol.order": "parallel"}  # one nesting for all
    runs = [
        swapchain.simulate(path, settings | {"hardware.link_model.emission_ms": ms})
        for ms in (0, 0.001, 1, 2)
    ]
    instant, quick, slow, slower = (run.summary.pairs_per_sim_s for run in runs)
    assert instant == pytest.approx(quick, rel=0.05) and quick > slow > slower


def test_a_sweep_takes_a_built_in_model_with_two_parameters():
    model = "single_click(alpha=0.1, visibility=0.9)"
    assert parse_axes([f"hardware.link_model={model},none"]) == {"hardware.link_model": [model, "none"]}


def test_a_function_that_no_file_can_name_is_not_written_as_a_name(tmp_path):
    scenario = swapchain.load("line8", {"protocol.admit": lambda view: True})
    with pytest.raises(BadInput, match="move it into a module"):
        swapchain.write_scenario(scenario, tmp_path)
