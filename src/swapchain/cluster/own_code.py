"""A host neither imports nor tries the user's code itself.

Either may start a library's threads, such as those of Polars. Its forked nodes would lack them, and wait for ever.
"""

import os
import signal
import sys
from collections.abc import Callable
from contextlib import suppress

from msgspec import msgpack

from swapchain.errors import BadInput, RunFailed
from swapchain.failures import describe, is_bad_input
from swapchain.formats.scenario_model import Scenario
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.plugins.plugin import Plugin
from swapchain.plugins.seals import THIS_BUILD
from swapchain.sealing import sealed, tried


def sealed_for_a_host(scenario: Scenario) -> Scenario:
    return in_a_child(lambda: sealed(scenario))


def of_this_build(scenario: Scenario) -> Scenario:
    """Another machine's seals may have been made by another Python."""
    foreign = any(seal.made_by != THIS_BUILD for seal in scenario.seals or ())
    return sealed_for_a_host(scenario) if foreign else scenario


def planner_for_a_host(scenario: Scenario) -> Planner:
    """Raises `BadInput` if a function's answers are other on this machine."""
    if scenario.seals:
        in_a_child(lambda: tried(scenario))
        Plugin.were_tried_elsewhere = True
    planner = Planner(Network(scenario))
    planner.router.weigh_all()
    return planner


def in_a_child(work: Callable[[], Scenario]) -> Scenario:
    reading, writing = os.pipe()
    _flush()
    if not (pid := os.fork()):
        try:
            try:
                outcome: Scenario | tuple[str, bool] = work()
            except Exception as error:
                outcome = describe(error), is_bad_input(error)
            with open(writing, "wb") as pipe:
                pipe.write(msgpack.encode(outcome))
            _flush()
        finally:
            os._exit(0)
    os.close(writing)
    try:
        with open(reading, "rb") as pipe:
            answer = pipe.read()
    except BaseException:
        os.kill(pid, signal.SIGKILL)
        raise
    finally:
        os.waitpid(pid, 0)
    if not answer:
        raise RunFailed("the scenario's own code ended the process that tried it")
    if isinstance(outcome := msgpack.decode(answer, type=Scenario | tuple[str, bool]), tuple):
        raise (BadInput if outcome[1] else RunFailed)(outcome[0])
    return outcome


def _flush() -> None:
    for stream in filter(None, (sys.stdout, sys.stderr)):
        with suppress(OSError):
            stream.flush()
