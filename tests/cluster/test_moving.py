"""Nodes are moved away from a machine that holds the others up."""

import pytest
from rigs.cluster.recovery import (
    Run,
)
from rigs.cluster.rig import until

from swapchain.cluster.control.census import Tally
from swapchain.cluster.placement.partition import Weights, divide, weigh
from swapchain.cluster.placement.shifting import loads_of, shift
from swapchain.cluster.shard.balance import Balance
from swapchain.planning.network import Network
from swapchain.scenario.load import load_scenario

NODES = dict.fromkeys(range(16), 230)
ASK_FOR_MOVES = """
from swapchain.cluster.shard.balance import Balance

def ask(self, nodes, cost, moves):
    self.weigh = lambda *_: {{0: 1.0, 1: 1.0, 2: 1.0}} | {{{slow}: 0.3}} if {wanted} else {{}}
    self.is_crowded = lambda rank: False

Balance.__init__ = ask
"""


def first_move(busy, moves=0, left=1000, nodes=NODES, seconds=200):
    """`busy` gives a rank's share at a second. Returns the second, and the factors against the first rank's."""
    balance, worked = Balance(nodes, 6.0, moves), dict.fromkeys(nodes, 0.0)
    for beat in range(1, 4 * seconds):
        worked = {rank: so_far + busy(rank, beat / 4) / 4 for rank, so_far in worked.items()}
        if factors := balance.weigh({rank: Tally(beat / 4, its) for rank, its in worked.items()}, left):
            return beat / 4, {rank: factor / factors[0] for rank, factor in factors.items()}
    return None


def slow_between(start, end):
    return lambda rank, second: (1.0 if rank == 3 else 0.7) if start < second <= end else 0.9


def test_a_machine_that_stays_slow_gets_half_as_much_and_the_others_keep_their_shares():
    second, factors = first_move(slow_between(60, 1000))
    assert second == 79 and factors == pytest.approx(dict.fromkeys(NODES, 1.0) | {3: 0.49})
    assert first_move(slow_between(60, 1000), moves=1)[0] == 98


def test_a_slow_machine_is_relieved_though_another_is_busier_now_and_then():
    def busy(rank, second):
        return 0.97 if rank == 3 else 1.0 if rank == 5 and second % 16 < 5 else 0.6

    second, factors = first_move(busy)
    assert second <= 20 and factors[3] == pytest.approx((0.6 / 0.97) ** 2)


def test_the_slower_of_two_machines_is_relieved():
    assert first_move(slow_between(60, 1000), nodes={0: 400, 3: 400}) == (79, pytest.approx({0: 1, 3: 0.49}))


def test_small_differences_are_evened_out_once_they_have_lasted():
    second, factors = first_move(lambda rank, second: {3: 1.0, 7: 0.8}.get(rank, 0.93), seconds=300)
    assert second == 250
    assert factors == pytest.approx(dict.fromkeys(NODES, 1.0) | {3: 0.93**2, 7: (0.93 / 0.8) ** 2})


