"""The settings in which some runs differ. Only a value that some node, link or request had can make a difference."""

from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import chain
from typing import Any, Final, NamedTuple

import msgspec

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import NO_MODEL, Demand, Fault, Hardware, Link, Node, Scenario
from swapchain.formats.seal import identities
from swapchain.plugins.names import named_functions
from swapchain.report.fault_intervals import fault_intervals
from swapchain.report.repeating import outside_requests
from swapchain.report.results import RunResults
from swapchain.report.tallies import collected
from swapchain.scenario.optics import COLUMNS, cells_of
from swapchain.scenario.schema import MODELLED_KEYS, NODE_KEYS

SECTIONS: Final = ("hardware", "channel", "protocol", "load")
_UNSEALED: Final = "not recorded"
_MOST_LISTED: Final = 4  # of a column's values
_MOST_NAMED: Final = 20  # of the rows that differ in one column
_NAMING: Final = ("name", "a", "b", "src", "dst")  # the columns that say which row it is
_OF_OUTSIDE_CLIENTS: Final = (
    "min_fidelity",
    "priority",
)  # the keys of `load` that their requests fall back on
_OF_LINKS: Final = (*COLUMNS, "attempt_ms", "link_noise", "link_model", "stock")


class Setting(NamedTuple):
    value: Any  # to compare
    text: str  # to show


def differences(runs: Sequence[RunResults]) -> dict[str, list[str]]:
    """For each setting that differs, its value in each run."""
    found = _differing([_keys(run) for run in runs])
    found |= _differing_seals(runs)
    tables = [_tables(run.scenario) for run in runs]
    for name in tables[0]:
        each = [table[name] for table in tables]
        if len({len(rows) for rows in each}) > 1:
            found[name] = [f"{len(rows):,} row{'s' * (len(rows) != 1)}" for rows in each]
        found |= _differing_rows(name, [_by_name(name, rows) for rows in each])
    return found


def settings_used(run: RunResults) -> dict[str, dict[str, str]]:
    """By section and key. For a default that rows override, these are the rows' values."""
    return {
        section: {key: setting.text for key, setting in _section(run, section).items()}
        for section in SECTIONS
    }


def _section(run: RunResults, section: str) -> dict[str, Setting]:
    settings = {}
    outside = section == "load" and collected(outside_requests(run).head(1)).height
    for key, value in msgspec.structs.asdict(getattr(run.scenario, section)).items():
        of_rows = _cells(run.scenario, section, key)
        cells = {
            *(of_rows or ()),
            *[value] * bool(of_rows is None or (outside and key in _OF_OUTSIDE_CLIENTS)),
        }
        used = sorted(cells - {None})
        unset = ["not set" if section == "hardware" else "auto"] * (None in cells)
        settings[key] = Setting(
            (used, unset), ", ".join([column_text(used)] * bool(used) + unset) or "unused"
        )
    return settings


def _uses(node: Node, own: Hardware, key: str) -> bool:
    """Whether this one of NODE_KEYS has any effect at the node."""
    if key == "coherence_ms":
        return own.t1_ms is None and own.t2_ms is None
    # A site's gates and purification have `swap_error` too.
    return (node.carries or key not in ("swap_success", "swap_ms")) and (node.endpoint or key != "disk_ms")


def _cells(scenario: Scenario, section: str, key: str) -> list[Any] | None:
    """If this key is only a default, the values of the rows that use it or their own."""
    if section == "load":
        return [getattr(row.ask, key) for rows in (_asking(scenario), scenario.arrivals) for row in rows]
    if key in ("relay_memories", "endpoint_memories"):
        return [node.memories for node in scenario.nodes if node.endpoint == (key == "endpoint_memories")]
    if key in NODE_KEYS:
        pairs = zip(scenario.nodes, scenario.node_hardware(), strict=True)
        return [getattr(own, key) for node, own in pairs if _uses(node, own, key)]
    if key in _OF_LINKS:
        cells = [_link_values(link, scenario.hardware)[key] for link in scenario.links]
        return [cell for cell in cells if cell is not None]
    return None


