"""A finished run, as Python sees it."""

from pathlib import Path

from swapchain.report.results import RunResults
from swapchain.report.select_pairs import timeline_of


class Run(RunResults):
    """A run folder: its results, and the pages that show them."""

    def report(self, out: str | Path | None = None) -> Path:
        """Writes the report, by default to report.html in the run folder, and returns its path."""
        from swapchain.report.pages import write_report  # with Matplotlib

        return write_report(self, Path(out or self.path / "report.html"))

    def explain(self, pair: int, out: str | Path | None = None) -> Path:
        """Draws one pair, as an .html page or an .svg, .pdf or .png figure, and returns the file's path."""
        from swapchain.report.pages import write_pair

        return write_pair(timeline_of(self, pair), Path(out or self.path / f"pair-{pair}.html"))
