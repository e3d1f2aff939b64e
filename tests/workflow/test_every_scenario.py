"""The commands that take a scenario or a run work on every packaged scenario and example."""

import pytest
from rigs.workflow import pages

import swapchain
from swapchain.scenario.load import packaged_names

EXAMPLES = sorted(map(str, (pages.ROOT / "examples").rglob("*.toml")))
MOST_PROCESSES = 100  # the tests of clusters start larger ones


@pytest.mark.parametrize(
    "source", [*packaged_names(), *EXAMPLES], ids=lambda source: source.rpartition("/")[2]
)
def test_no_command_fails(source, command, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(pages.ROOT))
    scenario = swapchain.load(source)
    short = ["--set", "duration_ms=60", "--set", "warmup_ms=0"]
    sites = [node.name for node in scenario.nodes if node.endpoint][:2]
    commands = [
        ["plan", source],
        ["plan", source, *sites],
        ["sim", source, *short, "--out", "sim"],
        ["check", "sim"],
        ["report", "sim"],
        ["explain", "sim"],
        ["sweep", source, *short, "--seeds", 1, "--out", "sweep"],
    ]
    if len(scenario.nodes) <= MOST_PROCESSES:
        commands.append(["buy", source, *short, "--wait-ms", 100_000, "--out", "bought"])
        if all(link.delay_ab_ms and link.delay_ba_ms for link in scenario.links):
            commands += [["run", source, *short, "--out", "run"], ["report", "sim", "run"]]
    for words in commands:
        status, text = command(*words)
        nothing_to_buy = words[0] == "buy" and status == 3  # such as for clients that are refused for good
        assert (status == 0 or nothing_to_buy) and "Traceback" not in text, f"{words}: {text}"