def _link_values(link: Link, hardware: Hardware) -> dict[str, Any]:
    """By their keys in `[hardware]`, with None for one that has no effect."""
    values: dict[str, Any] = {
        **cells_of(link, hardware),
        "attempt_ms": hardware.attempt_ms if link.attempt_ms is None else link.attempt_ms,
        "link_noise": link.noise or hardware.link_noise,
        "stock": link.pairs_in_stock(hardware),
        "link_model": link.model_in_use(hardware) or NO_MODEL,
    }
    return values | dict.fromkeys(MODELLED_KEYS if link.modelled else ())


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
        settings |= {f"{section}.{key}": setting for key, setting in _section(run, section).items()}
    faults = [_fault_text(fault, scenario) for fault in scenario.faults]
    listed = Setting(faults, "; ".join(faults) or "none")
    unplanned = unplanned_faults(run)
    text = ("; ".join(unplanned) or "none") if run.evidence.knows_faults else "unknown"
    return settings | {"faults": listed, "live and real faults": Setting(text, text)}


def _differing_seals(runs: Sequence[RunResults]) -> dict[str, list[str]]:
    """Of the functions that several runs name alike. Where a folder has no seal, nothing shows that it is the same."""
    sealed: list[dict[str, str]] = []
    for run in runs:
        sealed.append(dict.fromkeys(named_functions(run.scenario), _UNSEALED))
        with suppress(BadInput):
            sealed[-1] |= identities(run.folder.seals())
    found = {}
    for function in dict.fromkeys(chain(*sealed)):
        known = [each[function] for each in sealed if function in each]
        if known[1:] and (len(set(known)) > 1 or _UNSEALED in known):
            found[f"sealed code of {function}"] = [each.get(function, "not used") for each in sealed]
    return found


def unplanned_faults(run: RunResults) -> list[str]:
    """The faults and heals that were given to the live cluster, and the crashes and stops that nobody injected."""
    live, names = run.evidence.commands, [node.name for node in run.scenario.nodes]
    return [
        *(
            _fault_text(fault, run.scenario) + _firing_text(number, run) * bool(fault.when)
            for number, fault in sorted(live.faults.items())
        ),
        *(f"heal at {value_text(time / 1000)} ms" for time in live.heals()),
        *(each.describe(names) for each in fault_intervals(run.evidence.faults) if each.event.fault < 0),
    ]


def _firing_text(number: int, run: RunResults) -> str:
    """Of a fault that waits for its moment."""
    events = (event for event in run.evidence.faults if event.fault == number and not event.undone)
    times = [value_text(event.time / 1000) for event in events]
    return f", which fired at {' and '.join(times)} ms" if times else ", which never fired"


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


class _Cell(NamedTuple):
    value: Any  # None where it has no effect
    is_default: bool


_Row = dict[str, _Cell]


