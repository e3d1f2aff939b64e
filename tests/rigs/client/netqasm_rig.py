"""Runs NetQASM applications through `swapchain netqasm`."""

import json
import os
import subprocess
from importlib.util import find_spec
from pathlib import Path
from tempfile import mkdtemp
from textwrap import dedent, indent

import pytest
from rigs.client.star import write_star
from rigs.cluster.rig import HANG_TIMEOUT, SWAPCHAIN

# With CI=true they are never skipped, so they fail if it is missing.
needs_netqasm = pytest.mark.skipif(
    not find_spec("netqasm") and os.environ.get("CI") != "true", reason="needs the netqasm extra"
)
SITES = ("aspen", "beech", "clover", "dogwood")
_BUDGET_LASTS_UNTIL_TOLD = """
import os
from swapchain.cluster.clock.hold_budgets import Account

def charge(self, *_):
    self.debt = 1000.0 * os.path.exists({file!r})

Account.charge = charge
"""
_PROGRAM = """
import pathlib, time
import numpy as np
from netqasm.qlink_compat import RandomBasis, TimeUnit
from netqasm.sdk import EPRSocket, Qubit
from netqasm.sdk.build_epr import EprMeasBasis
from netqasm.sdk.classical_communication.message import StructuredMessage
from netqasm.sdk.external import NetQASMConnection, Socket, get_qubit_state
from netqasm.sdk.qubit import QubitMeasureBasis

ME, PEER = {me!r}, {peer!r}
pairs = EPRSocket(PEER)

def connect(**options):
    return NetQASMConnection(ME, epr_sockets=[pairs] if PEER else [], **options)

def work_for_long():
    pathlib.Path({file!r}).touch()
    time.sleep(1)

def main():
{body}
"""


def end_budgets_only_when_told(cluster):
    """How fast this machine is must not decide it."""
    cluster.run_first(_BUDGET_LASTS_UNTIL_TOLD.format(file=str(cluster.path / "spent")))


def bring_up_star(cluster, *settings):
    end_budgets_only_when_told(cluster)
    cluster.up(write_star(cluster), *(f"--set={each}" for each in settings), "--speed", "auto")
    return cluster


def launch(cluster, app, sites=SITES, options=()):
    parties = sorted(file.stem.removeprefix("app_") for file in app.glob("app_*.py"))
    places = [f"--site={party}={site}" for party, site in zip(parties, sites, strict=False)]
    command = [*SWAPCHAIN, "netqasm", cluster.out, app, *places, *options]
    return subprocess.run(
        command, capture_output=True, text=True, timeout=HANG_TIMEOUT, env=cluster.environment
    )


def write_app(cluster, **bodies):
    """Each is that of a party's `main`. The first is the others' peer, and the second is its own."""
    app, names = Path(mkdtemp(dir=cluster.path)), [*bodies, ""]
    for me, body in bodies.items():
        peer, body = names[me == names[0]], indent(dedent(body), "    ")
        (app / f"app_{me}.py").write_text(
            _PROGRAM.format(me=me, peer=peer, body=body, file=str(cluster.path / "spent"))
        )
    return app


def results_of(cluster, *options, **bodies):
    """The parties are at the sites of their names."""
    done = launch(cluster, write_app(cluster, **bodies), (), options)
    assert (done.returncode, done.stderr) == (0, ""), done.stderr
    return list(json.loads(done.stdout, parse_constant=pytest.fail).values())
