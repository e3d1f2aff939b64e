"""Lossy links: first two ports alone, message by message, and then whole runs."""

from collections import Counter
from heapq import heappop, heappush
from itertools import count
from random import Random

import pytest
from librt.vecs import vec
from mypy_extensions import i64
from rigs.faults.rig import UNREPAIRED, A, B, audited, line, network

from swapchain.formats import records
from swapchain.formats.scenario_model import Ask
from swapchain.hardware.trace import Trace
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.messages import Abort, LossReport
from swapchain.protocol.transport.link_repair import TAG_BITS
from swapchain.sim.scheduler import SimRuntime, SimScheduler

SENDER, RECEIVER = 2, 3
GAP = 1000  # between messages


class Link:
    """Two relays 2 ms apart. They send to stand-ins, and `lose` picks what does not get from there to the other."""

    def __init__(self, *settings):
        self.planner = Planner(Network(network(line(2), "hardware.clock_error_ms=0", *settings)))
        self.routed = SimScheduler(self.planner)
        self.routed.runtimes = [self.runtime(node, 0) for node in range(4)]
        self.nodes = {node: self.runtime(node, 0) for node in (SENDER, RECEIVER)}
        self.lose = lambda message: False
        self.now, self.numbers, self.flying, self.order = 0, count(), [], count()
        self.carried, self.passed_on, self.reports = Counter(), [], 0

    def runtime(self, node, boot):
        return SimRuntime(self.routed, self.planner, node, boot, Trace(vec[i64]([0] * 4096)))

    def send(self, many, decisive=False):
        """Returns their numbers."""
        numbers = [next(self.numbers) for _ in range(many)]
        for number in numbers:
            self.nodes[SENDER].channels[RECEIVER].send(Abort(number, 0, 0), decisive)
            self.wait(GAP)
        self.wait(10 * GAP)
        return numbers

    def wait(self, time):
        for self.now in range(self.now + 250, self.now + time + 1, 250):  # noqa: B020
            for node, runtime in self.nodes.items():
                runtime.advance(self.now)
                runtime.move_to(self.now)
                self.collect(node)
            while self.flying and self.flying[0][0] <= self.now:
                _, _, node, message, tag = heappop(self.flying)
                accepted = self.nodes[node].channels[SENDER + RECEIVER - node].accept(self.now, message, tag)
                if accepted and isinstance(message, Abort):
                    self.passed_on.append(message.chain)

    def collect(self, node):
        stand_in = self.routed.runtimes[node]
        while (due := stand_in.next_due()) < NEVER:
            message = stand_in._events.take()
            if stand_in._events.sender in self.nodes:
                self.reports += isinstance(message, LossReport)
                self.carried.update([message.chain] if isinstance(message, Abort) else [])
                if not self.lose(message):
                    heappush(self.flying, (due, next(self.order), node, message, stand_in._events.tag))

    def copies(self, many, decisive=False):
        """The mean number of times that each of the next messages is sent."""
        return sum(self.carried[number] for number in self.send(many, decisive)) / many


def lossy(rate):
    draw = Random(1)
    return lambda message: draw.random() < rate


@pytest.mark.parametrize(("rate", "least", "most"), [(0, 1, 1), (0.005, 2, 2.1), (0.05, 2.9, 4)])
def test_a_link_repeats_as_its_measured_loss_calls_for(rate, least, most):
    link = Link()
    link.lose = lossy(rate)
    link.send(1000)
    assert least <= link.copies(500) <= most
    assert sorted(link.passed_on)[-500:] == list(range(1000, 1500))
    assert len(set(link.passed_on)) == len(link.passed_on)
    assert (link.reports > 0) == (rate > 0)


def test_a_decisive_message_is_repeated_once_more():
    link = Link()
    link.nodes[SENDER].channels[RECEIVER].accept(0, LossReport(0, 0, 0), 0)
    assert (link.copies(50), link.copies(50, decisive=True)) == (2, 3)


def test_a_loss_nearby_makes_a_young_link_repeat_until_it_knows_better():
    link = Link()
    link.nodes[SENDER].channels[RECEIVER].accept(0, LossReport(0, 0, 0), 0)
    assert link.copies(100) == 2
    link.send(700)
    assert link.copies(100) == 1


def test_a_link_that_has_healed_stops_repeating_and_keeps_nothing():
    link = Link()
    link.lose = lossy(0.05)
    assert link.copies(300) > 2
    link.lose = lossy(0)
    link.send(4200)
    assert link.copies(100) == 1
    assert link.nodes[SENDER].channels[RECEIVER].history is None


def burst(link, numbers):
    """Lose the first sending of each of these."""
    link.lose = lambda sent: (
        isinstance(sent, Abort) and sent.chain in numbers and link.carried[sent.chain] == 1
    )


