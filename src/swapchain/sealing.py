"""Gives a scenario the sealed copies of its own functions. They go wherever it goes, and a run runs nothing else."""

import sys
from collections.abc import Callable
from functools import partial

from msgspec import UNSET
from msgspec.structs import replace

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import Scenario
from swapchain.formats.seal import Seal
from swapchain.fresh_process import in_a_fresh_process, needs_a_fresh_process
from swapchain.planning.capacity.unused_rules import note_unused_rules
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.plugins import seals
from swapchain.plugins.libraries import version_of
from swapchain.plugins.names import is_of_a_session, named_functions
from swapchain.scenario.notes import note


def sealed(scenario: Scenario) -> Scenario:
    """With every function sealed and tried, and with its answers, which each machine must then give too."""
    if not (scenario := with_seals(scenario)).seals:
        return scenario
    for seal in (scenario := tried(scenario)).seals or ():
        for library, version in seal.libraries:
            if library in sys.modules and (now := version_of(library)) != version:
                note(f"{seal.function} was sealed with {library} {version}, and runs with {now}")
    return scenario


def with_seals(scenario: Scenario, seal: Callable[[str], Seal] = seals.seal) -> Scenario:
    """It keeps those that it has."""
    had, now = {each.function: each for each in scenario.seals or ()}, []
    for function, key in sorted(named_functions(scenario).items()):
        try:
            now.append(_kept(had[function], key) if function in had else seal(function))
        except BadInput as error:
            raise BadInput(f"{key}: {function} {error}") from error
    return replace(scenario, seals=tuple(now) or UNSET)


def tried(scenario: Scenario) -> Scenario:
    if needs_a_fresh_process(scenario.seals or ()):
        return in_a_fresh_process(partial(tried, scenario))
    planner = Planner(Network(scenario))
    note_unused_rules(planner)
    trials = planner.own_code.trials
    return replace(
        scenario,
        seals=tuple(
            replace(each, trials=tuple(trials.get(each.function, ()))) for each in scenario.seals or ()
        ),
    )


def unsealed(scenario: Scenario, files_elsewhere: bool = False) -> Scenario:
    """So that it is sealed anew. A function that has no file to be sealed from stays, as a session's never has."""
    kept = (
        s
        for s in scenario.seals or ()
        if is_of_a_session(s.function) or (not files_elsewhere and _is_gone(s))
    )
    return replace(scenario, seals=tuple(kept) or UNSET)


def _is_gone(seal: Seal) -> bool:
    if is_gone := seals.is_gone(seal.function):
        note(
            f"{seal.function} is not in the current folder or on PYTHONPATH, so the folder's sealed copy is kept"
        )
    return is_gone


def _kept(seal: Seal, key: str) -> Seal:
    if file := seals.edited_source(seal):
        note(
            f"{file} has changed since the run's code was sealed. "
            f"Only a new run with --set {key}={seal.function} takes it as it is now"
        )
    if (usable := seals.for_this_build(seal)).copy is not seal.copy:
        note(
            f"{seal.function} was sealed with {seal.made_by}, so it is sealed again from its stored sources. "
            "What their import reads is taken as it is now"
        )
    return usable
