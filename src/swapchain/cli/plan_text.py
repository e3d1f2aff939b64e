"""The tables and figures that all of `swapchain plan`'s pages share."""

from typing import Any, Final

from rich.table import Table
from rich.text import Text

from swapchain.figure_text import rate_text
from swapchain.planning.estimate import Estimate
from swapchain.planning.network import Network, Path

_WIDEST_NAME: Final = 32


class _NamesFirst(Table):
    """The first column gives up no room to the others, but a long name in it is folded."""

    def add_row(self, *cells: Any, **options: Any) -> None:
        super().add_row(Text(cells[0], overflow="fold", no_wrap=False), *cells[1:], **options)


def columns(first: str, *others: str) -> Table:
    """A table with names on the left and figures on the right. What does not fit goes on in the next line."""
    table = _NamesFirst(box=None, pad_edge=False)
    table.add_column(first, no_wrap=True, max_width=_WIDEST_NAME)
    for title in others:
        table.add_column(title, justify="right", overflow="fold")
    return table


def ms(time: float) -> str:
    """A time under a tenth of a millisecond is shown in full, so that it does not read as none."""
    return f"{time / 1000:,.{3 if 0 < abs(time) < 100 else 1}f}"


def expected(estimate: Estimate) -> str:
    return f"{rate_text(estimate.rate * 1e6)} pairs a second, at a mean fidelity of {estimate.fidelity:.3f}"


def route_facts(network: Network, title: str, nodes: Path) -> Table:
    """A list of facts that starts with a route and its length."""
    facts = Table.grid(padding=(0, 2))
    facts.add_column(style="bold", no_wrap=True)
    facts.add_column(overflow="fold")
    facts.add_row(title, " - ".join(network.names[node] for node in nodes))
    crossings = f"{ms(network.crossing(nodes))} ms out, {ms(network.crossing(nodes[::-1]))} ms back"
    facts.add_row("Length", f"{len(nodes) - 1} hop{'s' * (len(nodes) > 2)}, {crossings}")
    return facts
