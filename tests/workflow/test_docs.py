"""Every command, link and path in the README and the docs works. pages.py says how a page marks a block as too big."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import polars as pl
import pytest
from rigs.workflow import pages

PAGES = [pages.ROOT / "README.md", *sorted(pages.ROOT.glob("docs/*.md"))]
PATIENCE_S = 600


def run_page(page):
    """Returns its exit status and output. Whatever it leaves running is stopped."""
    for folder in ("benchmarks", "examples", "models"):
        if (pages.ROOT / folder).exists():
            shutil.copytree(pages.ROOT / folder, folder, dirs_exist_ok=True)
    env = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}", "BROWSER": "true"}
    with open("page.log", "w") as log:
        runner = subprocess.Popen(
            [sys.executable, pages.__file__, page], stdout=log, stderr=log, env=env, start_new_session=True
        )
        with suppress(subprocess.TimeoutExpired):
            runner.wait(PATIENCE_S)
        for unfinished in (
            f.parent for f in Path().rglob("run.json") if not f.with_name("engine.json").exists()
        ):
            subprocess.run(
                ["swapchain", "down", unfinished], env=env, stdout=log, stderr=log, timeout=PATIENCE_S
            )
        with suppress(ProcessLookupError):
            os.killpg(runner.pid, signal.SIGKILL)
    return runner.wait(), Path("page.log").read_text()


def with_its_needs(page):
    programs = re.findall(r"^(spin|node) ", page.read_text(), re.MULTILINE)
    return pytest.param(page, marks=pytest.mark.needs(*programs), id=page.name)


@pytest.mark.parametrize("page", [with_its_needs(page) for page in PAGES])
def test_its_blocks_run(page):
    status, output = run_page(page)
    assert status == 0, f"{output.rpartition('====')[2]}\n{pages.__doc__}"
    if page.name == "tutorial.md":
        assert re.search(r"Faults +1 fired", output) and Path("crash/report.html").exists()
        assert len(re.findall(r"^(swapchain|cat) ", page.read_text(), re.MULTILINE)) <= 10 + 5
        confirmed = json.loads(Path("confirmed/summary.json").read_text())
        assert re.search(r"Buy \d+ memories", output) and confirmed["wait_ms"]["p99"] <= 150
        assert confirmed["delivered"] == confirmed["submitted"] > 1000
        means = pl.read_csv("orders/means.csv").pivot(
            "protocol.order", index="route_km", values="delivered_per_sim_s.low"
        )
        assert means.columns == ["route_km", "nested", "sequential"] and (means.to_numpy() > 0).sum() == 15
        assert "Shortest fibre route (km)" in Path("orders/plot.svg").read_text()


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_commands_in_its_prose_exist_with_their_options(page):
    for mention in re.findall(r"(?<!`)`swapchain ([a-z][^`]*)`", page.read_text()):
        command, words = pages.find_command(re.sub(r"[][]|\b[A-Z]+\b|\.\.\.", "", mention).split())
        known = {"--help", *(name for p in command.params for name in (*p.opts, *p.secondary_opts))}
        assert {word.partition("=")[0] for word in words if word.startswith("--")} <= known, mention


@pytest.mark.parametrize(
    "text",
    [
        "```sh\nfalse\ntrue\n```",
        "1. In a list:\n\n   ```console\n   $ swapchain sim nowhere\n   its output\n   ```",
        "```python\nimport swapchain\nswapchain.simulated()\n```",
        "<!-- test: parse -->\n```sh\nswapchain sim continental --sped 2\n```",
        "<!-- test: parse -->\n```sh\nswapchain sim --set hardware.fade=2 > log\n```",
        "<!-- test: parse -->\n```sh\npython benchmarks/gone.py\n```",
        "<!-- test: parse -->\n```python\nfrom swapchain import gone\n```",
        "<!-- test: skip -->\n```sh\ntrue\n```",
    ],
)
def test_a_stale_block_is_caught(text):
    Path("good.md").write_text("<!-- test: exit 2 -->\n```sh\nswapchain sim nowhere\n```\n")
    Path("stale.md").write_text(f"{text}\n")
    assert (run_page("good.md")[0], run_page("stale.md")[0]) == (0, 1)


def prose(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links(page):
    broken = []
    for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", prose(page)):
        name, _, anchor = link.partition("#")
        target = page.parent / name if name else page
        if not target.exists() or (anchor and anchor not in anchors(target)):
            broken.append(link)
    return broken


def missing_paths(page):
    """A source path starts at the repository, the package or src/, or is just the name of a source file."""
    roots = (pages.ROOT, pages.ROOT / "src/swapchain", pages.ROOT / "src")
    folders = ("src", "tests", "benchmarks", "examples", "models", "journal", "docs")
    known = {*folders, *(package.parent.name for package in roots[1].glob("*/__init__.py"))}
    names = {file.name for folder in folders for file in (pages.ROOT / folder).rglob("*")}
    names |= set(re.findall(r"<!-- test: file (\S+) -->", page.read_text()))
    words = [word for code in re.findall(r"`([^`]+)`", prose(page)) for word in code.split()]
    return [
        word
        for word in words
        if re.fullmatch(r"[\w./-]+", word)
        and (word.endswith((".py", ".c", ".h", ".pml")) or ("/" in word and word.split("/")[0] in known))
        and word not in names
        and not any((root / word).exists() for root in roots)
    ]


@pytest.mark.parametrize(
    "page", [*PAGES, pages.ROOT / "models/README.md"], ids=lambda page: str(page.relative_to(pages.ROOT))
)
def test_its_links_and_source_paths_exist(page):
    assert broken_links(page) + missing_paths(page) == []


def test_a_stale_link_or_path_is_caught():
    page = Path("page.md")
    page.write_text(
        "# A `sim` run\n[a](#a-sim-run) [b](page.md#gone) [c](gone.md) [d](https://example.org)\n"
        "`protocol/chain/` `protocol/gone/` `api.py` `gone.py` `python benchmarks/gone.py` `disks/log-0`\n"
    )
    assert broken_links(page) == ["page.md#gone", "gone.md"]
    assert missing_paths(page) == ["protocol/gone/", "gone.py", "benchmarks/gone.py"]
