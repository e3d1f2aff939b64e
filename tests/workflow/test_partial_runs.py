"""Whichever file of a run is lost, no figure differs from the whole run's without saying so."""

import html
import random
import re
import shutil
import warnings
from base64 import b64decode
from io import StringIO
from pathlib import Path

import msgspec
import polars as pl
import pytest
from matplotlib.figure import Figure
from rich.console import Console
from rigs.cluster.rig import HANG_TIMEOUT, Rig

import swapchain
from swapchain.audit import live
from swapchain.cli.summary import show
from swapchain.client import connect
from swapchain.report import page_writer, pair_text, select_pairs
from swapchain.report.results import PartialRun
from swapchain.scenario.settings import as_word

SEED = 46
SCENARIO = Path(__file__).parents[1] / "released" / "scenario"
KILLS = [(200, "west"), (350, "r3"), (520, "north"), (560, "west")]
ROUGH = {
    "seed": SEED,
    "channel.loss": 0.03,
    "protocol.link_repair": "false",
    "fault": as_word([{"at_ms": ms, "do": "kill", "nodes": [name], "for_ms": 30} for ms, name in KILLS]),
}
TABLES = ("requests", "pairs", "nodes", "site_pairs", "routes", "faults")
# These tell of the audit itself.
NO_FIGURES = {"missing", "partial", "unchecked", "trace_gaps", "records_audited", "audited_live_until_ms"}
NO_FIGURES |= {"audit_wall_s", "wall_s"}
SAYS_SO = r"(?i)partial|unknown|missing"


def made_by(how, rig):
    options = [word for key, value in ROUGH.items() for word in ("--set", f"{key}={value}")]
    rig.do(how.replace("rounds", "sim"), SCENARIO, *options, "--out", rig.out)
    if how == "up":
        with connect(rig.out, "west", timeout_s=HANG_TIMEOUT) as site:
            for number in range(30):
                list(site.follow(site.submit("east", str(number))))
        rig.do("fault", rig.out, "kill", "r2", "--for-ms", 20)
        rig.do("down", rig.out)
    if how == "rounds":
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr("swapchain.audit.pipeline.checkpoint._PATIENCE", 4)
            for until in (350_000, 480_000):
                live.advance(swapchain.Run(rig.out).folder, until)
    return rig.out


@pytest.fixture(scope="module", params=["sim", "rounds", "run", "up"])
def whole(request, tmp_path_factory):
    rig = Rig(tmp_path_factory.mktemp(request.param))
    try:
        run = swapchain.Run(made_by(request.param, rig))
    finally:
        rig.dismantle()
    assert not run.summary.unchecked and not run.missing
    assert run.summary.pairs_void and run.summary.faults_fired
    return run.path


def words(markup):
    return " ".join(html.unescape(re.sub(r"<[^>]*>", " ", re.sub(r"(?s)<svg.*?</svg>", "", markup))).split())


class Shown:
    """All that a user can get out of a folder, in parts that a reader may see alone."""

    def __init__(self, folder, whole, void=None):
        with warnings.catch_warnings(record=True) as caught:
            warnings.simplefilter("always")
            run = swapchain.Run(folder)
            self.tables = {name: getattr(run, name) for name in TABLES}
            page, compared = run.report().read_text(), swapchain.compare([whole, run]).read_text()
        self.warned = any(each.category is PartialRun for each in caught)
        self.summary, self.parts = msgspec.to_builtins(run.summary), {}
        for name, text in (("report", page), ("comparison", compared)):
            for file, data in re.findall(r'download="([^"]*)" href="[^"]*base64,([^"]*)"', text):
                if not file.startswith("pair-"):
                    table = pl.read_csv(b64decode(data), infer_schema_length=None).drop("held", strict=False)
                    self.tables[file] = (
                        table.filter(run=2) if name == "comparison" and table.height else table
                    )
            sections = re.findall(r'(?s)<section id="(\w+)"(.*?)</section>', text)
            self.parts |= {(name, part): words(body) for part, body in sections if part != "verdict"}
        self.parts |= {
            words(title): words(cell)
            for title, cell in re.findall(r"(?s)<tr><td>(.*?)</td>(.*?)</tr>", compared)
        }
        self.parts.pop("Verdict")
        show(run.summary, Console(file=(terminal := StringIO()), width=200))
        lines = re.findall(
            r"(?m)^(Requests|Reasons|Pairs|One-sided|Rate|Key|Wait|Clients|Faults) (.*)", terminal.getvalue()
        )
        self.parts |= {("terminal", label): text for label, text in lines}
        self.void = void or select_pairs.identity(run, "void", None)
        try:
            self.parts["explain"] = " ".join(pair_text.explanation(select_pairs.timeline_of(run, self.void)))
        except swapchain.BadInput as refusal:
            assert re.search("cannot be drawn|hold no pair", str(refusal))

    def unsaid(self, whole):
        """What differs from the whole run's, and does not say so."""
        for key, value in self.summary.items():
            mark, true = self.summary["partial"].get(key), whole.summary[key]
            if key not in NO_FIGURES and value != true and not (mark and self.warned):
                yield f"summary: {key} is {value} for {true}"
            if mark == "at least" and isinstance(value, int) and value > true:
                yield f"summary: {key} is not at least {value}, but {true}"
        for name, table in self.tables.items():
            flagged = self.warned and (table.is_empty() or table["partial"].any())
            if not flagged and not table.equals(whole.tables[name]):
                yield f"table {name}"
        for name, text in self.parts.items():
            true = whole.parts.get(name, "")
            bounds = text.count("at least") > true.count("at least")
            if text != true and not bounds and not re.search(SAYS_SO, text):
                yield f"{name}: {text}"


@pytest.mark.parametrize("damage", ["deleted", "cut short", "emptied"])
def test_no_figure_differs_without_saying_so(whole, damage, monkeypatch):
    # A chart is drawn from its CSV file's table, and drawing takes most of a page's time.
    chart = page_writer.PageWriter.chart
    monkeypatch.setattr(page_writer, "inline", lambda _: "")
    monkeypatch.setattr(
        page_writer.PageWriter,
        "chart",
        lambda self, name, table, *_: chart(self, name, table, lambda _: Figure()),
    )
    draws, folder = random.Random(SEED), Path(shutil.copytree(whole, "whole"))
    true, unsaid, warned = Shown(shutil.copytree(whole, "copy"), folder), [], set()
    files = sorted(file.relative_to(whole) for file in whole.rglob("*") if file.is_file())
    for name in files:
        shutil.rmtree("copy")
        file = shutil.copytree(whole, Path("copy")) / name
        data = file.read_bytes()
        file.unlink()
        if damage != "deleted":
            file.write_bytes(data[: draws.randrange(len(data) or 1) if damage == "cut short" else 0])
        if str(name) in ("run.json", "scenario.json"):
            with pytest.raises(swapchain.BadInput, match=str(name)):
                swapchain.Run("copy")
            continue
        shown = Shown("copy", folder, true.void)
        unsaid += [f"{name}: {what}" for what in shown.unsaid(true)]
        warned |= {str(name)} if shown.warned else set()
    assert not unsaid, "\n".join(unsaid)
    assert {"engine.json", "faults/0.jsonl"} < warned and not warned & {"summary.json", "results/last.json"}
