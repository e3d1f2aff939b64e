"""Bugs to plant in a copy of the protocol, so that the auditor, the explorer and the tests are seen to fail.

An installed package has its hot modules compiled, so a bug cannot be patched in. It is written into a copy of
the source instead, and a subprocess runs that copy.
"""

import os
import re
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import pytest

import swapchain
from rigs import TESTS
from rigs.source_edits import Edit
from swapchain.planning.network import Network
from swapchain.protocol.agreement.end import PairEnd
from swapchain.protocol.chain.end import EndRole
from swapchain.protocol.chain.link_side import LinkSide
from swapchain.protocol.chain.relay import RelayRole, _mismatched
from swapchain.protocol.circuit.end import CircuitEnd
from swapchain.protocol.circuit.purifier import Purifier, Purity
from swapchain.protocol.circuit.relay import CircuitRelay
from swapchain.protocol.circuit.sequencer_end import SequencerEnd
from swapchain.protocol.circuit.side import CircuitSide
from swapchain.protocol.circuit.terms import terms_of
from swapchain.protocol.context import NodeContext
from swapchain.protocol.identities import Identities
from swapchain.protocol.ledger.notifier import Notifier
from swapchain.protocol.ledger.replica import LedgerReplica
from swapchain.protocol.ledger.verdicts import Sequencer
from swapchain.protocol.memory_pool import MemoryPool
from swapchain.protocol.nodes.intake import Intake
from swapchain.protocol.nodes.pair_manager import PairManager

SHORT = ("protocol.commit=auto", "duration_ms=500", "warmup_ms=0", "load.deadline_ms=300", "fault=[]")
LOSSY = ("channel.loss=0.03", "protocol.link_repair=false")
CIRCUITS = ("protocol.scheduler=greedy", "hardware.swap_success=0.7", "hardware.link_success=0.5")
PURIFIES = (
    "hardware.link_fidelity=0.9", "hardware.fade_ms=2000", "hardware.coherence_ms=20000", "load.min_fidelity=0.9",
    "load.deadline_ms=1000", "duration_ms=100",
)  # fmt: skip
SLOW = (
    "protocol.scheduler=calendar", "hardware.emitters=2", "hardware.swap_ms=1",
    "hardware.link_model=double_click(emission_ms=1)",
)  # fmt: skip
RESTART = ('fault=[{at_ms = 200, do = "wipe", nodes = ["aspen"], for_ms = 100}]',)
BLINKS = "fault=[{}]".format(
    ", ".join(f'{{at_ms = {at}, do = "kill", nodes = ["beech"], for_ms = 1}}' for at in (100, 237, 371))
)


@dataclass(frozen=True)
class Bug:
    heading: str  # the one under which it must be caught
    text: str  # in a finding under that heading
    edits: tuple[Edit, ...]
    needs: tuple[str, ...] = ()  # settings of the demo that bring it out


def bug(heading, text, where, snippet, replacement, needs=()):
    return Bug(heading, text, (Edit(where, snippet, replacement),), needs)


