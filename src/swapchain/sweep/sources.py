"""The scenario of each setting: one of those given, or a generated one, with the setting's keys applied."""

from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import Final

from msgspec.structs import asdict, replace

from swapchain.errors import BadInput
from swapchain.formats.link_timeline import at_its_best
from swapchain.formats.scenario_model import Ask, Commit, Demand, Protocol, Scenario
from swapchain.scenario.load import load_scenario
from swapchain.scenario.overrides import key_of, note_replaced
from swapchain.scenario.rules import NodeName, Number, nearest, suggest
from swapchain.scenario.schema import MAX_CLIENTS, MAX_MS, RULES
from swapchain.scenario.settings import Where, as_word, load
from swapchain.scenario.source import is_of_a_part

SCENARIO: Final = "scenario"  # the key that chooses among several scenarios
ENDS: Final = ("src", "dst")  # the keys that put all the load between two sites
NAMING_KEYS: Final = (*ENDS, SCENARIO, "name")  # their values are text, whatever they look like
ROUTE_KM: Final = "route_km"  # a column that follows from them
_CLIENTS: Final = "clients"
_DEADLINE: Final = "load.deadline_ms"
_TABLES: Final = ("load.demand", "load.trace")
_USUAL_CLIENTS: Final = 128  # enough that a route's memories, at their defaults, limit its rate
_NETWORKS_KEPT: Final = 256

Scenarios = Where | Iterable[Where] | Mapping[object, Where]


class Sources:
    def __init__(
        self, scenarios: Scenarios, shape: str | None, overrides: Sequence[str], commit: Commit | None = None
    ) -> None:
        """`commit` is as for `load_scenario`."""
        self._commit = commit
        self.several = not (scenarios is None or isinstance(scenarios, Scenario | str | Path))
        self.labelled = _labelled(scenarios)
        self.shape, self._overrides = shape, overrides
        self._options: Sequence[str] = ()
        if shape is not None:
            from swapchain.networks import shapes  # NetworkX takes a while to import

            if scenarios is not None:
                raise BadInput("give either a scenario or a network to generate, not both")
            self._options = shapes.options(shape)
            self._generate = lru_cache(_NETWORKS_KEPT)(shapes.generate)

    def load(self, setting: Mapping[str, str], seed: int | None = None) -> Scenario:
        """A generated network is drawn with `seed`. Any other scenario keeps its own."""
        try:
            return self._load(*self.split(setting), seed)
        except BadInput as error:
            if not setting:
                raise
            which = " and ".join(map("=".join, setting.items()))
            raise BadInput(f"with {which}: {str(error).removeprefix('--set: ')}") from None

    def load_alone(self, setting: Mapping[str, str], key: str) -> Scenario:
        """With no override of a scenario key but this one."""
        own, changes = self.split(setting)
        return self._load(own, [text for text in changes if key_of(text) == key], None)

    def sim_arguments(self, setting: Mapping[str, str]) -> list[str] | None:
        """What gives `swapchain sim` this setting, unless only a sweep can make it."""
        own, changes = self.split(setting)
        if self.shape or own.keys() - {SCENARIO}:
            return None
        return [str(self._chosen(own) or "demo"), *(word for each in changes for word in ("--set", each))]

    def split(self, setting: Mapping[str, str]) -> tuple[dict[str, str], list[str]]:
        """The keys that only a sweep knows, and the overrides of scenario keys."""
        own, changes = dict[str, str](), []
        for text in (*self._overrides, *map("=".join, setting.items())):
            key, _, word = (part.strip() for part in text.partition("="))
            if key in (*ENDS, _CLIENTS, *self._options) or (key == SCENARIO and key in setting):
                if own.get(key, word) != word:
                    note_replaced(f"{key}={own[key]}", text)
                own[key] = word
            else:
                changes.append(text)
        return own, changes

    def _load(self, own: dict[str, str], changes: list[str], seed: int | None) -> Scenario:
        if self.shape:
            if SCENARIO in own:
                raise BadInput("give either a scenario or a network to generate, not both")
            options = {key: _option(word) for key, word in own.items() if key in self._options}
            drawn = self._generate(self.shape, **options, seed=1 if seed is None else seed)
            source: Where = replace(drawn, protocol=Protocol(commit=self._commit)) if self._commit else drawn
        else:
            source = self._chosen(own)
        try:
            if isinstance(source, str | Path | None):
                scenario = load_scenario(source, changes, self._commit)
            else:
                scenario = load(source, changes)
        except BadInput:
            self._refuse_misplaced_options(changes)
            raise
        tables = [key for key in map(key_of, changes) if key in _TABLES]
        if self.shape == "chain" and not tables:  # its own demand would change with its length
            own = {"src": "west", "dst": "east"} | own
        if own.keys() & ENDS:
            if lost := tables or [key for key in map(key_of, changes) if key.startswith("demand.")]:
                raise BadInput(f"{lost[0]}: has no effect, because src and dst replace the demand")
            scenario = _between(scenario, own, any(key_of(text) == _DEADLINE for text in changes))
            return _as_physical(scenario, own, changes)
        if _CLIENTS in own and not self.shape:
            raise BadInput("clients: goes with src and dst, or with a network to generate")
        if _CLIENTS in own and ("load.demand" in tables or self.shape == "chain"):
            raise BadInput(f"clients: has no effect, because {tables[0]} gives the load")
        return _as_physical(scenario, own, changes)

    def _chosen(self, own: Mapping[str, str]) -> Where:
        if SCENARIO not in own:
            return next(iter(self.labelled.values()))
        return self.labelled[own[SCENARIO]] if self.several else own[SCENARIO]

    def _refuse_misplaced_options(self, changes: list[str]) -> None:
        from swapchain.networks import shapes

        for key in map(key_of, changes):
            if key in RULES or key.startswith("fault") or is_of_a_part(key):
                continue
            owners = [shape for shape in shapes.SHAPES if key in shapes.options(shape)]
            if owners and not self.shape:
                raise BadInput(f"{key}: is a generator's option; sweep with --generate {owners[0]}")
            if self.shape and (owners or not nearest(key, RULES)):
                hint = suggest(key.rpartition(".")[2], self._options)
                raise BadInput(f"{key}: is no scenario key, and no option of {self.shape}{hint}")


