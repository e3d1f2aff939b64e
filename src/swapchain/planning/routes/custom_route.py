"""Calls a researcher's own routing rule, and checks all that it returns."""

from collections.abc import Callable
from functools import partial
from importlib import import_module
from itertools import islice, pairwise
from random import Random
from typing import Any

from swapchain.planning.network import Avoid, Network, Path
from swapchain.planning.schedule import NO_WINDOW, Window
from swapchain.plugins.own_code import OwnCode
from swapchain.plugins.plugin import Plugin, WrongAnswer
from swapchain.policies.node_question import NodeQuestion
from swapchain.policies.node_view import NodeState
from swapchain.policies.site_views import RouteView

_MOST_GRAPHS = 4  # that are remembered, of a network whose links change
MOST_PATHS = 8  # of one answer, which may be an endless generator
_CPU_S = 20  # for one call
_TRIED = 20  # pairs of sites, before a run


class CustomRoute:
    """`name` is `module:function`. It is tried out at once, so that a mistake in it stops a run before it starts."""

    def __init__(self, network: Network, name: str, own_code: OwnCode) -> None:
        self._network = network
        self._plugin = Plugin("protocol.route", name, own_code, _CPU_S)
        self.sees_load = self._plugin.takes("view")
        self._numbers = {name: number for number, name in enumerate(network.names)}
        self._graphs: dict[Window, Any] = {}
        self.gave_too_many = False
        scenario = network.scenario
        self._seed = scenario.seed
        asks = [row.ask for row in scenario.demand] + [row.ask for row in scenario.arrivals]
        pairs = [(ask.src, ask.dst) for ask in asks] or list(pairwise(network.endpoints))
        with self._plugin.trial():
            for src, dst in islice(dict.fromkeys(pairs), _TRIED):
                self.paths(src, dst, frozenset())

    def paths(self, src: int, dst: int, avoid: Avoid, window: Window = NO_WINDOW) -> list[Path]:
        """In an idle network. All sites must get the same answer, so none of them lends its state."""
        return self.paths_now(
            NodeState(self._network.names[src], self._seed), 0, src, dst, avoid, {}, {}, window
        )

    def paths_now(
        self, state: NodeState, now: int, src: int, dst: int, avoid: Avoid, prices: dict[int, float],
        waits: dict[Path, int], window: Window,
    ) -> list[Path]:  # fmt: skip
        """After a mistake there is no route."""
        names = self._network.names
        view = partial(
            RouteView, now, state.next_seed(), {names[node]: price for node, price in prices.items()},
            {tuple(names[node] for node in path): wait for path, wait in waits.items()},
        )  # fmt: skip
        question = _WhichRoutes(self._network, self._graph(window), src, dst, avoid, view, self.sees_load)
        routes = question.ask(self._plugin, state) or []
        self.gave_too_many |= question.has_more
        return list(dict.fromkeys(tuple(self._numbers[node] for node in route) for route in routes))

    def _graph(self, window: Window) -> Any:
        if window not in self._graphs:
            if len(self._graphs) >= _MOST_GRAPHS:
                self._graphs.clear()
            self._graphs[window] = self._whole_graph(window)
        return self._graphs[window]

    def _whole_graph(self, window: Window) -> Any:
        network, graph = self._network.during(window), _networkx().DiGraph()
        for name, memories in zip(network.names, network.memories, strict=True):
            graph.add_node(name, memories=memories)
        for span in [span for spans in network.spans for span in spans.values()]:
            if span.success > 0 and network.widest(span.near) and network.widest(span.far):
                graph.add_edge(
                    network.names[span.near], network.names[span.far],
                    delay_ms=span.out / 1000, success=span.success, fidelity=span.link.fidelity, km=span.link.km,
                    eigenvalues=(span.state.x, span.state.y, span.state.z),
                )  # fmt: skip
        return graph


class _WhichRoutes(NodeQuestion[list[tuple[str, ...]]]):
    def __init__(
        self,
        network: Network,
        graph: Any,
        src: int,
        dst: int,
        avoid: Avoid,
        view: Callable[[], RouteView],
        shown: bool,
    ) -> None:
        self._view, self._shown = view, shown
        self.has_more = False  # the answer went on beyond the routes that were taken from it
        names = network.names
        self._graph = graph
        self._ends = names[src], names[dst]
        self._hidden = [
            names[site] for site in network.endpoints if network.no_transit[site] and site not in (src, dst)
        ]
        self._hidden += [names[far] for _, far in avoid if far not in (src, dst)]
        self._broken = [(names[a], names[b]) for link in avoid for a, b in (link, link[::-1])]
        self._seed = f"{network.scenario.seed} {src} {dst}"

    def case(self) -> str:
        return f"from {self._ends[0]} to {self._ends[1]}"

    def view(self) -> RouteView:
        return self._view()

    def answer_of(self, function: Any, view: RouteView) -> list[tuple[str, ...]]:
        networkx = _networkx()
        graph = networkx.restricted_view(self._graph, self._hidden, self._broken)
        graph.graph = {"random": Random(self._seed)}
        try:
            result = function(graph, *self._ends, **({"view": view} if self._shown else {}))
            routes = list(islice(result, MOST_PATHS + 1)) if hasattr(result, "__iter__") else [result]
        except networkx.NetworkXNoPath:
            return []
        self.has_more, routes = len(routes) > MOST_PATHS, routes[:MOST_PATHS]
        for route in routes:
            if not isinstance(route, list | tuple) or not all(isinstance(node, str) for node in route):
                raise WrongAnswer(f"must return a list of routes, each a list of names, not {result!r:.80}")
            joins_the_sites = len(route) > 1 and (route[0], route[-1]) == self._ends
            if not joins_the_sites or not networkx.is_simple_path(graph, route):
                raise WrongAnswer(
                    f"gave {route!r:.80}, which is not a path {self.case()} in the graph that it got"
                )
        return [tuple(route) for route in routes]


def _networkx() -> Any:
    """It is slow to import, most runs do without it, and the build does not have it."""
    return import_module("networkx")
