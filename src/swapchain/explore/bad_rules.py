"""Rules of admission, queueing and routing that a careless researcher might write, and the drawing of them.

They may cost pairs, and must never cost a promise. Each breaks its interface only after more calls than a trial has.
"""

from importlib import import_module
from itertools import islice
from math import inf, nan
from random import Random
from typing import Any, Final

from msgspec.structs import replace

from swapchain.formats.scenario_model import Scenario
from swapchain.policies import Wait
from swapchain.policies.node_view import NodeView
from swapchain.policies.site_views import AdmitView, QueueView, RouteView

_SHARE: Final = 0.06  # of the cases, for each rule
_CAREFUL: Final = 4  # calls


def with_bad_rules(rng: Random, scenario: Scenario) -> Scenario:
    rules = {key: f"{__name__}:{key}" for key in ("admit", "queue", "route") if rng.random() < _SHARE}
    return replace(scenario, protocol=replace(scenario.protocol, **rules))


def admit(view: AdmitView) -> Any:
    rng = view.random
    waits = (
        Wait(0),
        Wait(view.pair_time * rng.random()),
        Wait(max(view.request.deadline - view.now - 1, 0)),
        Wait(inf),
    )
    return _or_junk(view, rng.choice((*[True] * 12, False, len(view.open) < 3, *waits)), Wait(nan))


def queue(view: QueueView) -> Any:
    request = view.random.choice(view.waiting)
    view.waiting.clear()
    return _or_junk(view, request, request._replace(id=-1))


def route(graph: Any, src: str, dst: str, view: RouteView) -> Any:
    paths = list(islice(import_module("networkx").shortest_simple_paths(graph, src, dst, "delay_ms"), 4))
    if view.state:
        paths = view.random.sample(paths, view.random.randint(0, len(paths)))
    return _or_junk(view, paths, [[dst, src]])


def _or_junk(view: NodeView, answer: object, wrong: object) -> Any:
    view.state["calls"] = view.state.get("calls", 0) + 1
    if view.state["calls"] <= _CAREFUL or view.random.random() < 0.9:
        return answer
    if view.random.random() < 0.3:
        raise view.random.choice((ValueError, MemoryError, SystemExit))
    if view.random.random() < 0.3:
        view.state["view"] = view
    return view.random.choice((None, "first", 0, wrong, answer))
