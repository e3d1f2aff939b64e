"""From a source to a scenario: defaults filled in, names turned into numbers, rows put in one order.

Whatever involves more than one value is checked here.
"""

from collections.abc import Iterable, Sequence
from math import lcm
from typing import Any, TypeVar

from msgspec import Struct
from msgspec.structs import asdict, astuple, replace

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import (
    Arrival,
    Ask,
    Channel,
    Demand,
    Fault,
    Hardware,
    Link,
    Load,
    Node,
    Protocol,
    Scenario,
)
from swapchain.formats.seal import Seal
from swapchain.scenario.faults import FaultReader
from swapchain.scenario.heralding import Fibre
from swapchain.scenario.link_models import LinkToModel, apply_models
from swapchain.scenario.optics import optics_of
from swapchain.scenario.rules import NodeName, Unfit, tidy
from swapchain.scenario.schedule import with_changes
from swapchain.scenario.schema import ASK, MAX_CLIENTS, MAX_FAULTS, MAX_MS, MODELLED_KEYS, NODE_KEYS, TOP
from swapchain.scenario.source import Source
from swapchain.scenario.tables import Table, check_size

T = TypeVar("T")
_MOST_TICKS = 100  # of the slowest link, until all links have a tick at once
S = TypeVar("S", bound=Struct)

# In `Scenario.pinned`, if `duration_ms` spells out its default.
PINNED_DURATION: tuple[str, tuple[int, ...]] = ("duration_ms", ())


def resolve(source: Source) -> Scenario:
    hardware, load = _section(source, "hardware", Hardware), _section(source, "load", Load)
    if cause := _contradiction(hardware):
        raise BadInput(f"{source.label}: hardware.{cause}")
    pinned: dict[str, tuple[int, ...]] = {}
    nodes = _nodes(_Rows(source, "nodes", pinned), hardware)
    name = NodeName(node.name for node in nodes)
    links = _links(_Rows(source, "links", pinned), name, hardware, source.seals)
    scenario = Scenario(
        nodes,
        with_changes(links, _Rows(source, "schedule", pinned).table, name, hardware),
        hardware=hardware,
        channel=_section(source, "channel", Channel),
        protocol=_section(source, "protocol", Protocol),
        demand=_demand(_Rows(source, "demand", pinned), name, nodes, load),
        arrivals=_arrivals(_Rows(source, "trace", pinned), name, nodes, load),
        faults=_faults(source, nodes, links),
        load=load,
        pinned=tuple(sorted(pinned.items())),
        **{key: source.keys[key] for key in TOP if key in source.keys},
    )
    if "duration_ms" not in source.keys:
        scenario = with_default_duration(scenario)
    elif scenario == with_default_duration(scenario):
        scenario = replace(scenario, pinned=(*scenario.pinned, PINNED_DURATION))
    _check_less(source, "warmup_ms", scenario.warmup_ms, "duration_ms", scenario.duration_ms)
    return scenario


