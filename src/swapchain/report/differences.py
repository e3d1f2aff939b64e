"""The settings in which some runs differ."""

from collections.abc import Callable, Sequence
from typing import Any, Final, NamedTuple

import msgspec

from swapchain.formats.live_faults import LiveFaults
from swapchain.formats.scenario_model import Fault, Link, Node, Scenario
from swapchain.report.fault_intervals import fault_intervals
from swapchain.report.results import RunResults
from swapchain.scenario.optics import COLUMNS, cells_of
from swapchain.scenario.schema import NODE_KEYS

SECTIONS: Final = ("hardware", "channel", "protocol", "load")
_MOST_LISTED: Final = 4  # of a column's values


class Setting(NamedTuple):
    value: Any  # to compare
    text: str  # to show


def differences(runs: Sequence[RunResults]) -> dict[str, list[str]]:
    """For each setting that differs, its value in each run.

    A table, such as `links`, is compared by its columns if it has as many rows in every run.
    """
    found = _differing([_keys(run) for run in runs])
    tables = [_tables(run.scenario) for run in runs]
    for name in tables[0]:
        each = [table[name] for table in tables]
        if len({len(rows) for rows in each}) > 1:
            found[name] = [f"{len(rows):,} row{'s' * (len(rows) != 1)}" for rows in each]
        elif any(rows != each[0] for rows in each):
            found |= _differing([_columns(name, rows) for rows in each])
    return found


def settings_used(scenario: Scenario) -> dict[str, dict[str, str]]:
    """By section and key. For a default that rows override, these are the rows' values."""
    return {
        section: {key: setting.text for key, setting in _section(scenario, section).items()}
        for section in SECTIONS
    }


def _section(scenario: Scenario, section: str) -> dict[str, Setting]:
    settings = {}
    for key, value in msgspec.structs.asdict(getattr(scenario, section)).items():
        cells = set(_cells(scenario, section, key)) or {value}
        used = sorted(cells - {None})
        unset = ["not set" if section == "hardware" else "auto"] * (None in cells)
        settings[key] = Setting((used, unset), ", ".join([column_text(used)] * bool(used) + unset))
    return settings


def _cells(scenario: Scenario, section: str, key: str) -> list[Any]:
    """The values of the rows for which this key is only the default."""
    if section == "load":
        demand = [row for row in scenario.demand if row.clients or row.rate_per_s]
        return [getattr(row.ask, key) for rows in (demand, scenario.arrivals) for row in rows]
    if key in ("relay_memories", "endpoint_memories"):
        return [node.memories for node in scenario.nodes if node.endpoint == (key == "endpoint_memories")]
    if key in NODE_KEYS:
        swappers = key.startswith("swap_")
        pairs = zip(scenario.nodes, scenario.node_hardware(), strict=True)
        return [
            getattr(own, key)
            for node, own in pairs
            if (node.carries or not swappers) and (node.endpoint or key != "disk_ms")
        ]
    if key == "attempt_ms":
        return [
            scenario.hardware.attempt_ms if k.attempt_ms is None else k.attempt_ms for k in scenario.links
        ]
    if key in COLUMNS:
        return [cells_of(link, scenario.hardware)[key] for link in scenario.links]
    if key == "link_fidelity":
        return [link.fidelity for link in scenario.links]
    if key == "link_noise":
        return [link.noise or scenario.hardware.link_noise for link in scenario.links]
    return []


def value_text(value: Any) -> str:
    """As a scenario would spell it."""
    if value is None:
        return "auto"
    if isinstance(value, bool):
        return str(value).lower()
    return f"{value:.10g}" if isinstance(value, float) else str(value)


def _differing(settings: Sequence[dict[str, Setting]]) -> dict[str, list[str]]:
    found = {}
    for key in settings[0]:
        values, texts = zip(*(each[key] for each in settings), strict=True)
        variants = [values.index(value) for value in values]
        if any(variants):
            alike = len(set(texts)) < len(set(variants))  # a summary may hide the difference
            found[key] = [
                f"{text} (variant {sorted(set(variants)).index(variant) + 1})" if alike else text
                for text, variant in zip(texts, variants, strict=True)
            ]
    return found


