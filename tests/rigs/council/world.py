"""Hosts that run the council's real core, with simulated clocks, disks and wires. A seed fixes all that happens."""

from dataclasses import dataclass, replace
from heapq import heappop, heappush
from itertools import count
from random import Random

from rigs.council.observer import Observer
from rigs.council.roll_call import Join, RollCall

from swapchain.cluster.council.core import Council
from swapchain.cluster.council.records import Standing
from swapchain.cluster.council.rules import CLOCK_DRIFT, Timing


@dataclass
class Weather:
    """Times are seconds."""

    delay: float = 0.002
    loss: float = 0.0
    repeats: float = 0.0
    late: float = 0.0  # the share of messages that take up to `late_by`
    late_by: float = 5.0
    save: float = 0.004
    least_save: float = 0.0  # which comes on top


class Host:
    def __init__(self, rank, timing, random):
        self.rank, self.timing = rank, timing
        self.rate = 1 + random.uniform(-0.49, 0.49) * CLOCK_DRIFT
        self.offset = 0.0
        self.council = None  # while it is down
        self.saves = [None]  # all that its disk has ever held
        self.saving = None
        self.bequest = None  # a name, with the last save of the sure host that has made way for a successor
        self.noted = 0  # the number of ranks that is noted beside its key, which outlasts its folder
        self.held = None  # while it is paused, what waits for it
        self.disk_free_at = 0.0
        self.slower_s = 0.0  # by which each of its saves takes longer than the weather says
        self.seen = None  # its commit, its right and whether it leads, after its last turn

    def inherit(self):
        """The name that a new life follows, as `Member` finds it."""
        (name, last_save), self.bequest = self.bequest or (0, None), None
        return name if self.saves[-1] == last_save else 0

    def true_time(self, reading):
        return (reading - self.offset) / self.rate


