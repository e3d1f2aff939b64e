"""A finished run's summary and tables."""

from contextlib import suppress
from functools import cached_property
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Final, TypeVar, cast
from warnings import warn

import numpy as np
import polars as pl
from msgspec import UNSET
from msgspec.structs import replace

from swapchain.audit import columns, saved
from swapchain.audit.check import last_round
from swapchain.audit.missing import Missing, few, incomplete_note, lacking, marked
from swapchain.audit.pipeline.waits import MOST_EXACT
from swapchain.audit.summary import Summary
from swapchain.errors import BadInput
from swapchain.formats.hosts_folders import open_run
from swapchain.report.evidence import Evidence
from swapchain.report.frames import DELIVERED, node_frame, pair_frame, request_frame
from swapchain.report.routes import route_frame
from swapchain.report.site_pairs import site_pair_frame, with_sites
from swapchain.report.tallies import collected, tally_requests, within

_BATCH: Final = 4_000_000  # rows

_Frame = TypeVar("_Frame", pl.DataFrame, pl.LazyFrame)


class PartialRun(UserWarning):
    """Some of a run's figures are made from files that are missing or damaged."""


class RunResults:
    """A run folder. Unless its audit has saved the results, it is audited when one is first asked for."""

    def __init__(self, path: str | Path) -> None:
        self.path = Path(path).absolute()
        self.given = str(path)  # for commands that the user is shown
        self.temporary = False  # the folder goes when this object does
        self.folder = open_run(self.path)
        self.scenario = self.folder.scenario()
        with suppress(BadInput):  # damaged seals hide no figure
            self.scenario = replace(self.scenario, seals=self.folder.seals() or UNSET)
        self._home = self.folder.path  # of the last round's tables

    def __repr__(self) -> str:
        return f"Run({str(self.path)!r})"

    @cached_property
    def _saved(self) -> saved.Saved:
        found = self._load_or_audit()
        self._warn_of(found.summary.missing)
        return found

    def _warn_of(self, missing: Missing) -> None:
        if missing:
            warn(f"{self.path}: {incomplete_note(missing)}", PartialRun, stacklevel=1)

    def _load_or_audit(self) -> saved.Saved:
        evidence, finished = saved.fingerprint(self.folder), False
        # A live cluster writes its traces through memory maps, which may change neither size nor time.
        with suppress(BadInput):  # the audit tells of a damaged engine.json
            finished = self.folder.facts() is not None
        if finished and (found := saved.load(self.folder, evidence)):
            return found
        last = last_round(self.folder, None, keep_rows=True)
        if finished:
            with suppress(OSError):  # a folder that is read-only or full is audited each time
                return saved.save(self._home, last, evidence)
        self._elsewhere = TemporaryDirectory(prefix="swapchain-")
        self._home = Path(self._elsewhere.name)
        return saved.save(self._home, last, evidence)

    @property
    def summary(self) -> Summary:
        """The keys of summary.json, as attributes."""
        return self._saved.summary

    @property
    def held(self) -> bool:
        """Whether every promise was checked, and held."""
        return self.summary.held

    @property
    def missing(self) -> Missing:
        """For each input of the figures and tables that is not whole, what it lacks."""
        return self.summary.missing | self._missing_results

    def lacks(self, *figures: str) -> str:
        """What is missing of the inputs of these tables or keys of the summary. It is empty if they are whole."""
        return lacking(self.missing, *figures)

    def marked(self, figure: str, text: str) -> str:
        return marked(self.missing, figure, text)

    def flagged(self, name: str, table: _Frame) -> _Frame:
        """With the column `partial`, which goes wherever the rows go."""
        return table.with_columns(partial=pl.lit(bool(self.lacks(name))))

    @property
    def window_ms(self) -> tuple[float, float]:
        """The measurement window. It is empty if the run ended during its warm-up."""
        return self.summary.window_ms or (0.0, 0.0)

    @property
    def large(self) -> bool:
        """Whether percentiles are taken of rounded values, so that they need little memory."""
        return max(self.summary.submitted, self.summary.pairs_delivered) > MOST_EXACT

    def rows(self, table: columns.Table) -> pl.LazyFrame:
        """With the auditor's own columns, in microseconds."""
        return columns.scan(self._files[table], table)

    def request_batches(self) -> list[pl.LazyFrame]:
        """The `rows` of requests, in a few million at a time. One that is still open has waited until the end."""
        files = self._files["requests"]
        step = max(len(files) * _BATCH // max(self.summary.submitted, 1), 1)
        so_far = (self._saved.end - pl.col("submitted")).clip(0)
        wait = pl.col("wait").fill_null(pl.when(pl.col("ended").is_null()).then(so_far))
        batches = (files[first : first + step] for first in range(0, len(files), step))
        return [columns.scan(batch, "requests").with_columns(wait) for batch in batches]

    @cached_property
    def _files(self) -> dict[columns.Table, list[Path]]:
        rounds, home = self._saved.earlier_rounds, self._home / "results"
        return {
            table: [
                *filter(columns.is_sound, columns.round_files(self.folder, table, rounds)),
                *last,
            ]
            for table, last in self._saved.files(home).items()
        }

    @cached_property
    def _missing_results(self) -> Missing:
        """The rounds' files are the only copy of their rows. The summary was counted without them."""
        summary, rounds, missing = self.summary, self._saved.earlier_rounds, Missing()
        if not rounds:
            return missing
        parts = {
            table: {file.name.partition("-")[2] for file in files} for table, files in self._files.items()
        }
        absent = {
            table: [f"{table}-{name}" for name in sorted(set().union(*parts.values()) - names)]
            for table, names in parts.items()
        }
        requests, pairs = (
            total - collected(rows.select(pl.len())).item()
            for total, rows in (
                (summary.submitted, self.rows("requests")),
                (summary.pairs_delivered, self.rows("pairs").filter(DELIVERED)),
            )
        )
        if requests or pairs or absent["pairs"]:
            rows = f"{requests:,} requests" if requests else "Some pairs"
            missing["rows"] = f"{rows} are missing from its tables, since results/ lacks a file."
        if absent["crossings"] and self.evidence.faults:  # release 0.1.0 kept none
            missing["crossings"] = (
                f"Some pairs' routes are missing, since results/ lacks {few(absent['crossings'])}."
            )
        self._warn_of(missing)
        return missing

    def scan_requests(self) -> pl.LazyFrame:
        """`requests`, in no order, for a run that is too large to hold in memory."""
        return self.flagged("requests", request_frame(self.scenario, self.rows("requests")))

    def scan_pairs(self) -> pl.LazyFrame:
        """The same for `pairs`."""
        return self.flagged("pairs", pair_frame(self.scenario, self.rows("pairs")))

    @cached_property
    def requests(self) -> pl.DataFrame:
        """A row for each request that was submitted."""
        return self.scan_requests().sort("request").collect()

    @cached_property
    def pairs(self) -> pl.DataFrame:
        """A row for each pair that opened at some end, or that a ledger names."""
        return self.scan_pairs().sort("pair").collect()

    @cached_property
    def nodes(self) -> pl.DataFrame:
        """A row for each node, with its memory use. That is null if its trace has a gap."""
        busy = np.array(self._saved.busy, float)
        busy[[node.name in self.summary.trace_gaps for node in self.scenario.nodes]] = np.nan
        return self.flagged("nodes", node_frame(self.scenario, busy, self.end_ms))

    @cached_property
    def tally(self) -> pl.DataFrame:
        """All requests, counted by their sites, their outcomes and waits, and whether they were `inside` the window."""
        keys = map(pl.col, ("src", "dst", "measure", "reason", "hops"))
        inside = within("submitted", self.window_ms).fill_null(False).alias("inside")
        served = (pl.col("pairs") > 0).alias("has_pairs")
        return with_sites(tally_requests(self.request_batches(), self.large, *keys, inside, served))

    @cached_property
    def window_tally(self) -> pl.DataFrame:
        """The requests whose waits the summary counts, by kind and hops, in order of wait."""
        routed = pl.col("hops") > 0
        shortest = self.tally.filter(routed).group_by("a", "b").agg(shortest=pl.min("hops"))
        return (
            self.tally.lazy()
            .filter("inside", pl.col("wait_ms").is_not_null())
            .join(shortest.lazy(), on=["a", "b"], how="left")
            .group_by(
                "measure", "outcome", "wait_ms", hops=pl.when("has_pairs").then("hops").otherwise("shortest")
            )
            .agg(pl.sum("count", "total"))
            .sort("wait_ms")
            .collect()
        )

    @cached_property
    def site_pairs(self) -> pl.DataFrame:
        """A row for each two sites with a request between them. The worst served come first."""
        return self.flagged("site_pairs", site_pair_frame(self.tally, self.scenario))

    @cached_property
    def routes(self) -> pl.DataFrame:
        """A row for each route that was booked for chains, and for each way in which one ran as a circuit."""
        return self.flagged("routes", route_frame(self.scenario, self._saved.routes))

    @cached_property
    def fidelity(self) -> float | None:
        """The mean true fidelity of the pairs that were delivered in the measurement window.

        It is None if some of theirs are not on record.
        """
        if self.lacks("fidelity"):
            return None
        inside = self.rows("pairs").filter(within("delivered", self.window_ms))
        return cast(float | None, collected(inside.select(pl.col("fidelity").fill_nan(None).mean())).item())

    @property
    def end_ms(self) -> float:
        """When the run stopped or, if it was cut off, the last time that a trace tells of."""
        return max(self._saved.end, 1) / 1000

    @cached_property
    def evidence(self) -> Evidence:
        return Evidence(self.folder, self.summary)
