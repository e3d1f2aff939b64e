"""Many hosts leave their voters and their leader the time to work."""

from collections import Counter

from rigs.council.schedules import settle
from rigs.council.world import World

from swapchain.cluster.council.messages import Report
from swapchain.cluster.council.rules import Timing


def reports_to_the_first_voter(hosts):
    """In a second, while one host has not been started, so that no leader can be elected."""
    world, counts = World(1, hosts), Counter()
    world.drops = lambda rank, message: counts.update([rank] * isinstance(message.body, Report))
    for host in world.hosts[:-1]:
        world.start(host)
    world.run(10)
    assert world.leader() is None
    return counts[0] / 10


def test_a_long_search_for_a_leader_costs_the_voters_no_more_among_many_hosts():
    assert reports_to_the_first_voter(64) < 1.25 * reports_to_the_first_voter(16)


def test_many_hosts_find_a_lost_leaders_successor_as_soon_as_few_do():
    (world := World(1, 64)).start_all()
    settle(world)
    world.crash(world.leader())
    world.run(2 * Timing().election_s + Timing().report_s)
    assert all(host.council.reporter.right_until > world.now * host.rate + host.offset for host in world.up())


def test_the_leader_of_many_hosts_does_not_decide_anew_for_each_report():
    (world := World(1, 64)).start_all()
    settle(world)
    leader, times = world.leader().council._leader, []
    leader._rights.on_report = lambda *all, usual=leader._rights.on_report: usual(*all) or True  # all is news
    leader._decide = lambda now, usual=leader._decide: usual(now) or times.append(now)
    for host in world.hosts:
        world.after(host.rank / 256, host.council.reporter.hurry)
    world.run(2)
    assert 2 / Timing().heartbeat_s / 2 < len(times) <= 2 / Timing().heartbeat_s / 0.75 + 1