class World:
    def __init__(self, seed, hosts, timing=Timing(), kept=4, user=RollCall):  # noqa: B008
        self.random = Random(seed)
        self.timing, self.kept = timing, kept
        self.now = 0.0
        self.weather = Weather()
        self.cuts = set()  # of (sender, receiver)
        self.deaf, self.mute = set(), set()
        self.hosts = [Host(rank, timing, self.random) for rank in range(hosts)]
        self.founders = hosts  # as in the hosts file
        self.user = user(hosts, self.random)
        self.user.now = lambda: self.now
        self.observer = Observer(self)
        self.drops = None  # called with each message's receiver and the message, and says whether to drop it
        self.on_news = None  # called with a host that has won an election or applied something
        self.turns = 0
        self._events, self._order = [], count()

    def after(self, delay, action, *arguments):
        heappush(self._events, (self.now + delay, next(self._order), action, arguments))

    def run(self, seconds):
        end, events, most = self.now + seconds, self._events, 2000 * len(self.hosts)
        while events and events[0][0] <= end:
            self.now, _, action, arguments = heappop(events)
            action(*arguments)
            assert len(events) < most, "the hosts flood each other"
        self.now = end

    def run_until(self, condition, seconds, what):
        end = self.now + seconds
        while not condition():
            assert self.now < end, f"no progress: waited in vain until {what}"
            self.run(self.timing.heartbeat_s)

    def up(self):
        return [host for host in self.hosts if host.council]

    def leader(self):
        leaders = [host for host in self.hosts if host.council and host.council.leads]
        return max(leaders, key=lambda host: host.council.replica.term, default=None)

    def start(self, host):
        if host.council:
            return
        life = 1 + self.random.getrandbits(62)
        host.offset, host.seen = self.random.uniform(0, 1000) - self.now, None
        rules = replace(self.user.rules, decide=lambda state, view: self.observer.decide(host, state, view))
        report = self.user.started(host)
        stored = host.saves[-1]
        ranks = max(
            self.founders, host.rank + 1, self._ranks_in(stored.snapshot.state) if stored else host.noted
        )
        host.council = Council(
            rules, host.rank, ranks, life, stored, report, host.timing, self.kept, host.inherit()
        )
        self.observer.started(host)
        self.after(0, self._timer, host, host.council)

    def join(self):
        """Asks the leader to let another machine in. It is there to be started once that is decided."""
        if leader := self.leader():
            leader.council.propose(Join(len(self.hosts) + 1))

    def _ranks_in(self, state):
        return max(self.founders, state.machines)

    def _follow_roster(self, host):
        ranks = self._ranks_in(host.council.state)
        host.noted = max(host.noted, ranks)
        host.council.count_in(ranks)
        self.hosts += [Host(rank, self.timing, self.random) for rank in range(len(self.hosts), ranks)]

    def start_all(self):
        for host in self.hosts:
            self.start(host)

    def crash(self, host):
        if host.saving and self.random.random() < 0.5:
            host.saves.append(host.saving)
        host.council = host.saving = host.held = host.bequest = None

    def make_way(self, host):
        """For a successor, which is yet to be started."""
        council = host.council
        self.crash(host)
        if council and council.replica.standing is Standing.SURE:
            host.bequest = council.replica.name, host.saves[-1]

    def pause(self, host):
        if host.council and host.held is None:
            host.held = []

    def resume(self, host):
        held, host.held = host.held or [], None
        for action, *arguments in held:
            self.after(0, action, host, *arguments)

    def starve(self, host, longest_s, until):
        """It gets only a moment now and then."""
        if self.now < until:
            self.pause(host)
            self.after(gap := longest_s * self.random.uniform(0.3, 1), self.resume, host)
            self.after(gap + 0.001, self.starve, host, longest_s, until)

    def heal(self):
        self.cuts, self.deaf, self.mute = set(), set(), set()

    def stir(self, host):
        if host.council and host.held is None:
            self.user.stir(host)
            self._turn(host)

    def _timer(self, host, council):
        if host.council is council:
            if host.held is not None:
                return host.held.append((self._timer, council))
            self._turn(host)
            self.after(self.timing.heartbeat_s * 0.51, self._timer, host, council)

    def deliver(self, host, message):
        """A message that is on its way reaches whichever life is there by then."""
        if host.held is not None:
            host.held.append((self.deliver, message))
        elif host.council:
            host.council.step(message, self.now * host.rate + host.offset)
            self._turn(host)

    def _saved(self, host, council):
        if host.council is not council:
            return
        if host.held is not None:
            host.held.append((self._saved, council))
        elif self.now < host.disk_free_at:
            self.after(self.timing.heartbeat_s, self._saved, host, council)
        else:
            host.saves.append(host.saving)
            host.saving = None
            standing = council.replica.standing
            council.saved()
            if council.replica.standing is not standing:
                self.observer.check_elections()
            self._turn(host)

    def _turn(self, host):
        self.turns += 1
        council, random, weather = host.council, self.random.random, self.weather
        reading = self.now * host.rate + host.offset
        council.tick(reading)
        ready = council.ready(reading)
        if ready.save:
            host.saving = ready.save
            save_s = host.slower_s + weather.least_save + weather.save * 2 * random()
            self.after(save_s, self._saved, host, council)
        for rank, message in ready.messages:
            if self.drops and self.drops(rank, message):
                continue
            if (
                (host.rank, rank) in self.cuts
                or host.rank in self.mute
                or rank in self.deaf
                or random() < weather.loss
            ):
                continue
            delay = weather.late_by if random() < weather.late else 2 * weather.delay
            self.after(delay * random(), self.deliver, self.hosts[rank], message)
            if random() < weather.repeats:
                self.after(weather.late_by * random() ** 2, self.deliver, self.hosts[rank], message)
        seen = council.replica.log.applied.index, council.reporter.right_until, council.leads
        if seen != host.seen:
            before, host.seen = host.seen or (-1, seen[1], False), seen
            self.observer.check(host, granted=seen[1] > before[1])
            if seen[2] > before[2]:
                self.observer.elected(host)
            if seen[2] and seen[0] > before[0]:
                self.observer.check_elections()
            if seen[0] > before[0] or before[1] == float("-inf"):
                self._follow_roster(host)
                self.user.applied(host)
            if self.on_news and (seen[0] > before[0] >= 0 or seen[2] > before[2]):
                self.on_news(host)
