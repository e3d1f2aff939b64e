"""The live page. It has the report's map, and its script asks for the `state` every second."""

import re
from collections import Counter
from time import monotonic
from typing import Any, Final

import numpy as np
import polars as pl
from matplotlib import colormaps
from matplotlib.colors import to_hex

from swapchain.formats.scenario_model import Scenario
from swapchain.monitor.overview import describe
from swapchain.monitor.readings import WAIT_BOUNDS_S, Reading
from swapchain.report import netmap
from swapchain.report.layout import positions
from swapchain.report.page_writer import drawing, embedded, rendered
from swapchain.report.panels import COLUMN, WIDE

_SHADES: Final = 21


def live_page(scenario: Scenario, server: str) -> str:
    """The page loads itself again if a state comes from another `server`."""
    points, _ = positions(scenario)
    nodes = pl.DataFrame([(node.name, node.role) for node in scenario.nodes], ["name", "role"], orient="row")
    nodes = nodes.with_columns(x=points[:, 0], y=points[:, 1], memory_use=0.0, faulted=False)
    with drawing((), None):
        maps = {
            name: embedded(netmap.network_map(nodes, scenario.links, width, blank=True), name, _numbered)
            for name, width in (("column", COLUMN), ("wide", WIDE))
        }
    shades = [to_hex(shade) for shade in colormaps[netmap.COLOURS](np.linspace(0, 1, _SHADES))]
    fixed = {"names": nodes["name"].to_list(), "shades": shades, "bounds_s": WAIT_BOUNDS_S, "server": server}
    return rendered("live.html", name=scenario.name, maps=maps, fixed=fixed)


def _numbered(svg: str) -> str:
    return re.sub(netmap.DOT, r'<a data-node="\1"><title></title>', svg)


def _refusals(reading: Reading) -> str:
    counts = sum((Counter(site.refusals) for site in reading.sites.values()), Counter[str]())
    reasons = ", ".join(f"{count:,} as {reason}" for reason, count in counts.most_common())
    return f"Refused   {reasons or 'none'}, since each site came to its machine or that was started"


def state(reading: Reading) -> dict[str, Any]:
    if not (view := reading.view):
        return {"lines": ["No machine answers."]}
    if not view.nodes:
        return {"lines": list(describe(view))}
    return {
        "lines": [*describe(view), _refusals(reading)],
        "age_s": monotonic() - reading.asked_at,
        "partial": len(view.nodes) < view.nodes_in_all,
        "time_s": view.time_ms / 1000,
        "nodes": [
            (name, node.state, node.memories_in_use / node.memories) for name, node in view.nodes.items()
        ],
        "cut": reading.cut,
        "longest_open_s": max((site.open_for_s for site in reading.sites.values()), default=0),
        "sites": [
            (name, site.outcomes["delivered"], site.waited_s, *site.waits)
            for name, site in reading.sites.items()
        ],
    }