BUGS = {
    "open without the other lease": bug(
        "use", "the other end held no lease", EndRole.on_linked,
        "self._read_lease(now)", "self.end.awaits_commit() and self.end.commit(\n"
        "now, self.terms(0, 0), 0, self.chain, self.end.request)",
        ("protocol.commit=leased",),
    ),
    "free a leased half early": bug(
        "use", "was released", PairEnd._review,
        "now >= kept_until", "(now >= kept_until or (self.context.me > self.peer and self.terms))",
    ),
    "open a confirmed pair unconfirmed": bug(
        "use", "had no commit", PairEnd.__init__, "self._confirmed = False", "self._confirmed = True", LOSSY,
    ),
    "fall back to leased": Bug(
        "use", "where it was planned as confirmed",
        (
            Edit(PairEnd._heard_enough, "(self._confirmed and self._confirming)", "self._confirming"),
            Edit(PairManager.on_open, "job, end.grade,", "job, end.grade if end._confirmed else 0,"),
        ),
    ),
    "join mismatched tries": Bug(
        "use", "never joined",
        (
            Edit(
                LinkSide._choose,
                "if attempt < shared and",
                "outer = any(owner.context.network.is_endpoint[n]"
                " for n in (owner.context.me, self.link_plan.port.neighbour))\n"
                "            if attempt < shared and (self.memory < 0 or owner.context.me % 2 or outer) and",
            ),
            Edit(_mismatched, "side.lease_attempt != side.attempt", "False"),
            Edit(EndRole._read_lease, "side.lease_attempt == side.attempt", "True"),
        ),
    ),
    "load a busy memory": bug(
        "memory", "still held", MemoryPool.load, "device.load(memory,", "device.load(memory & 6,",
    ),
    "load at once after a restart": bug(
        "memory", "loaded over", NodeContext.__init__, "if boot and network.is_endpoint[me] else 0", "if False else 0",
        ("hardware.fade_ms=1000", "load.hold_ms=50", BLINKS),
    ),
    "reuse an identity after a restart": Bug(
        "memory", "identity",
        (
            Edit(Identities.take, "max(self._next, now)", "self._next"),
            Edit(Identities.__init__, "self._next = first", "self._next = 1"),
        ),
        (*RESTART, "duration_ms=900"),
    ),
    "two outcomes": bug(
        "outcome", "follows request", Sequencer._judge,
        "pair.job = job", "pair.job, _ = job, self.append(now, Ended(job.id, FAILED, 5))",
    ),
    "tell before both disks have it": bug(
        "outcome", "on both disks only at", LedgerReplica.agreed,
        "min(self.acknowledged, self.own.durable)", "self.own.durable",
    ),
    "never tell of a void pair": bug(
        "outcome", "nor that it was void", Notifier.notify, "self._applications.voided(", "(",
        ("channel.loss=0.1", "protocol.link_repair=false", "protocol.second_route=never",
         "hardware.fade_ms=25", "duration_ms=1500", "protocol.commit=leased"),
    ),
    "swapped order": bug(
        "order", "place", Notifier.verdict,
        "position = self._position", "position = self._position ^ (self._applications._me > self._peer)",
    ),
    "a dropped request": bug(
        "dropped", "neither refused nor entered", Intake.submit,
        "elif not self._refuse(", "elif now % 16 != 5 and not self._refuse(",
    ),
    "swap a faded half": Bug(
        "physics", "swapped memory",
        (
            Edit(RelayRole.on_timer, "if faded or self._stored > self.node_plan.most_stored:", "if False:"),
            Edit(RelayRole.on_linked, "if now < ends:", "if True:"),
            Edit(RelayRole.on_linked, "(self, ends)", "(self, ends + 60_000)"),
        ),
    ),
    "act before the herald": bug(
        "physics", "before its herald", LinkSide._load,
        "self.loaded, self._waiting = now, True",
        "self.loaded, self._waiting = now, True; self._heard_round, self._heard_count = self._round, 99",
    ),
    "act before a slow try is over": bug(
        "physics", "before its herald", LinkSide._load, "now + link_plan.try_time", "now", SLOW,
    ),
    "swap in no time": bug("physics", "less than swap_ms", RelayRole.on_linked, "if now < ends:", "if False:", SLOW),
    "try with every memory at once": bug(
        "physics", "tries under way", Network.__init__, "scenario.emitter_limits()", "[0] * len(hardware)", SLOW,
    ),
    "fail tries without an emitter": bug(
        "physics", "than its emitters had time for", CircuitSide._load, "emitters.ready_for(now, user)", "slots",
        (
            "protocol.scheduler=greedy", "hardware.emitters=1", "hardware.link_success=0.1", "hardware.fade_ms=200",
            "duration_ms=8000",
        ),
    ),
    "a wrong correction": bug("physics", "swaps give", RelayRole._pass, "^ self._outcome", "| self._outcome"),
    "claim too high a fidelity": bug(
        "physics", "at most", RelayRole._pass, "source.lease_stored + self._stored", "source.lease_stored",
    ),
    "enter the wrong bit": bug(
        "physics", "hardware gave bit", Sequencer._judge, "result_there if", "end_role.bit if",
    ),
    "discard after passing a lease on": bug(
        "use", "lost the committed", CircuitRelay._pass_on, "result = SwapResult(",
        "half.lease and index and self.side(index).port.send(SegmentLost(self.circuit, half.attempt))\n"
        "        result = SwapResult(",
        CIRCUITS,
    ),
    "forward only some results": bug(
        "use", "no fault, loss or late message", CircuitRelay.on_result,
        "self._pass_on(index, half)", "(index or now % 5) and self._pass_on(index, half)",
        (*CIRCUITS, "hardware.fade_ms=20"),
    ),
    "a wrong correction after forwarding": bug(
        "physics", "swaps give", CircuitRelay.on_result,
        "half.learn(result)", "result.correction = half.correction; half.learn(result)", CIRCUITS,
    ),
    "forward to the wrong try": bug(
        "use", "never joined", CircuitRelay._pass_on, "self.circuit, half.other_attempt,",
        "self.circuit, half.other_attempt ^ 1,", CIRCUITS,
    ),
    "take a failed swap for a good one": bug(
        "use", "never joined", CircuitRelay._on_swapped,
        "if outcome < 0:", "if (outcome := max(outcome, 0)) < 0:", CIRCUITS,
    ),
    "the ends work out different expiries": bug(
        "use", "where the other end's expires", terms_of,
        "min(own.lease.expiry, far.lease.expiry)", "own.lease.expiry", CIRCUITS,
    ),
    "a pair outlasts a lease": bug(
        "use", "where a lease ends", terms_of,
        "min(own.lease.expiry, far.lease.expiry)", "max(own.lease.expiry, far.lease.expiry)", CIRCUITS,
    ),
    "free a leased half as its commit comes": bug(
        "use", "was released", CircuitEnd.on_result, "half.read_commit(now)",
        "half.abort(now) if self.plan.last and half.attempt % 3 and not half.over and not half.terms\\\n"
        " else half.read_commit(now)", CIRCUITS,
    ),
    "use a try twice": bug(
        "memory", "reuses the identity", CircuitSide._load,
        "self._quantum_link, tries.attempt)", "self._quantum_link, tries.attempt % 8)", CIRCUITS,
    ),
    "give a pair its circuit's identity": bug(
        "memory", "that identity is used twice", SequencerEnd._lease,
        "self._identities.take(now)", "self._identities.take(now) if half.attempt % 7 else self.circuit", CIRCUITS,
    ),
    "swap a try that only one side loaded": bug(
        "physics", "made no link pair", CircuitSide._resolve, "first + count", "1 << 16", CIRCUITS,
    ),
    "swap a circuit's half before its herald": bug(
        "physics", "before its herald", CircuitSide._load,
        "self.port.send(CircuitHerald(holder, first - self._first, count, now))",
        "self._foretold = {**(self._foretold or {}), first: count}", CIRCUITS,
    ),
    "leave a relay's storage out of a circuit's fidelity": bug(
        "physics", "at most", CircuitRelay._pass_on, "half.stored + stored", "half.stored", CIRCUITS,
    ),
    "keep a pair whose purification failed": bug(
        "use", "was kept after its purification", Purifier.on_step, "if not agree:", "if False:", PURIFIES,
    ),
    "purify at one side only": bug(
        "use", "no other node made that step", Purifier.on_step,
        "agree = self._context.pool.purify(kept.memory, spent.memory, self._circuit, step.rotation) == step.bit",
        "agree = self._context.pool.release(spent.memory, self._circuit) is None", PURIFIES,
    ),
    "purify with another rotation than the leader's": bug(
        "use", "did not make the same rotation", Purifier.on_step, "self._circuit, step.rotation)",
        "self._circuit, records.ABOUT_Y)", PURIFIES,
    ),
    "leave a purification out of the correction": bug(
        "physics", "swaps give", Purity.correction, " ^ self._turn", "", PURIFIES,
    ),
    "claim too much of a purification": bug(
        "physics", "at most", Purifier.on_step, "purified(state_of(before), other,",
        "purified(state_of(before), state_of(_NO_LOSSES),", PURIFIES,
    ),
    "open a circuit's pair unconfirmed": bug(
        "use", "no commit to confirm", PairEnd.__init__, "self._confirmed = False", "self._confirmed = True", CIRCUITS,
    ),
    "open a circuit's pair after its request's deadline": bug(
        "outcome", "past the deadline", SequencerEnd._lease, "min(self.horizon, job.deadline - 2 * error)",
        "self.horizon", (*CIRCUITS, "load.deadline_ms=50"),
    ),
}  # fmt: skip