def _labelled(scenarios: Scenarios) -> dict[str, Where]:
    if isinstance(scenarios, Mapping):
        pairs = [(as_word(label), each) for label, each in scenarios.items()]
    else:
        given = (
            [scenarios] if scenarios is None or isinstance(scenarios, Scenario | str | Path) else scenarios
        )
        pairs = [(each.name if isinstance(each, Scenario) else str(each or "demo"), each) for each in given]
    labelled: dict[str, Where] = {}
    for label, each in pairs:
        if labelled.setdefault(label, each) != each:
            raise BadInput(f"two scenarios are called {label!r}; give a mapping from a label to each")
    return labelled


def _number(word: str) -> float | str:
    for number in (int, float):
        with suppress(ValueError):
            return number(word)
    return word


def _option(word: str) -> float | str:
    return {"true": True, "false": False}.get(word, _number(word))


def _as_physical(scenario: Scenario, own: Mapping[str, str], changes: Sequence[str]) -> Scenario:
    """A physical network's clients follow its memories, unless their number is given."""
    if own.get("physical") != "true" or _CLIENTS in own:
        return scenario
    from swapchain.networks.physical import keeps_filling, refilled

    return refilled(scenario) if keeps_filling(changes) else scenario


def _between(scenario: Scenario, own: Mapping[str, str], keep_deadline: bool) -> Scenario:
    """In place of its own load, closed-loop clients ask from one site to another for what `[load]` says."""
    if missing := [key for key in ENDS if key not in own]:
        raise BadInput(f"src and dst go together; name the other site, as in --set {missing[0]}=NAME")
    names = NodeName(node.name for node in scenario.nodes)
    src, dst = ends = [names.at(key, own[key]) for key in ENDS]
    for key, end in zip(ENDS, ends, strict=True):
        if not scenario.nodes[end].endpoint:
            sites = [node.name for node in scenario.nodes if node.endpoint]
            raise BadInput(f"{key}: {own[key]!r} is a relay, not a site{suggest(own[key], sites)}")
    if src == dst:
        raise BadInput("src and dst must be two different sites")
    clients = Number(1, MAX_CLIENTS, whole=True).at(_CLIENTS, _number(own.get(_CLIENTS, str(_USUAL_CLIENTS))))
    ask = Ask(src, dst, **asdict(scenario.load))
    if not keep_deadline:  # on a slow route, sites would refuse requests and leave its memories idle
        ask = replace(ask, deadline_ms=max(ask.deadline_ms, min(clients * scenario.duration_ms, MAX_MS)))
    return replace(
        scenario,
        demand=(Demand(ask, clients),),
        arrivals=(),
        measures_drain=False,
        pinned=tuple(each for each in scenario.pinned if each[0].startswith(("nodes.", "links."))),
    )


def route_km(scenario: Scenario) -> float | None:
    """The least fibre between the first client's two sites, through relays, if every link for pairs has a length."""
    import networkx as nx

    ask = scenario.demand[0].ask
    links = [link for link in scenario.links if at_its_best(link).success]
    if any(link.km is None for link in links):
        return None
    graph: nx.Graph[int] = nx.Graph()
    graph.add_nodes_from(range(len(scenario.nodes)))
    graph.add_weighted_edges_from((link.a, link.b, link.km or 0) for link in links)
    graph.remove_nodes_from(
        at for at, node in enumerate(scenario.nodes) if not node.carries and at not in (ask.src, ask.dst)
    )
    try:
        return round(float(nx.dijkstra_path_length(graph, ask.src, ask.dst)), 3)
    except nx.NetworkXNoPath:
        return None
