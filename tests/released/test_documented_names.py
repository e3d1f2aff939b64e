"""The commands, options, imports and attributes that the manual showed at 2da377c or c4320e5 all still exist."""

import inspect
from pkgutil import resolve_name

import pytest
import typer

import swapchain
from swapchain.cli.main import app

GENERATE = "--lopsided --hop-ms --clients --seed --out --set"
CLUSTER = "--out --set --speed --hosts --wait"
COMMANDS = {
    "": "--version",
    "run": f"{CLUSTER} --ssh --drop-traces",
    "up": f"{CLUSTER} --ssh --drop-traces",
    "host": f"{CLUSTER} --key --rank --up",
    "sim": "--out --set",
    "status": "--json",
    "fault": "--for-ms --to-ms --by-ms --one-way --when --in-flight",
    "down": "--now",
    "check": "",
    "explore": "--schedules --seed --workers --keep-going --replay --set --out",
    "report": "--out --figures --open",
    "explain": "--between --out --open",
    "plan": "--set --kind --min-fidelity",
    "sweep": "--vary --seeds --set --out --jobs --table --plot --figures",
    "import": f"{GENERATE} --sites --length --unit --delay-unit --positions --km",
    "generate chain": f"{GENERATE} --hops --km",
    "generate grid": f"{GENERATE} --rows --columns --km",
    "generate continental": f"{GENERATE} --scale",
}

SITE = {
    "submit": "peer key",
    "accept": "peer key",
    "ask": "peer key incoming",
    "cancel": "request",
    "follow": "request",
    "events": "",
    "measure": "pair basis",
    "teleport": "pair basis bit",
}
# Each name in the package, with those of its parameters or attributes that were shown.
NAMES = {
    ":BadInput": "",
    ":RunFailed": "",
    ":Scenario": "",
    ":load": "scenario overrides",
    ":from_networkx": "graph name sites km lopsided hop_ms clients seed length unit",
    ":write_scenario": "scenario folder",
    ":simulate": "scenario overrides out",
    ":run_cluster": "scenario overrides out speed",
    ":run_sweep": "seeds out executor",
    ":intervals": "",
    ":plot_sweep": "out",
    ":Run": "held summary requests pairs nodes report explain",
    ".errors:BadInput": "",
    ".audit.check:audit": "folder",
    ".audit.check:audit_tables": "folder",
    ".audit.live:advance": "folder until",
    ".audit.traces:chain_records": "folder",
    ".formats.folder:RunFolder": "",
    ".networks.graphs:from_networkx": "name sites km",
    ".planning.orders:Schedule": "loads swaps",
    ".scenario.load:load_scenario": "",
    ".scenario.load:with_overrides": "",
    ".scenario.write:write_scenario": "",
    ".client:connect": "app",
    ".client.aio:connect": "app",
    ".client:correct": "bit basis",
    ".client:Refusal": "reason retry_ms",
    ".client:Opened": "pair",
    ".client:Delivered": "pair position basis bit",
    ".client:Ended": "outcome",
    ".client:Void": "pair",
    **{
        f".{module}:Site.{method}": shown
        for module in ("client", "client.aio")
        for method, shown in SITE.items()
    },
}


@pytest.mark.parametrize("name", COMMANDS)
def test_a_command_keeps_its_options(name):
    command = typer.main.get_command(app)
    for part in name.split():
        command = command.commands[part]
    assert set(COMMANDS[name].split()) <= {option for each in command.params for option in each.opts}


@pytest.mark.parametrize("name", NAMES)
def test_an_import_keeps_its_parameters_and_attributes(name):
    found = resolve_name(f"swapchain{name}")
    has = {*dir(found), *inspect.signature(found.__init__ if inspect.isclass(found) else found).parameters}
    assert set(NAMES[name].split()) <= has


def order(hops):
    """A user's swap order, which reads every attribute that a hop was said to have."""
    for hop in hops:
        assert min(hop.forward, hop.backward, hop.left, hop.right, hop.rounds, hop.width, hop.chance) > 0
    return resolve_name("swapchain.planning.orders:Schedule")(loads=[0] * len(hops))


def test_a_users_order_runs_and_the_tables_keep_their_columns():
    overrides = {"duration_ms": 300, "warmup_ms": 0, "fault": [], "protocol.order": f"{__name__}:order"}
    run = swapchain.simulate("demo", overrides)
    requests = "request src dst kind client outcome reason pairs_asked pairs_delivered hops"
    requests += " submitted_ms accepted_ms ended_ms wait_ms"
    pairs = "pair request hops a b status one_sided grade position delivered_ms fidelity claimed_fidelity expiry_ms"
    pairs += " loaded_a_ms loaded_b_ms opened_a_ms opened_b_ms basis_a basis_b bit_a bit_b"
    assert set(requests.split()) <= set(run.requests.columns)
    assert set(pairs.split()) <= set(run.pairs.columns)
    assert {"name", "role", "x_km", "y_km", "memories", "memory_use"} <= set(run.nodes.columns)
    assert run.summary.delivered_per_sim_s > 0

    tables = resolve_name("swapchain.audit.check:audit_tables")(run.folder)
    assert tables.summary.exit_status == 0
    assert tables.requests["wait"].max() > 0 and tables.pairs["fidelity"].mean() > 0.5
    assert len(resolve_name("swapchain.audit.traces:chain_records")(run.folder, tables.pairs["chain"][0]))
