"""A finished run's summary and tables."""

from contextlib import suppress
from functools import cached_property
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Final, cast
from warnings import warn

import numpy as np
import polars as pl

from swapchain.audit import columns, saved
from swapchain.audit.check import last_round
from swapchain.audit.pipeline.waits import MOST_EXACT
from swapchain.audit.summary import Summary
from swapchain.formats.hosts_folders import open_run
from swapchain.report.evidence import Evidence
from swapchain.report.frames import node_frame, pair_frame, request_frame
from swapchain.report.routes import route_frame
from swapchain.report.site_pairs import site_pair_frame, with_sites
from swapchain.report.tallies import collected, tally_requests, within

_BATCH: Final = 4_000_000  # rows


class RunResults:
    """A run folder. Unless its audit has saved the results, it is audited when one is first asked for."""

    def __init__(self, path: str | Path) -> None:
        self.path = Path(path).absolute()
        self.given = str(path)  # for commands that the user is shown
        self.temporary = False  # the folder goes when this object does
        self.folder = open_run(self.path)
        self.scenario = self.folder.scenario()
        self._home = self.folder.path  # of the last round's tables

    def __repr__(self) -> str:
        return f"Run({str(self.path)!r})"

    @cached_property
    def _saved(self) -> saved.Saved:
        evidence = saved.fingerprint(self.folder)
        # A live cluster writes its traces through memory maps, which may change neither size nor time.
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
        files = {
            table: [*columns.round_files(self.folder, table, rounds), columns.part_file(home, table, "last")]
            for table in columns.KINDS
        }
        held = collected(columns.scan(files["requests"], "requests").select(pl.len())).item()
        if missing := self.summary.submitted - held:
            warn(
                f"{self.path}: {missing:,} requests are missing from its tables, since results/ lacks a file",
                stacklevel=1,
            )
        return files

    @cached_property
    def crossings_from_ms(self) -> float:
        """The rounds of release 0.1.0 kept no crossings."""
        whole = len(self._files["crossings"]) >= len(self._files["pairs"])
        return 0.0 if whole else self.summary.audited_live_until_ms or 0.0

    def scan_requests(self) -> pl.LazyFrame:
        """`requests`, in no order, for a run that is too large to hold in memory."""
        return request_frame(self.scenario, self.rows("requests"))

    def scan_pairs(self) -> pl.LazyFrame:
        """The same for `pairs`."""
        return pair_frame(self.scenario, self.rows("pairs"))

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
        return node_frame(self.scenario, busy, self.end_ms)

    @cached_property
    def tally(self) -> pl.DataFrame:
        """All requests, counted by their sites, their outcomes and waits, and whether they were `inside` the window."""
        keys = map(pl.col, ("src", "dst", "measure", "reason", "hops"))
        inside = within("submitted", self.window_ms).fill_null(False).alias("inside")
        return with_sites(tally_requests(self.request_batches(), self.large, *keys, inside))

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
                "measure", "outcome", "wait_ms", hops=pl.when(routed).then("hops").otherwise("shortest")
            )
            .agg(pl.sum("count", "total"))
            .sort("wait_ms")
            .collect()
        )

    @cached_property
    def site_pairs(self) -> pl.DataFrame:
        """A row for each two sites with a request between them. The worst served come first."""
        return site_pair_frame(self.tally, self.scenario)

    @cached_property
    def routes(self) -> pl.DataFrame:
        """A row for each route that was booked for chains, and for each way in which one ran as a circuit."""
        return route_frame(self.scenario, self._saved.routes)

    @cached_property
    def fidelity(self) -> float | None:
        """The mean true fidelity of the pairs that were delivered in the measurement window."""
        inside = self.rows("pairs").filter(within("delivered", self.window_ms))
        return cast(float | None, collected(inside.select(pl.col("fidelity").fill_nan(None).mean())).item())

    @property
    def end_ms(self) -> float:
        """When the run stopped or, if it was cut off, the last time that a trace tells of."""
        return max(self._saved.end, 1) / 1000

    @cached_property
    def evidence(self) -> Evidence:
        return Evidence(self.folder, self.summary.trace_gaps)