def _keys(run: RunResults) -> dict[str, Setting]:
    scenario, header = run.scenario, run.folder.header()
    values = {"engine": header.engine, "version": header.version}
    values |= {key: getattr(scenario, key) for key in ("name", "seed", "duration_ms", "warmup_ms")}
    settings = {key: Setting(value, value_text(value)) for key, value in values.items()}
    for section in SECTIONS:
        settings |= {f"{section}.{key}": setting for key, setting in _section(scenario, section).items()}
    faults = [_fault_text(fault, scenario) for fault in scenario.faults]
    listed = Setting(faults, "; ".join(faults) or "none")
    unplanned = unplanned_faults(run)
    return settings | {
        "faults": listed,
        "live and real faults": Setting(unplanned, "; ".join(unplanned) or "none"),
    }


def unplanned_faults(run: RunResults) -> list[str]:
    """The faults and heals that were given to the live cluster, and the crashes and stops that nobody injected."""
    live, names = LiveFaults.read(run.folder), [node.name for node in run.scenario.nodes]
    return [
        *(_fault_text(fault, run.scenario) for _, fault in sorted(live.faults.items())),
        *(f"heal at {value_text(time / 1000)} ms" for time in live.heals()),
        *(each.describe(names) for each in fault_intervals(run.folder.faults()) if each.event.fault < 0),
    ]


def _fault_text(fault: Fault, scenario: Scenario) -> str:
    names, plain = (
        [node.name for node in scenario.nodes],
        Fault(fault.at_ms, fault.do, fault.nodes, fault.links),
    )
    targets = [names[node] for node in fault.nodes] + [f"{names[a]} to {names[b]}" for a, b in fault.links]
    keys = [
        f", {key} = {value_text(value)}"
        for key, value in msgspec.structs.asdict(fault).items()
        if value != getattr(plain, key)
    ]
    return f"{fault.do} of {', '.join(targets)} at {value_text(fault.at_ms)} ms{''.join(keys)}"


class _Default(NamedTuple):
    """Stands for a cell that has its default, so that overriding the default shows as one difference."""


def _tables(scenario: Scenario) -> dict[str, list[dict[str, Any]]]:
    names, hardware = [node.name for node in scenario.nodes], scenario.hardware
    load = msgspec.structs.asdict(scenario.load)

    def rows(structs: Sequence[Any], defaults: Callable[[Any], dict[str, Any]]) -> list[dict[str, Any]]:
        table = []
        for struct in structs:
            row = msgspec.structs.asdict(struct)
            if "ask" in row:
                row = msgspec.structs.asdict(row.pop("ask")) | row
            if isinstance(struct, Node):
                row |= dict.fromkeys(NODE_KEYS, _Default()) | dict(row.pop("hardware"))
            if isinstance(struct, Link):
                del row["optics"]
                row |= cells_of(struct, hardware)
                row["success"] = row.pop("link_success")
            row |= {key: names[row[key]] for key in ("a", "b", "src", "dst") if key in row}
            table.append(
                row | {key: _Default() for key, value in defaults(struct).items() if row[key] == value}
            )
        return table

    memories = (hardware.relay_memories, hardware.endpoint_memories)
    link: dict[str, Any] = {"success": hardware.link_success, "fidelity": hardware.link_fidelity}
    link |= {
        "attenuation_db_per_km": hardware.attenuation_db_per_km,
        "modes": hardware.modes,
        "attempt_ms": None,
        "noise": None,
    }
    return {
        "nodes": rows(scenario.nodes, lambda node: {"memories": memories[node.endpoint]}),
        "links": rows(scenario.links, lambda _: link),
        "demand": rows(scenario.demand, lambda _: load),
        "requests": rows(scenario.arrivals, lambda _: load),
    }


def _columns(table: str, rows: list[dict[str, Any]]) -> dict[str, Setting]:
    columns = {key: [row[key] for row in rows] for key in rows[0]}
    return {f"{table}: {key}": Setting(cells, column_text(cells)) for key, cells in columns.items()}


def column_text(cells: list[Any]) -> str:
    own = sorted({cell for cell in cells if cell is not None and cell != _Default()})
    if len(own) <= _MOST_LISTED:
        texts = list(map(value_text, own))
    elif isinstance(own[0], str):
        texts = [f"{len(own):,} names"]
    else:
        texts = [f"{value_text(own[0])} to {value_text(own[-1])}"]
    return ", ".join(texts + ["the default"] * (_Default() in cells)) or "none"
