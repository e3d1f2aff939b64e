"""From a scenario back to its source, in memory or as files that people can edit."""

import csv
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import asdict, replace

from swapchain.errors import BadInput
from swapchain.files.presence import exists, is_dir
from swapchain.formats.scenario_model import Ask, Link, Scenario
from swapchain.plugins.names import is_of_a_session, named_functions
from swapchain.scenario.faults import fault_table
from swapchain.scenario.optics import COLUMNS, cells_of
from swapchain.scenario.resolve import PINNED_DURATION, resolve, with_default_duration
from swapchain.scenario.schema import ASK, LAYOUTS, NEEDED_TABLES, NODE_KEYS, TOP, flatten
from swapchain.scenario.source import Source
from swapchain.scenario.tables import Table


def to_source(scenario: Scenario) -> Source:
    """The source that resolves to this scenario. Cells that follow a default are empty again."""
    label = f"scenario {scenario.name!r}"
    return Source(
        label, flatten(label, _document(scenario)), _Cells(scenario).tables(), seals=scenario.seals or ()
    )


def write_scenario(scenario: Scenario, folder: str | Path) -> Path:
    """Writes a scenario into a new or empty folder, and returns the path of its TOML file."""
    folder, source = Path(folder), to_source(scenario)
    resolve(source)  # a scenario built in code has not been checked yet
    check_can_be_written(scenario, folder)
    folder.mkdir(parents=True, exist_ok=True)
    document = _document(scenario)
    if scenario.name == folder.absolute().name:
        del document["name"]  # so that a copy goes by its own folder's name
    for name, table in source.tables.items():
        if table.lines or name in NEEDED_TABLES:
            document[table.layout.section][name] = table.layout.file
            with (folder / table.layout.file).open("w", encoding="utf-8", newline="") as file:
                rows = zip(*table.columns.values(), strict=True)
                csv.writer(file, lineterminator="\n").writerows([list(table.columns), *rows])
    (folder / "scenario.toml").write_bytes(msgspec.toml.encode(document))
    return folder / "scenario.toml"


def check_can_be_written(scenario: Scenario, folder: Path) -> None:
    for function, key in named_functions(scenario).items():
        if is_of_a_session(function):
            raise BadInput(f"{key}: a scenario's files can only name a function, so move it into a module")
    if exists(folder) and (not is_dir(folder) or any(folder.iterdir())):
        raise BadInput(f"{folder}: is not an empty folder, and is never overwritten; choose another")


def _document(scenario: Scenario) -> dict[str, Any]:
    document: dict[str, Any] = {key: _short(getattr(scenario, key)) for key in TOP} | {"network": {}}
    if scenario == with_default_duration(scenario) and PINNED_DURATION not in scenario.pinned:
        del document["duration_ms"]  # so that it follows another trace
    for section in ("hardware", "channel", "protocol", "load"):
        values = asdict(getattr(scenario, section))
        document[section] = {key: _short(value) for key, value in values.items() if value not in (None, "")}
    if scenario.faults:
        document["fault"] = [fault_table(fault, scenario.nodes) for fault in scenario.faults]
    return document


def _short(value: Any) -> Any:
    return int(value) if isinstance(value, float) and value.is_integer() else value


def _as_written(link: Link) -> Link:
    if not link.modelled or link.modelled.first != link.b:
        return link
    return replace(link, a=link.b, b=link.a, delay_ab_ms=link.delay_ba_ms, delay_ba_ms=link.delay_ab_ms)


class _Cells:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self.names = [node.name for node in scenario.nodes]
        self.pinned = {column: set(rows) for column, rows in scenario.pinned}

    def tables(self) -> dict[str, Table]:
        demand, arrivals = self.scenario.demand, self.scenario.arrivals
        columns: dict[str, dict[str, list[Any]]] = {
            "nodes": self._nodes(),
            "links": self._links(),
            "schedule": self._schedule(),
            "demand": self._asks("demand", [each.ask for each in demand])
            | {
                "clients": [None if each.rate_per_s else each.clients for each in demand],
                "rate_per_s": [each.rate_per_s or None for each in demand],
                "start_ms": [each.start_ms or None for each in demand],
                "stop_ms": [each.stop_ms for each in demand],
            },
            "trace": self._asks("trace", [each.ask for each in arrivals])
            | {"at_ms": [each.at_ms for each in arrivals]},
        }
        return {name: _table(name, values) for name, values in columns.items()}

    def _own(self, column: str, cells: Iterable[tuple[object, object]]) -> list[Any]:
        """Of (value, default) pairs, the values that do not merely follow their default."""
        pinned = self.pinned.get(column, ())
        return [
            value if value != usual or row in pinned else None for row, (value, usual) in enumerate(cells)
        ]

    def _nodes(self) -> dict[str, list[Any]]:
        nodes, hardware = self.scenario.nodes, self.scenario.hardware
        usual = {True: hardware.endpoint_memories, False: hardware.relay_memories}
        return {
            "name": self.names,
            "role": [node.role for node in nodes],
            "x_km": [node.x_km for node in nodes],
            "y_km": [node.y_km for node in nodes],
            "memories": self._own(
                "nodes.memories", ((node.memories, usual[node.endpoint]) for node in nodes)
            ),
            **{key: [dict(node.hardware).get(key) for node in nodes] for key in NODE_KEYS},
        }

    def _links(self) -> dict[str, list[Any]]:
        links, usual = list(map(_as_written, self.scenario.links)), self.scenario.hardware
        optics = [cells_of(link, usual) for link in links]
        return {
            "a": [self.names[link.a] for link in links],
            "b": [self.names[link.b] for link in links],
            "delay_ab_ms": [link.delay_ab_ms for link in links],
            "delay_ba_ms": [link.delay_ba_ms for link in links],
            "km": [link.km for link in links],
            "attempt_ms": [link.attempt_ms for link in links],
            "link_noise": [link.noise for link in links],
            **{
                column: self._own(
                    f"links.{column}", ((cells[column], getattr(usual, column)) for cells in optics)
                )
                for column in COLUMNS
            },
            "link_model": [link.model for link in links],
            "stock": [link.stock for link in links],
        }

    def _schedule(self) -> dict[str, list[Any]]:
        rows = [
            asdict(change) | {"a": self.names[link.a], "b": self.names[link.b]}
            for link in self.scenario.links
            for change in link.changes
        ]
        return {column: [row[column] for row in rows] for column in LAYOUTS["schedule"].rules}

    def _asks(self, table: str, asks: list[Ask]) -> dict[str, list[Any]]:
        columns = {"src": [self.names[ask.src] for ask in asks], "dst": [self.names[ask.dst] for ask in asks]}
        for column in ASK:
            usual = getattr(self.scenario.load, column)
            columns[column] = self._own(f"{table}.{column}", ((getattr(ask, column), usual) for ask in asks))
        return columns


def _table(name: str, values: Mapping[str, list[Any]]) -> Table:
    layout = LAYOUTS[name]
    columns = {
        column: ["" if value is None else str(_short(value)) for value in values[column]]
        for column in layout.rules
        if column in layout.required or any(value is not None for value in values[column])
    }
    rows = len(next(iter(columns.values())))
    return Table(layout.file, layout, columns, range(2, rows + 2))
