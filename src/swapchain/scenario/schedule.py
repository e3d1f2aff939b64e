"""Gives each link its rows of `network.schedule`."""

from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import Hardware, Link, LinkChange, micros
from swapchain.scenario.optics import optics_of
from swapchain.scenario.rules import NodeName, Unfit
from swapchain.scenario.tables import Table


def with_changes(links: Sequence[Link], table: Table, name: NodeName, hardware: Hardware) -> tuple[Link, ...]:
    by_ends, columns = {(link.a, link.b): link for link in links}, table.layout.optional
    changes: dict[tuple[int, int], list[LinkChange]] = defaultdict(list)
    lines: dict[tuple[int, int, int], int] = {}
    written = map(LinkChange, table.values("at_ms"), *map(table.values, columns))
    rows = zip(table.values("a", name), table.values("b", name), written, strict=True)
    for row, (a, b, change) in enumerate(rows):
        ends, between = (min(a, b), max(a, b)), f"between {name.names[a]!r} and {name.names[b]!r}"
        if a > b:
            change = replace(change, delay_ab_ms=change.delay_ba_ms, delay_ba_ms=change.delay_ab_ms)
        try:
            if ends not in by_ends:
                raise Unfit(f"there is no link {between}; add it to the table of links")
            if change == LinkChange(change.at_ms):
                raise Unfit(f"changes nothing; give at least one of {', '.join(columns)}")
            if (line := lines.setdefault((*ends, micros(change.at_ms)), table.lines[row])) != table.lines[
                row
            ]:
                raise Unfit(f"the link {between} changes at {change.at_ms:.12g} ms on line {line} already")
            changes[ends].append(_checked(change, by_ends[ends], hardware, f"the link {between}"))
        except Unfit as cause:
            raise BadInput(f"{table.place(row)}: {cause}") from None
    for ends, own in changes.items():
        by_ends[ends] = replace(by_ends[ends], changes=tuple(sorted(own, key=lambda change: change.at_ms)))
    return tuple(by_ends.values())


def _checked(change: LinkChange, link: Link, hardware: Hardware, label: str) -> LinkChange:
    """With the chance of a whole try."""
    if link.modelled:
        raise Unfit(f"{label} has a link_model, which cannot change over time; set its link_model to none")
    fidelity, success, optics = change.link_fidelity, change.link_success, link.optics
    if fidelity is not None and fidelity < 0.5 and (link.noise or hardware.link_noise) == "dephasing":
        raise Unfit(f"link_fidelity: is {fidelity:g}, but {label} only dephases, which leaves at least 0.5")
    if success and optics:
        success = optics_of(success, optics.attenuation_db_per_km, optics.modes, link.km or 0).success
    return replace(change, success=success)