def with_default_duration(scenario: Scenario) -> Scenario:
    """Long enough to measure all the load that the tables describe, up to the whole second after a trace's end."""
    usual = Scenario((), ()).duration_ms
    stops = (row.stop_ms or (row.start_ms + usual) * (row.start_ms >= usual) for row in scenario.demand)
    last = max((arrival.at_ms for arrival in scenario.arrivals), default=0)
    duration = min(max(usual, (last // 1000 + 1) * 1000, *stops), MAX_MS)
    return replace(scenario, duration_ms=duration, measures_drain=duration > usual and not scenario.demand)


def _section(source: Source, name: str, kind: type[S]) -> S:
    keys = {field: f"{name}.{field}" for field in kind.__struct_fields__}
    return kind(**{field: source.keys[key] for field, key in keys.items() if key in source.keys})


def _check_less(source: Source, key: str, value: float, other: str, limit: float) -> None:
    if value >= limit:
        raise BadInput(f"{source.label}: {key}: must be less than {other}, {limit:g}, but is {value:g}")


def _contradiction(hardware: Hardware) -> str:
    """What is wrong with values that are each right by themselves, if anything."""
    t1, t2 = hardware.memory_times_ms()
    if hardware.fade_spread_ms >= hardware.fade_ms:
        return f"fade_spread_ms: must be less than fade_ms, {hardware.fade_ms:g}, but is {hardware.fade_spread_ms:g}"
    if t2 > 2 * t1:
        return f"t2_ms: can be at most twice t1_ms, {t1:g}, because relaxation also dephases, but is {t2:g}"
    return ""


class _Rows:
    """One table on its way in. It notes the cells that spell out their default; see `Scenario.pinned`."""

    def __init__(self, source: Source, name: str, pinned: dict[str, tuple[int, ...]]) -> None:
        self.table: Table = source.table(name)
        check_size(self.table.label, len(self.table.lines), self.table.layout)
        self.values = self.table.values
        self._name, self._pinned = name, pinned
        self._spelled: dict[str, list[bool]] = {}

    def error(self, row: int, cause: str) -> BadInput:
        return BadInput(f"{self.table.place(row)}: {cause}")

    def filled(self, column: str, defaults: Iterable[object]) -> list[Any]:
        cells = list(zip(self.values(column), defaults, strict=False))
        if column in self.table.columns:
            self._spelled[column] = [value == default for value, default in cells]
        return [default if value is None else value for value, default in cells]

    def filled_with(self, column: str, default: object) -> list[Any]:
        defaults = [default] * len(self.table.lines)
        return self.filled(column, defaults) if column in self.table.columns else defaults

    def ordered(self, items: Sequence[T], keys: Sequence[Any]) -> tuple[T, ...]:
        """The items sorted by their keys, so that the order of a file's rows has no effect on a run."""
        for spelled in self._spelled.values():  # breaks ties between rows that differ in nothing else
            keys = [(*key, cell) for key, cell in zip(keys, spelled, strict=True)]
        order = sorted(range(len(items)), key=keys.__getitem__)
        for column, spelled in self._spelled.items():
            if rows := tuple(new for new, old in enumerate(order) if spelled[old]):
                self._pinned[f"{self._name}.{column}"] = rows
        return tuple(items[row] for row in order)

    def first_repeat(self, keys: Sequence[object]) -> tuple[int, int] | None:
        """The first row that repeats a key, and the line that had it before."""
        seen: dict[object, int] = {}
        for row, key in enumerate(keys):
            if seen.setdefault(key, row) != row:
                return row, self.table.lines[seen[key]]
        return None


def _nodes(rows: _Rows, hardware: Hardware) -> tuple[Node, ...]:
    names = rows.values("name")
    if not names:
        raise BadInput(f"{rows.table.label}: lists no nodes")
    if repeat := rows.first_repeat(names):
        raise rows.error(repeat[0], f"the node {names[repeat[0]]!r} is on line {repeat[1]} already")
    roles = rows.values("role")
    sites, transit = [role != "relay" for role in roles], [role == "both" for role in roles]
    usual = (hardware.endpoint_memories if site else hardware.relay_memories for site in sites)
    own = [
        tuple((key, value) for key, value in zip(NODE_KEYS, cells, strict=True) if value is not None)
        for cells in zip(*map(rows.values, NODE_KEYS), strict=True)
    ]
    places = rows.values("x_km"), rows.values("y_km")
    nodes = list(map(Node, names, sites, rows.filled("memories", usual), *places, own, transit))
    for row, node in enumerate(nodes):
        if (node.x_km is None) != (node.y_km is None):
            raise rows.error(row, "has only one of x_km and y_km; give both or neither")
        if node.transit and node.memories < 2:
            raise rows.error(row, "has the role both, and so needs two memories to swap, but has one")
        keys = {key for key, _ in node.hardware}
        if "coherence_ms" in keys and (others := sorted(keys & {"t1_ms", "t2_ms"})):
            raise rows.error(
                row, f"has both coherence_ms and {others[0]}, which takes its place; give only one"
            )
        if keys and (cause := _contradiction(hardware.at(node))):
            raise rows.error(row, cause)
    return rows.ordered(nodes, [(name.casefold(), name) for name in names])


def _links(rows: _Rows, name: NodeName, hardware: Hardware, seals: tuple[Seal, ...]) -> tuple[Link, ...]:
    columns = (
        rows.values("a", name),
        rows.values("b", name),
        rows.values("delay_ab_ms"),
        rows.values("delay_ba_ms"),
        rows.filled_with("link_success", hardware.link_success),
        rows.filled_with("link_fidelity", hardware.link_fidelity),
        rows.values("km"),
        rows.filled_with("attenuation_db_per_km", hardware.attenuation_db_per_km),
        rows.filled_with("modes", hardware.modes),
        rows.values("attempt_ms"),
        rows.values("link_noise"),
    )
    links, own_models, stocks = [], rows.values("link_model"), rows.values("stock")
    to_model: dict[int, LinkToModel] = {}
    for row, (a, b, there, back, success, fidelity, km, attenuation, modes, attempt, noise) in enumerate(
        zip(*columns, strict=True)
    ):
        if a == b:
            raise rows.error(row, f"links {rows.table.columns['a'][row]!r} to itself")
        if attenuation and km is None and success:
            raise _link_error(
                rows, row, "has attenuation but no length; give it km, or attenuation_db_per_km 0"
            )
        plain = not (attenuation or hardware.attenuation_db_per_km) and modes == hardware.modes == 1
        optics = None if plain else optics_of(success, attenuation, modes, km or 0)
        rest = optics.success if optics else success, fidelity, km, optics, attempt, noise, own_models[row]
        link = Link(a, b, there, back, *rest) if a < b else Link(b, a, back, there, *rest)
        if stocks[row] is not None:
            link = replace(link, stock=stocks[row])
        if success and (model := link.model_in_use(hardware)):
            fibre = Fibre(name.names[a], name.names[b], km or 0, attenuation, (there + back) / 2)
            try:
                _check_no_outright_values(rows, row)
            except Unfit as error:
                raise rows.error(row, str(error)) from None
            to_model[row] = LinkToModel(model, link, fibre, modes, a)
        elif (noise or hardware.link_noise) == "dephasing" and fidelity < 0.5:
            raise _link_error(
                rows, row, f"has link_fidelity {fidelity:g}, but dephasing alone leaves at least 0.5; raise that, or "
                "set its link_noise to depolarising",
            )  # fmt: skip
        links.append(link)
    for row, answer in zip(to_model, apply_models(list(to_model.values()), seals), strict=False):
        if isinstance(answer, Unfit):
            raise rows.error(row, str(answer))
        links[row] = answer
    ends = [(link.a, link.b) for link in links]
    if repeat := rows.first_repeat(ends):
        a, b = (rows.table.columns[end][repeat[0]] for end in "ab")
        cause = f"{a!r} and {b!r} are linked on line {repeat[1]} already; one row covers both directions"
        raise rows.error(repeat[0], cause)
    _check_ticks(rows, [link.tick(hardware) for link in links])
    return rows.ordered(links, ends)


def _check_no_outright_values(rows: _Rows, row: int) -> None:
    for column in MODELLED_KEYS:
        if column in rows.table.columns and tidy(rows.table.columns[column][row]):
            raise Unfit(
                f"has its own {column}, which its link_model gives too; empty that cell, or set its link_model to none"
            )


def _link_error(rows: _Rows, row: int, cause: str) -> BadInput:
    a, b = (rows.table.columns[end][row] for end in "ab")
    return rows.error(row, f"the link from {a!r} to {b!r} {cause}")


def _check_ticks(rows: _Rows, ticks: list[int]) -> None:
    """Chains and circuits start only when every link has a tick."""
    common, most = 1, _MOST_TICKS * max(ticks, default=0)
    for row, tick in enumerate(ticks):
        if tick and (common := lcm(common, tick)) > most:
            raise rows.error(
                row,
                f"attempt_ms: with {tick / 1000:g} here, the links share a tick only every {common / 1000:g} ms, and "
                f"the limit is {_MOST_TICKS} times the longest attempt_ms; round them to multiples of each other",
            )


def _asks(rows: _Rows, name: NodeName, nodes: Sequence[Node], load: Load) -> list[Ask]:
    defaults = asdict(load)
    wishes = [rows.filled_with(column, defaults[column]) for column in ASK]
    asks = list(map(Ask, rows.values("src", name), rows.values("dst", name), *wishes))
    for row, ask in enumerate(asks):
        if ask.src == ask.dst:
            raise rows.error(row, f"src and dst are both {nodes[ask.src].name!r}")
        if not (nodes[ask.src].endpoint and nodes[ask.dst].endpoint):
            column, relay = ("dst", nodes[ask.dst]) if nodes[ask.src].endpoint else ("src", nodes[ask.src])
            raise rows.error(row, f"{column}: {relay.name!r} is a relay, and only endpoints ask for pairs")
    return asks


def _demand(rows: _Rows, name: NodeName, nodes: Sequence[Node], load: Load) -> tuple[Demand, ...]:
    starts = [start or 0.0 for start in rows.values("start_ms")]
    asks = _asks(rows, name, nodes, load)
    counts, rates = rows.values("clients"), rows.values("rate_per_s")
    demand = [
        Demand(ask, count or 0, start, stop, rate or 0)
        for ask, count, start, stop, rate in zip(
            asks, counts, starts, rows.values("stop_ms"), rates, strict=True
        )
    ]
    for row, each in enumerate(demand):
        if counts[row] is None and rates[row] is None:
            raise rows.error(row, "has neither clients nor rate_per_s; give one")
        if each.clients and each.rate_per_s:
            raise rows.error(row, "has both clients and rate_per_s; give each a row of its own")
        if each.stop_ms is not None and each.stop_ms <= each.start_ms:
            raise rows.error(row, f"stop_ms: must be later than start_ms, {each.start_ms:g}")
    if (clients := sum(each.clients for each in demand)) > MAX_CLIENTS:
        raise BadInput(f"{rows.table.label}: has {clients:,} clients, and the limit is {MAX_CLIENTS:,}")
    # A row's place seeds its arrivals, so it must not depend on the scenario's defaults.
    cells = [
        [usual if own is None else own for own in rows.values(key)] for key, usual in asdict(Load()).items()
    ]
    keys = [
        (d.ask.src, d.ask.dst, *own, d.start_ms, d.stop_ms or 0, d.clients, d.rate_per_s)
        for d, *own in zip(demand, *cells, strict=True)
    ]
    given = zip(*([own is not None for own in rows.values(key)] for key in ASK), strict=True)
    return rows.ordered(demand, [(*key, *flags) for key, flags in zip(keys, given, strict=True)])


def _arrivals(rows: _Rows, name: NodeName, nodes: Sequence[Node], load: Load) -> tuple[Arrival, ...]:
    arrivals = list(map(Arrival, _asks(rows, name, nodes, load), rows.values("at_ms")))
    return rows.ordered(arrivals, [(each.at_ms, *astuple(each.ask)) for each in arrivals])


def _faults(source: Source, nodes: Sequence[Node], links: Sequence[Link]) -> tuple[Fault, ...]:
    tables = source.keys.get("fault")
    if not tables:
        return ()
    if len(tables) > MAX_FAULTS:
        raise BadInput(f"{source.label}: has {len(tables):,} faults, and the limit is {MAX_FAULTS:,}")
    reader = FaultReader(nodes, links)
    return tuple(reader.read(f"{source.label}: fault[{at}]", table) for at, table in enumerate(tables))
