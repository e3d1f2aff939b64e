"""A researcher's own function is followed, or a note says why it is not."""

import networkx as nx
import pytest
from msgspec.structs import replace
from rigs.faults.rig import A, B, audited, line, network

import swapchain
from swapchain.formats.scenario_model import Ask
from swapchain.planning.orders import ORDERS
from swapchain.scenario.notes import note
from swapchain.scenario.settings import as_texts

SWAP_ASAP = "swapchain.policies.swap_asap:policy"
SWITCH = "swapchain.policies.fair_switch:switch"
TWO_AND_THREE = ["a r1 2", "r1 b 2", "a r2 2", "r2 r3 2", "r3 b 2"]


def every_route(graph, src, dst):
    return sorted(nx.all_simple_paths(graph, src, dst), key=len)


def every_route_with_load(graph, src, dst, view):
    return every_route(graph, src, dst)


def all_at_once(hops):
    return ORDERS["parallel"](hops)


def side_by_side(routes):
    return [link for n in range(routes) for link in (f"a r{n} 2", f"r{n} b 2")]


def scenario_of(links, clients=1, wishes=None, **protocol):
    settings = as_texts({f"protocol.{key}": value for key, value in protocol.items()})
    return network(links, "duration_ms=700", *settings, clients=[(Ask(A, B, **wishes or {}), clients)])


def booked_routes(scenario, path):
    return set(swapchain.Run(audited(scenario, path).folder.path).routes["route"].list.join("-"))


@pytest.mark.parametrize(
    "protocol", [{"scheduler": "calendar"}, {"scheduler": "greedy"}, {"policy": SWAP_ASAP}]
)
@pytest.mark.parametrize(
    ("links", "rule", "routes"),
    [
        (TWO_AND_THREE, every_route, 2),
        (TWO_AND_THREE, every_route_with_load, 2),
        (["a b 2", "a r1 2", "r1 b 2"], every_route, 2),
        (["a r1 2", "r1 b 2", "r1 r2 2", "r2 b 2"], every_route, 2),
        (side_by_side(5), every_route, 5),
    ],
)
def test_a_crowd_uses_every_route_of_the_rule(tmp_path, links, rule, routes, protocol):
    assert len(booked_routes(scenario_of(links, 100, route=rule, **protocol), tmp_path)) == routes


@pytest.mark.parametrize("scheduler", ["calendar", "greedy"])
def test_a_lone_client_stays_on_the_cheapest_route(tmp_path, scheduler):
    scenario = scenario_of(TWO_AND_THREE, route=every_route, scheduler=scheduler)
    assert booked_routes(scenario, tmp_path) == {"a-r1-b"}


def noisy(scenario):
    return replace(scenario, links=tuple(replace(link, fidelity=0.93) for link in scenario.links))


@pytest.fixture
def notes(caplog):
    note.cache_clear()
    return lambda: [message for message in caplog.messages if "protocol." in message]


@pytest.mark.parametrize(
    ("scenario", "words"),
    [
        (lambda: scenario_of(line(0), policy=SWAP_ASAP), "policy: is not asked on the direct link"),
        (lambda: scenario_of(line(2), order=all_at_once, policy=SWAP_ASAP), "order: has no effect"),
        (lambda: scenario_of(line(2), order=all_at_once, scheduler="greedy"), "order: has no effect"),
        (
            lambda: scenario_of(line(2), wishes={"deadline_ms": 24}, policy=SWAP_ASAP),
            "no circuit meets their deadline",
        ),
        (
            lambda: scenario_of(line(2), wishes={"deadline_ms": 24}, switch=SWITCH),
            "leaves no time for a claim",
        ),
        (lambda: scenario_of(side_by_side(9), route=every_route), "route: gives more than 8 routes"),
        (
            lambda: scenario_of(["a r1 2", "r1 b 2", "a r2 40", "r2 b 40"], route=every_route),
            "route: a-r2-b is not used for requests from a to b, because that route is too long",
        ),
        (
            lambda: noisy(scenario_of(side_by_side(2), wishes={"min_fidelity": 0.88}, route=every_route)),
            "because circuits that purify keep to one route",
        ),
        (
            lambda: noisy(scenario_of(line(1), wishes={"min_fidelity": 0.88}, switch=SWITCH)),
            "switch: is not asked for requests from a to b, because they need purification",
        ),
    ],
)
def test_a_note_names_a_function_that_is_not_followed(notes, scenario, words):
    swapchain.plan(scenario())
    [only] = notes()
    assert words in only


def test_a_run_gives_the_note_too(tmp_path, capfd, notes):
    audited(scenario_of(line(0), policy=SWAP_ASAP), tmp_path)
    assert "policy: is not asked" in "".join(notes()) + capfd.readouterr().err


@pytest.mark.parametrize(
    "protocol", [{"policy": SWAP_ASAP}, {"switch": SWITCH}, {"order": all_at_once}, {"route": every_route}]
)
def test_a_function_that_is_followed_gets_no_note(notes, protocol):
    swapchain.plan(scenario_of(TWO_AND_THREE, **protocol))
    assert not notes()
