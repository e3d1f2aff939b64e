"""The rules on imports that the layers in pyproject.toml cannot express."""

import subprocess
import sys

import grimp
import networkx as nx
import pytest

INPUT_AND_OUTPUT = {
    "asyncio", "datetime", "io", "logging", "mmap", "multiprocessing", "os", "pathlib", "random", "select",
    "selectors", "shutil", "signal", "socket", "sqlite3", "subprocess", "sys", "tempfile", "threading", "time",
}  # fmt: skip


@pytest.fixture(scope="module")
def imports():
    found = grimp.build_graph("swapchain", include_external_packages=True, cache_dir=None)
    return nx.DiGraph((a, b) for a in found.modules for b in found.find_modules_directly_imported_by(a))


@pytest.mark.parametrize("depth", [2, 3, 4])
def test_no_modules_or_packages_import_each_other(imports, depth):
    cut = {module: ".".join(module.split(".")[:depth]) for module in imports}
    packages = nx.DiGraph((cut[a], cut[b]) for a, b in imports.edges if cut[a] != cut[b])
    assert [group for group in nx.strongly_connected_components(packages) if len(group) > 1] == []


def test_the_protocol_and_the_planner_use_no_clock_chance_or_file(imports):
    protocol = [module for module in imports if module.startswith("swapchain.protocol.")]
    reached = set(protocol).union(*(nx.descendants(imports, module) for module in protocol))
    assert "swapchain.planning.planner" in reached
    uses = {(a, b) for a, b in imports.out_edges(reached) if b in INPUT_AND_OUTPUT}
    # A researcher's own function is imported, held to a time limit, and given a seeded generator.
    seeded = {
        ("swapchain.policies.node_view", "random"),
        ("swapchain.planning.routes.custom_route", "random"),
    }
    assert {use for use in uses if not use[0].startswith("swapchain.plugins.")} == seeded


def test_a_node_process_loads_no_heavy_library():
    script = "import sys, swapchain.cluster.shard.kinds; print(*sys.modules)"
    loaded = set(subprocess.check_output([sys.executable, "-c", script], text=True).split())
    assert "swapchain.protocol.nodes.endpoint" in loaded
    assert not loaded & {"matplotlib", "polars", "rich", "scipy", "typer"}