def _tables(scenario: Scenario) -> dict[str, list[_Row]]:
    names, hardware = [node.name for node in scenario.nodes], scenario.hardware
    load = msgspec.structs.asdict(scenario.load)

    def rows(structs: Sequence[Any], defaults_of: Callable[[Any], dict[str, Any]]) -> list[_Row]:
        table = []
        for struct in structs:
            row, defaults = msgspec.structs.asdict(struct), defaults_of(struct)
            if "ask" in row:
                row = msgspec.structs.asdict(row.pop("ask")) | row
            if isinstance(struct, Node):
                del row["hardware"]
                row |= _node_values(struct, hardware.at(struct))
            if isinstance(struct, Link):
                del row["optics"], row["modelled"], row["changes"]
                row |= {
                    key.removeprefix("link_"): cell for key, cell in _link_values(struct, hardware).items()
                }
            row |= {key: names[row[key]] for key in ("a", "b", "src", "dst") if key in row}
            table.append({key: _Cell(value, (key, value) in defaults.items()) for key, value in row.items()})
        return table

    memories = (hardware.relay_memories, hardware.endpoint_memories)
    link = {key.removeprefix("link_"): getattr(hardware, key) for key in _OF_LINKS}
    link["model"] = hardware.link_model or NO_MODEL
    return {
        "nodes": rows(
            scenario.nodes, lambda node: {"memories": memories[node.endpoint]} | _node_values(node, hardware)
        ),
        "links": rows(scenario.links, lambda _: link),
        "schedule": [
            {"a": _Cell(names[each.a], False), "b": _Cell(names[each.b], False)}
            | {key: cell for key, cell in row.items() if key != "success"}
            for each in scenario.links
            for row in rows(each.changes, lambda _: {})
        ],
        "demand": rows(_asking(scenario), lambda _: load),
        "requests": rows(scenario.arrivals, lambda _: load),
    }


def _asking(scenario: Scenario) -> list[Demand]:
    return [row for row in scenario.demand if row.clients or row.rate_per_s]


def _node_values(node: Node, hardware: Hardware) -> dict[str, Any]:
    return {key: getattr(hardware, key) if _uses(node, hardware, key) else None for key in NODE_KEYS}


def _by_name(table: str, rows: list[_Row]) -> dict[str, _Row]:
    """As `--set` names them. Further rows of one name are numbered."""
    named, seen = {}, Counter[str]()
    for row in rows:
        name = ".".join([table.removesuffix("s"), *(row[key].value for key in _NAMING if key in row)])
        seen[name] += 1
        named[name if seen[name] == 1 else f"{name}[{seen[name]}]"] = row
    return named


def _differing_rows(table: str, runs: list[dict[str, _Row]]) -> dict[str, list[str]]:
    """The rows that some run lacks, and the other rows' cells. A column that changes as a whole gets one line."""
    names = dict.fromkeys(chain(*runs))
    shared = {name: None for name in names if all(name in rows for rows in runs)}
    lacked = [name for name in names if name not in shared]
    found = {
        name: ["present" if name in rows else "absent" for rows in runs] for name in lacked[:_MOST_NAMED]
    }
    if more := lacked[_MOST_NAMED:]:
        found[f"{table}: more rows that some run lacks"] = [f"{len(rows.keys() & more):,}" for rows in runs]
    orders = ([name for name in rows if name in shared] for rows in runs)  # which decide the random draws
    found |= _differing([{f"{table}: order of rows": Setting(order, "as listed")} for order in orders])
    for key in runs[0][next(iter(shared))] if shared else ():
        cells = {name: [rows[name][key] for rows in runs] for name in shared}
        # Where only a default differs, that is the one difference.
        changed = {
            name: [cell.value for cell in each]
            for name, each in cells.items()
            if any(cell.value != each[0].value for cell in each) and not all(cell.is_default for cell in each)
        }
        whole = len(changed) == len(shared) > 1 and len(set(map(tuple, changed.values()))) == 1
        column = f"link_{key}" if table == "links" and f"link_{key}" in _OF_LINKS else key
        for name in [] if whole else list(changed)[:_MOST_NAMED]:
            found[f"{name}.{column}"] = [column_text([value]) for value in changed.pop(name)]
        if changed:
            title = f"{table}: {key}" if whole else f"{table}: {key}, in {len(changed):,} more"
            found[title] = [column_text(list(values)) for values in zip(*changed.values(), strict=True)]
    return found


def column_text(cells: list[Any]) -> str:
    own = sorted({cell for cell in cells if cell is not None})
    if len(own) <= _MOST_LISTED:
        texts = list(map(value_text, own))
    elif isinstance(own[0], str):
        texts = [f"{len(own):,} names"]
    else:
        texts = [f"{value_text(own[0])} to {value_text(own[-1])}"]
    return ", ".join(texts) or "none"