@dataclass(frozen=True)
class Guard:
    """A check in the protocol, the edit that removes it, and a test that must fail without it."""

    test: str  # its pytest id, from tests/
    edits: tuple[Edit, ...]
    error: str = "AssertionError|assert "  # how it fails, so that merely broken code is noticed


def guard(test, where, snippet, replacement, **how):
    return Guard(test, (Edit(where, snippet, replacement),), **how)


def plant(planted: Bug | Guard, folder: Path) -> dict[str, str]:
    """Copy the package's source into `folder` with the bug in it. Returns an environment that imports it."""
    package = folder / "swapchain"
    compiled = shutil.ignore_patterns("*.so", "*.pyd", "__pycache__")
    shutil.copytree(Path(swapchain.__file__).parent, package, ignore=compiled)
    for edit in planted.edits:
        edit.apply(folder)
    return {**os.environ, "PYTHONPATH": str(folder)}


_SIMULATE = """
import pathlib, sys
from swapchain.sim.simulation import simulate
from swapchain.scenario.load import load_scenario
simulate(load_scenario(None, sys.argv[2:]), pathlib.Path(sys.argv[1]))
"""


def simulate_with(planted: Bug, folder: Path) -> Path:
    """Run a short demo on the buggy protocol, and return its run folder."""
    command = [sys.executable, "-c", _SIMULATE, str(folder / "run"), *SHORT, *planted.needs]
    subprocess.run(command, env=plant(planted, folder), check=True, timeout=300)
    return folder / "run"


def assert_needed(removed: Guard, folder: Path) -> None:
    """Run a guard's test on a copy of the source that lacks the guard. It must fail, and in the way expected."""
    test = str(TESTS / removed.test)
    options = ("-qx", "--tb=line", "-p", "no:cacheprovider", f"--basetemp={folder / 'tmp'}")
    done = subprocess.run(
        [sys.executable, "-m", "pytest", *options, test],
        env=plant(removed, folder) | {"PYTEST_ADDOPTS": ""}, capture_output=True, text=True, timeout=600,
    )  # fmt: skip
    assert done.returncode == pytest.ExitCode.TESTS_FAILED, done.stdout + done.stderr
    assert re.search(f": ({removed.error})", done.stdout), f"the edit broke the code:\n{done.stdout}"
