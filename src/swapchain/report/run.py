"""A finished run, as Python sees it."""

from functools import cached_property
from pathlib import Path

import polars as pl

from swapchain.report.fault_costs import fault_cost_frame
from swapchain.report.fault_intervals import fault_intervals
from swapchain.report.notebook import Written
from swapchain.report.results import RunResults
from swapchain.report.select_pairs import identity, timeline_of


class Run(RunResults):
    """A run folder: its results, and the pages that show them."""

    @cached_property
    def faults(self) -> pl.DataFrame:
        """A row for each fault that fired, with what it cost."""
        return self.flagged("faults", fault_cost_frame(self, fault_intervals(self.evidence.faults)))

    def report(self, out: str | Path | None = None, figures: str | None = None) -> Path:
        """Writes the report, by default to report.html in the run folder, and returns its path.

        A notebook shows that path as the page.

        With `figures`, which is svg, pdf or png, each chart and its CSV file also go into figures/ beside it.
        """
        from swapchain.report.pages import write_report  # with Matplotlib

        return self._written(write_report(self, Path(out or self.path / "report.html"), figures), out)

    def explain(self, pair: int | str, out: str | Path | None = None) -> Path:
        """Draws one pair, as an .html page or an .svg, .pdf or .png figure, and returns the file's path.

        `pair` is an identity, or void, confirmed, leased or measured for one of the longest such pairs.
        """
        from swapchain.report.pages import write_pair

        pair = identity(self, pair, None) if isinstance(pair, str) else pair
        return self._written(
            write_pair(timeline_of(self, pair), Path(out or self.path / f"pair-{pair}.html")), out
        )

    def _written(self, file: Path, out: str | Path | None) -> Path:
        return Written.at(file, self if self.temporary and not out else None)
