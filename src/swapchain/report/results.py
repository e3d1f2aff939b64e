"""A finished run's summary and tables."""

from functools import cached_property
from pathlib import Path
from typing import cast

import polars as pl

from swapchain.audit.check import Tables
from swapchain.audit.summary import Summary
from swapchain.report.cache import tables_of
from swapchain.report.frames import node_frame, pair_frame, request_frame
from swapchain.report.merged_folder import open_run
from swapchain.report.site_pairs import site_pair_frame


class RunResults:
    """A run folder. It is audited, from its files alone, when a result is first asked for."""

    def __init__(self, path: str | Path) -> None:
        self.path = Path(path).absolute()
        self.temporary = False  # the folder goes when this object does
        self.folder = open_run(self.path)
        self.scenario = self.folder.scenario()

    def __repr__(self) -> str:
        return f"Run({str(self.path)!r})"

    @cached_property
    def _tables(self) -> Tables:
        return tables_of(self.folder)

    @property
    def summary(self) -> Summary:
        """The keys of summary.json, as attributes."""
        return self._tables.summary

    @property
    def held(self) -> bool:
        """Whether every promise was checked, and held."""
        return self.summary.held

    @property
    def window_ms(self) -> tuple[float, float]:
        """The measurement window. It is empty if the run ended during its warm-up."""
        return self.summary.window_ms or (0.0, 0.0)

    @cached_property
    def requests(self) -> pl.DataFrame:
        """A row for each request that was submitted."""
        return request_frame(self.scenario, self._tables.requests)

    @cached_property
    def pairs(self) -> pl.DataFrame:
        """A row for each pair that opened at some end, or that a ledger names."""
        return pair_frame(self.scenario, self._tables.pairs)

    @cached_property
    def nodes(self) -> pl.DataFrame:
        """A row for each node, with its memory use."""
        return node_frame(self.scenario, self._tables.busy, self.end_ms)

    @cached_property
    def site_pairs(self) -> pl.DataFrame:
        """A row for each two sites with a request between them. The worst served come first."""
        return site_pair_frame(self.requests)

    @property
    def fidelity(self) -> float | None:
        """The mean true fidelity of the pairs that were delivered in the measurement window."""
        inside = pl.col("delivered_ms").is_between(*self.window_ms, closed="left")
        return cast(float | None, self.pairs.select(pl.col("fidelity").filter(inside).mean()).item())

    @cached_property
    def end_ms(self) -> float:
        """When the run stopped or, if it was cut off, the last time that a request tells of."""
        if facts := self.folder.facts():
            return facts.end / 1000
        requests = self._tables.requests
        return max(int(requests[time].max(initial=1)) for time in ("submitted", "ended")) / 1000