def test_a_burst_is_sent_again_and_leads_to_no_repeats():
    link = Link()
    burst(link, [*range(10, 15), *range(50, 60)])
    link.send(100)
    assert set(range(100)) - set(link.passed_on) == set(range(10, 15))  # until then, nothing was kept
    assert link.copies(100) == 1


def test_what_is_older_than_a_base_timeout_is_not_sent_again():
    link = Link()
    burst(link, [*range(10, 15), *range(50, 150)])
    link.send(200)
    assert 60 not in link.passed_on and 140 in link.passed_on


def test_numbers_go_round():
    link = Link()
    link.nodes[SENDER].channels[RECEIVER].sent = link.nodes[RECEIVER].channels[SENDER].expected = (
        1 << TAG_BITS - 1
    ) - 55
    burst(link, [*range(10, 15), *range(50, 60)])
    link.send(100)
    assert sorted(link.passed_on)[10:] == list(range(15, 100))


@pytest.mark.parametrize("node", [SENDER, RECEIVER])
def test_a_restart_is_no_loss_and_costs_no_message(node):
    link = Link()
    link.send(50)
    link.nodes[node] = link.runtime(node, link.now)
    link.send(50)
    assert (link.passed_on, link.reports) == (list(range(100)), 0)


def long_line(tmp_path, *settings, faults=()):
    """Twelve hops, with no time for a query."""
    scenario = network(line(11, 2.5), "duration_ms=2000", *settings, clients=[(Ask(A, B), 20)], faults=faults)
    return audited(scenario, tmp_path)


def summary(tmp_path, *settings, faults=()):
    return long_line(tmp_path, *settings, faults=faults).summary


def one_sided_after_the_first_chains(run):
    """The first chains commit before most links have seen a loss, so nothing of theirs is repeated."""
    opens = [run.records(site, records.OPEN) for site in "ab"]
    one_sided = set(opens[0]["id"]) ^ set(opens[1]["id"])
    assert len(one_sided) == run.summary.pairs_one_sided
    return [pair for rows in opens for pair in rows["id"][rows["time"] > 100_000] if pair in one_sided]


@pytest.mark.parametrize("seed", ["seed=1", "seed=2", "seed=3"])
def test_a_long_line_keeps_its_rate_and_its_agreement_under_loss(tmp_path, seed):
    clean, repaired = summary(tmp_path, seed), long_line(tmp_path, seed, "channel.loss=0.01")
    unrepaired = long_line(tmp_path, seed, "channel.loss=0.01", UNREPAIRED)
    assert repaired.summary.delivered > 0.9 * clean.delivered > 1.5 * unrepaired.summary.delivered
    assert not one_sided_after_the_first_chains(repaired) and one_sided_after_the_first_chains(unrepaired)
    assert repaired.summary.pairs_one_sided <= 1


def test_reordering_doubling_and_crashes_are_not_taken_for_loss(tmp_path):
    noise = ("channel.jitter_ms=0.3", "channel.duplicate=0.02", "duration_ms=600")
    faults = [
        'at_ms = 200, do = "kill", nodes = ["r5"], for_ms = 10',
        'at_ms = 400, do = "pause", nodes = ["r7"], for_ms = 40',
    ]
    on, off = summary(tmp_path, *noise, faults=faults), summary(tmp_path, *noise, UNREPAIRED, faults=faults)
    assert on.delivered > 0 and on.messages_per_request == off.messages_per_request


def test_short_cuts_cost_less_than_without_repair(tmp_path):
    cuts = [f'at_ms = {at}, do = "cut", links = [["r5", "r6"]], for_ms = 1' for at in range(100, 2000, 97)]
    assert (
        summary(tmp_path, faults=cuts).delivered > 1.2 * summary(tmp_path, UNREPAIRED, faults=cuts).delivered
    )


@pytest.mark.parametrize("burst", [1500, 4000, 20_000])
def test_a_link_falls_quiet_after_jitter_has_shuffled_a_large_burst(burst):
    link = Link("channel.jitter_ms=1")
    for number in range(burst):
        link.nodes[SENDER].channels[RECEIVER].send(Abort(number, 0, 0))
    for _ in range(100):
        link.wait(GAP)
        assert link.reports < burst
    assert not link.flying and set(link.passed_on) == set(range(burst))


def test_a_sender_keeps_no_message_that_is_too_old_to_send_again():
    link = Link()
    sender = link.nodes[SENDER].channels[RECEIVER]
    history = sender.expect_loss()
    link.send(300)
    kept = sum(message is not None for message in history._messages)
    assert kept == link.planner.network.base_timeout // GAP + 1
