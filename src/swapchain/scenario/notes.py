"""Tells the user where a valid scenario will not be taken quite as it is written."""

import logging
from collections.abc import Sequence
from functools import cache
from operator import attrgetter
from typing import Final

from msgspec import Struct

from swapchain.formats.link_timeline import LinkTimeline
from swapchain.formats.scenario_model import Hardware, Scenario, micros
from swapchain.scenario.schema import MODELLED_KEYS

TOLERANCE: Final = 0.01  # a time may change by this share without a note
_EXACT: Final = ("coherence_ms", "t1_ms", "t2_ms")  # never rounded


@cache
def note(text: str) -> None:
    """A warning of the logger `swapchain`, given once: a sweep reads the same scenario for each of its points."""
    logging.getLogger("swapchain").warning("swapchain: note: %s", text)


def note_surprises(scenario: Scenario) -> None:
    _note_rounding(scenario)
    if late := sum(arrival.at_ms >= scenario.duration_ms for arrival in scenario.arrivals):
        note(
            f"duration_ms: is {scenario.duration_ms:g}, so the trace's last {late:,} requests run but are not "
            "measured; leave it out to measure them"
        )
    hardware = scenario.hardware
    if (hardware.t1_ms or hardware.t2_ms) and hardware.coherence_ms != Hardware().coherence_ms:
        note("hardware.coherence_ms: has no effect, because t1_ms and t2_ms take its place")
    if scenario.links and all(link.modelled for link in scenario.links):
        for key in (key for key in MODELLED_KEYS if getattr(hardware, key) != getattr(Hardware(), key)):
            note(f"hardware.{key}: has no effect, because link_model takes its place")
    protocol = scenario.protocol
    for key, given in (("policy", protocol.policy), ("cutoff_ms", protocol.cutoff_ms is not None)):
        if given and protocol.scheduler == "calendar":
            note(f'protocol.{key}: has no effect, because scheduler = "calendar" makes no circuits')
    stocked = any(link.pairs_in_stock(hardware) for link in scenario.links)
    for key, given in (("stock", stocked), ("protocol.switch", protocol.switch)):
        if given and not protocol.may_pool():
            note(
                f"{key}: has no effect, because it needs circuits with no policy, in auto, nested or parallel order"
            )
        if given and not all(LinkTimeline(k).changes_only_chance for k in scenario.links if k.changes):
            note(f"{key}: has no effect on routes over a link whose fidelity or delay the schedule changes")


def _note_rounding(scenario: Scenario) -> None:
    """Name each key and column with a time that whole microseconds change noticeably."""
    groups: list[tuple[str, Sequence[Struct]]] = [
        ("", [scenario]),
        ("hardware.", [scenario.hardware]),
        ("channel.", [scenario.channel]),
        ("protocol.", [scenario.protocol]),
        ("links: ", scenario.links),
        ("schedule: ", [change for link in scenario.links for change in link.changes]),
        ("demand: ", scenario.demand),
        ("demand: ", [row.ask for row in scenario.demand]),
        ("trace: ", scenario.arrivals),
        ("trace: ", [row.ask for row in scenario.arrivals]),
        ("fault: ", scenario.faults),
    ]
    for place, rows in groups:
        for key in rows[0].__struct_fields__ if rows else ():
            if key.endswith("_ms") and key not in _EXACT:
                _note_times(place + key, set(map(attrgetter(key), rows)))
    own = [cell for node in scenario.nodes for cell in node.hardware]
    for key in sorted({key for key, _ in own if key.endswith("_ms") and key not in _EXACT}):
        _note_times(f"nodes: {key}", {value for column, value in own if column == key})


def _note_times(place: str, times: set[float | None]) -> None:
    changed = [time for time in times if time and abs(micros(time) / 1000 - time) > TOLERANCE * time]
    if changed:
        least, others = min(changed), len(changed) - 1
        more = f", and {others:,} other value{'s are' if others > 1 else ' is'} rounded too" if others else ""
        note(
            f"{place}: {least:g} is rounded to {micros(least) / 1000:g}{more}, "
            "because simulated time counts whole microseconds"
        )
