"""Calls a researcher's own routing rule, and checks all that it returns."""

from importlib import import_module
from itertools import islice, pairwise
from typing import Any

from swapchain.errors import BadInput
from swapchain.planning.network import Avoid, Network, Path
from swapchain.plugins import Plugin

_MOST_PATHS = 8
_TRIED = 20  # pairs of sites, before a run


class CustomRoute:
    """`name` is `module:function`. It is tried out at once, so that a mistake in it stops a run before it starts."""

    def __init__(self, network: Network, name: str) -> None:
        # It is slow to import, most runs do without it, and the build does not have it.
        self._networkx: Any = import_module("networkx")
        self._network = network
        self._plugin = Plugin("protocol.route", name)
        self._numbers = {name: number for number, name in enumerate(network.names)}
        self._graph = self._whole_graph()
        scenario = network.scenario
        asks = [row.ask for row in scenario.demand] + [row.ask for row in scenario.arrivals]
        pairs = [(ask.src, ask.dst) for ask in asks] or list(pairwise(network.endpoints))
        for src, dst in islice(dict.fromkeys(pairs), _TRIED):
            self._checked_paths(src, dst, frozenset())

    def paths(self, src: int, dst: int, avoid: Avoid) -> list[Path]:
        """A mistake that shows only during a run counts as no route."""
        try:
            return self._checked_paths(src, dst, avoid)
        except BadInput:
            return []

    def _whole_graph(self) -> Any:
        network, graph = self._network, self._networkx.DiGraph()
        for name, memories in zip(network.names, network.memories, strict=True):
            graph.add_node(name, memories=memories)
        for span in [span for spans in network.spans for span in spans.values()]:
            if span.success > 0 and network.widest(span.near) and network.widest(span.far):
                graph.add_edge(
                    network.names[span.near], network.names[span.far],
                    delay_ms=span.out / 1000, success=span.success, fidelity=span.link.fidelity, km=span.link.km,
                )  # fmt: skip
        return graph

    def _checked_paths(self, src: int, dst: int, avoid: Avoid) -> list[Path]:
        names = self._network.names
        hidden = [names[site] for site in self._network.endpoints if site not in (src, dst)]
        hidden += [names[far] for _, far in avoid if far not in (src, dst)]
        broken = [(names[a], names[b]) for link in avoid for a, b in (link, link[::-1])]
        graph = self._networkx.restricted_view(self._graph, hidden, broken)
        case = f"from {names[src]} to {names[dst]}"
        try:
            result = self._plugin.function(graph, names[src], names[dst])
            routes = list(islice(result, _MOST_PATHS)) if hasattr(result, "__iter__") else [result]
        except self._networkx.NetworkXNoPath:
            return []
        except Exception as error:
            raise self._plugin.failure(case, error) from error
        for route in routes:
            if not isinstance(route, list | tuple) or not all(isinstance(node, str) for node in route):
                raise self._plugin.error(
                    f"must return a list of routes, each a list of names, not {result!r:.80}"
                )
            joins_the_sites = len(route) > 1 and (route[0], route[-1]) == (names[src], names[dst])
            if not joins_the_sites or not self._networkx.is_simple_path(graph, route):
                raise self._plugin.error(
                    f"gave {route!r:.80}, which is not a path {case} in the graph that it got"
                )
        return list(dict.fromkeys(tuple(self._numbers[node] for node in route) for route in routes))