def test_no_move_is_made_that_would_not_pay():
    assert first_move(slow_between(60, 76)) is None
    assert first_move(lambda rank, second: slow_between(0, 16)(rank, second % 20)) is None
    assert first_move(lambda rank, second: 1.0 if rank == 3 else 0.82) is None
    assert first_move(lambda rank, second: 1.0 if rank == 3 else 0.97, seconds=300) is None
    assert first_move(lambda rank, second: 0.6 if rank == 3 else 0.2) is None
    assert first_move(slow_between(60, 1000), nodes={3: 900}) is None
    assert first_move(slow_between(60, 1000), left=15) is None
    assert first_move(slow_between(60, 1000), nodes=dict.fromkeys(range(4), 5)) is None
    assert first_move(lambda rank, second: 0.9 - 0.05 * (rank % 2)) is None
    assert first_move(lambda rank, second: 1.0 if rank == second // 3 % 16 else 0.7) is None
    assert first_move(lambda rank, second: 1.0 if rank == second // 12 % 16 else 0.7) is None
    assert first_move(lambda rank, second: 0.0) is None


@pytest.mark.parametrize(
    ("own", "others", "crowded"), [(0.4, 0.7, True), (0.4, 0.4, True), (0.8, 0.9, False), (0.5, 0.4, False)]
)
def test_a_busy_program_is_told_from_a_slow_processor(own, others, crowded):
    balance = Balance(NODES, 6.0, 0)
    balance.weigh({rank: Tally(1, 1, own) if rank == 3 else Tally(1, 0.7, others) for rank in NODES}, 1000)
    assert balance.is_crowded(3) == crowded


def cut(weights, placement):
    return sum(placement[a] != placement[b] for a, its in enumerate(weights.links) for b in its)


@pytest.mark.parametrize(
    "shares",
    [{0: 2, 1: 1, 2: 2, 3: 2}, {0: 1, 2: 1, 3: 1}, dict.fromkeys(range(5), 1), {0: 1, 1: 1, 3: 1, 7: 1}],
)
def test_shifted_borders_give_the_new_shares_and_stay_short(shares):
    weights = weigh(Network(load_scenario("continental")))
    before = divide(weights, [1] * 4)
    after = shift(weights, before, shares)
    unit = sum(weights.loads) / sum(shares.values())
    assert loads_of(weights, after) == pytest.approx({r: unit * s for r, s in shares.items()}, rel=0.05)
    assert cut(weights, after) < 2 * cut(weights, divide(weights, list(shares.values())))
    stay = [old == new for old, new in zip(before, after, strict=True) if old in shares]
    assert sum(stay) > 0.55 * len(stay)


@pytest.mark.parametrize("shares", [{0: 1, 2: 1}, {0: 1, 1: 0.3, 2: 1}, {2: 1}, {0: 1, 5: 1, 6: 1}])
def test_a_network_in_pieces_is_shared_out_too(shares):
    rings = Weights([100] * 60, [{n // 20 * 20 + (n + step) % 20: 5 for step in (1, -1)} for n in range(60)])
    after = shift(rings, [node // 20 for node in range(60)], shares)
    unit = 6000 / sum(shares.values())
    assert loads_of(rings, after) == pytest.approx({r: unit * s for r, s in shares.items()}, abs=400)


@pytest.mark.parametrize("slow", [0, 2])
def test_a_machine_that_rests_is_not_taken_in_again_at_once(rig, sim, slow):
    rig.run_first(ASK_FOR_MOVES.format(slow=slow, wanted="len(nodes) == 3"))
    rig.run_first("from swapchain.cluster.decisions import rewind; rewind._MANY = 3")
    run, seen = Run(rig, 3), set()
    run.begin()

    def rests_through_three_checkpoints():
        if (newest := run.map(1).kept) and slow not in newest.ranks:
            seen.add(newest)
            return sum(kept.generation == newest.generation for kept in seen) >= 3

    until(rests_through_three_checkpoints, "it has rested")
    run.finishes_as(sim, 0, 1, 2)


ONE_IS_CROWDED = """
from swapchain.cluster.decisions import rewind
from swapchain.cluster.host import loop
from swapchain.cluster.placement.machine_speed import Measured

rewind._MANY = 3
loop.speed_if_it_matters = lambda config, known: Measured(100, 0.5 if config.rank == {slow} else 1)
"""


@pytest.mark.parametrize("slow", [0, 2])
def test_a_run_that_begins_without_a_crowded_machine_is_still_the_same_run(rig, sim, slow):
    rig.run_first(ONE_IS_CROWDED.format(slow=slow))
    run = Run(rig, 3)
    run.begin()
    run.passes(slow)
    assert (run.map(slow).generation, {*run.map(slow).ranks}) == (1, {0, 1, 2} - {slow})
    assert not run.finishes_as(sim, 0, 1, 2)["recoveries"]
    assert f"The run begins without machine {slow}" in "".join(map(str, run.said.values()))


def test_a_run_whose_nodes_are_moved_is_still_the_same_run(rig, sim):
    rig.run_first(ASK_FOR_MOVES.format(slow=1, wanted="not moves"))
    run = Run(rig, 3, "--checkpoint-s", "1000")
    run.begin()
    placement = until(lambda: (map := run.map(0)).rewinding.moved and map.placement(), "they agree to move")
    summary = run.finishes_as(sim, 0, 1, 2)
    assert placement.count(1) < min(map(placement.count, (0, 2)))
    causes = [setback["cause"] for setback in summary["setbacks_wall_s"]]
    assert "move" in causes and causes.count("recovery") <= summary["recoveries"]


COUNT_THOSE_THAT_SAVE = """
from swapchain.cluster.shard.children import node_processes

def send(self, node, command, usual=node_processes.NodeProcesses._send):
    with open("saving", "a") as file:
        file.write(f"{[*self.saved.values()].count(None)} ")
    usual(self, node, command)

node_processes.NodeProcesses._send, node_processes.usable_cores = send, lambda: 1
"""


def test_only_a_few_nodes_save_at_once_so_that_a_slow_machines_host_is_heard(rig, sim):
    rig.run_first(COUNT_THOSE_THAT_SAVE)
    run = Run(rig, 2)
    run.begin()
    run.passes(0)
    run.finishes_as(sim, 0, 1)
    assert max(map(int, (rig.path / "saving").read_text().split())) == 4


BEFORE_THE_FIRST_STEP = """
from copy import copy
from types import SimpleNamespace
from swapchain.cluster.shard.checkpointer import Checkpointer

def prepare_move(self, prepare=Checkpointer.prepare_move):
    (early := copy(self))._time = SimpleNamespace(reached=lambda: 0)
    self._move_from = prepare(early)
    return self._move_from

Checkpointer.prepare_move = prepare_move
"""


def test_nodes_that_were_held_for_a_move_go_on_if_none_comes(rig, sim):
    rig.run_first(BEFORE_THE_FIRST_STEP)
    rig.run_first(ASK_FOR_MOVES.format(slow=1, wanted=True))
    rig.run_first("from swapchain.cluster.decisions import rewind; rewind._move = lambda map, *_: map")
    rig.run_first("from swapchain.cluster.shard import checkpointer; checkpointer._MOVE_PATIENCE = 1.0")
    run = Run(rig, 3, "--checkpoint-s", "1000")
    run.begin()
    until(lambda: run.map(0).kept, "the move's checkpoint counts")
    run.finishes_as(sim, 0, 1, 2)


A_MOVE_WHILE_COPYING = """
import os, pathlib
from swapchain.cluster.recovery.copier import Copier
from swapchain.cluster.shard.checkpointer import Checkpointer

def take(self, *all, usual=Checkpointer._take):
    if (cost := usual(self, *all)) is not None:
        pathlib.Path("saved").touch()
    return cost

def stand_still(self, time, usual=Checkpointer._stand_still):
    if self._time.held_before == time:
        pathlib.Path("still").touch()
    usual(self, time)

Checkpointer._take, Checkpointer._stand_still = take, stand_still
Copier._pack = lambda *all, usual=Copier._pack: os.path.exists("still") and usual(*all)
"""


def test_nodes_stand_still_also_for_a_move_whose_checkpoint_is_being_copied_already(rig, sim):
    rig.run_first(A_MOVE_WHILE_COPYING)
    rig.run_first(ASK_FOR_MOVES.format(slow=1, wanted="not moves and os.path.exists('saved')"))
    run = Run(rig, 3)
    run.begin()
    until(lambda: run.map(0).rewinding.moved, "they agree to move")
    run.finishes_as(sim, 0, 1, 2)
