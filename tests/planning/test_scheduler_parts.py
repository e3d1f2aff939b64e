"""The scheduler keeps the first item of a container apart, and caches costs. Each must act as the plain way does."""

from random import Random

import pytest
from rigs.faults.rig import SURE, A, B, line, network

from swapchain.formats.entries import ID_NODES, Request
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.protocol.job import Job
from swapchain.protocol.packed_entry import pack
from swapchain.protocol.scheduling.flow import Booking, Bookings, Flow
from swapchain.protocol.scheduling.turns import TurnClock
from swapchain.runtime.applications import SiteApplications
from swapchain.runtime.trace_files import BufferedTrace
from swapchain.runtime.workload import Workload
from swapchain.sim.disk import SimDisk
from swapchain.sim.scheduler import SimRuntime, SimScheduler


def request(number):
    return Request(number * ID_NODES + A, "k", 0, False, 1, 10**7, 1000)


@pytest.fixture
def scheduler(tmp_path):
    planner, trace = Planner(Network(network(line(2), *SURE))), BufferedTrace(tmp_path / "trace")
    runtime = SimRuntime(SimScheduler(planner), planner, A, 0, trace)
    runtime.make_endpoint(
        SimDisk(tmp_path / "a.db"), SiteApplications(A, trace, Workload([], memoryview(b""), 0))
    )
    return runtime.node.scheduler


def test_bookings_leave_by_their_turns_and_then_by_their_requests(scheduler):
    random, heap, waiting = Random(1), Bookings(), []
    route_set = scheduler.offers.route_set(B, request(1))
    for number in range(1, 3000):
        if random.random() < (0.7 if number // 100 % 2 else 0.25) or not waiting:
            booking = Booking(Flow(Job(B, pack(request(number)).data, True, 0), heap), route_set, 0)
            booking.turn = float(random.randrange(8))
            heap.push(booking)
            waiting.append(booking)
        else:
            waiting.remove(heap.first)
            heap.pop()
        assert heap.first is min(waiting, key=lambda each: (each.turn, each.job.id), default=None)
        assert set(heap.all()) == set(waiting)


def test_a_large_request_starts_no_earlier_than_the_last_leap_of_the_clock():
    random, clock, moves = Random(2), TurnClock(), []
    for _ in range(500):
        before = clock.front
        moves.append((clock.serve(before + 2.0 ** random.randrange(12)) - before, clock.front))
        step = 2.0 ** random.randrange(-6, 7)
        leaps = [end for length, end in moves if length > 32 * step]
        assert clock.next_turn(0.0, step, 100) == max([step, *leaps])


def test_a_route_costs_what_the_latest_prices_say_however_many_have_changed(scheduler):
    random, prices = Random(3), scheduler.prices
    route = scheduler.offers.route_set(B, request(1)).usual_route
    for now in range(500):
        prices.hear(now, random.choice(route.nodes), random.choice([0.0, 1.0, 1.0, 2.5]))
        for _ in range(random.choice([0, 0, 3, 15, 16, 40])):
            prices.hear(now, random.randrange(10, 40), random.random())
        route.update_cost(prices)
        assert route.cost == route.plan.cost_per_utility_at(prices)
