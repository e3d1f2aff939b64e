"""Simulated hosts that find their council by the real roll call, and act on the real decisions of a cluster that is up.

The other schedules stay within what the council can bear. These go beyond it: machines are frozen, cut off or switched
off while the others serve on, and the others then lose their folders. Decisions are lost, so there is no one true log
to hold the hosts to. What they must do instead is to notice, and never to believe what they knew before.
"""

from collections import Counter
from functools import cache
from random import Random

from msgspec.structs import replace
from rigs.cluster.up_decisions import sound_report, terms
from rigs.council.world import World

from swapchain.cluster.access import Access, Grant
from swapchain.cluster.config import HostConfig, Machine, RunOptions
from swapchain.cluster.copies.choice import is_certain
from swapchain.cluster.copies.messages import Stamp, Tip
from swapchain.cluster.council.core import Council
from swapchain.cluster.council.log import LostDecisions
from swapchain.cluster.council.rules import Timing
from swapchain.cluster.decisions.decide import rules
from swapchain.cluster.founding.core import Founder
from swapchain.cluster.founding.doubts import Doubts
from swapchain.cluster.founding.greeting import Greeting, identity
from swapchain.cluster.founding.inventory import Inventory
from swapchain.cluster.founding.roll import Roll
from swapchain.cluster.map import Map
from swapchain.errors import BadInput
from swapchain.scenario.load import load_scenario

_TIMING = Timing(0.3, 0.3, 0.9, 1.2, 3)
_TURN_S, _CALL_S = 0.2, 0.5
_CALM_S = 60
_IN_TOUCH_FOR = 4 * 8 + 1  # seconds after its right has ended, with the longest stretch


@cache
def _config(hosts):
    machines = tuple(Machine("", port) for port in range(hosts))
    config = HostConfig("", load_scenario("demo"), RunOptions(stay_up=True), b"", machines)
    return config, identity(config)


class Folder:
    def __init__(self):
        self.kind = "empty"
        self.map = Map(rewinds=False)
        self.logs = {}  # by the council's name, all that was saved
        self.ledgers = Map()  # the last map that its nodes have acted on

    def copy(self):
        copy = Folder()
        copy.kind, copy.map, copy.ledgers = "copy", self.map, self.ledgers
        copy.logs = {name: saves[-1:] for name, saves in self.logs.items()}
        return copy

    def known(self):
        states = [saves[-1].snapshot.state for saves in self.logs.values() if saves[-1]]
        return max([self.map, *(state for state in states if state.council)], key=Map.age)

    def logged(self, council):
        if not (last := self.logs.get(council, [None])[-1]):
            return 0
        maps = last.snapshot.state, *(entry.change for entry in last.pending if entry.change)
        return maps[-1].lineage.length


class Process:
    """One start of a host. It plays the part of `host/seat.py` and of the host's loop."""

    def __init__(self, world, host):
        config, same = _config(len(world.hosts))
        config, folder = replace(config, rank=host.rank), host.folder
        self.stored = folder.known()
        self.logged = folder.logged(self.stored.council)
        lineage = max(self.stored.lineage, folder.ledgers.lineage, key=lambda its: its.length)
        ends = {
            s.number: dict.fromkeys(s.nodes, s.epoch) for s in folder.ledgers.shards if s.rank == host.rank
        }
        own = Greeting(
            host.rank, same, world.random.getrandbits(64), self.stored, logged=self.logged,
            inventory=Inventory(lineage, ends, kind=folder.kind),
        )  # fmt: skip
        self.roll = Roll(config, own)
        self.founder = Founder(config, self.roll, Doubts(config, self.roll, None, lambda rank: ""))
        self.map, self.asked = Map(), ()
        self.waited_s = self.call_at = 0.0
        self.is_ending = False


class Nobody:
    """Takes the place of the observer and of the rules' user."""

    def __init__(self, *_):
        pass

    def __getattr__(self, name):
        return lambda *_, **__: None


class Starts(World):
    def __init__(self, seed, hosts):
        super().__init__(seed, hosts, _TIMING, user=Nobody)
        self.observer, self.counts = Nobody(), Counter()
        self.revoked = set()  # the tokens whose revocation was confirmed
        self.latest = Map()  # that any host has served by
        self.is_stopping = False  # all have been given `down`
        self._councils = {}  # by life
        for host in self.hosts:
            host.folder, host.process, host.backup = Folder(), None, Folder()

    def clock(self, host):
        return self.now * host.rate + host.offset

    def serving(self):
        return [h for h in self.hosts if h.process and self.clock(h) < h.process.founder.right_until]

    def reaches(self, one, other):
        there = all(host.process and host.held is None for host in (one, other))
        return there and not {one.rank, other.rank} & self.deaf

    def start(self, host):
        if not host.process:
            host.offset, host.process = self.random.uniform(0, 1000), Process(self, host)
            self.after(0, self._host_timer, host, host.process)

    def crash(self, host):
        super().crash(host)
        host.process = None

    def pause(self, host):
        if host.process and host.held is None:
            host.held = []

    def resume(self, host):
        """Those that have been calling it are answered before it has had a turn."""
        callers = self.hosts if host.held is not None else ()
        super().resume(host)
        for other in callers:
            self._call(other, host)

    def isolate(self, host):
        self.deaf.add(host.rank)
        self.mute.add(host.rank)

    def deliver(self, host, message):
        """Each council has a key of its own."""
        if host.council and self._councils[message.life] == self._councils[host.council.replica.life]:
            try:
                super().deliver(host, message)
            except LostDecisions:
                self._turn_away(host)

    def stop(self, host, result):
        """As `conclude` does. The host then tells the others for as long as a call may take."""
        process, author = host.process, result.rank if result.ended_by is None else result.ended_by
        host.folder.map, process.is_ending = result.known, True
        process.roll.own = replace(process.roll.own, known=result.known, ended_by=author)
        self.after(2, lambda: host.process is process and self.crash(host))

    def _follow_roster(self, host):
        pass

    def _turn_away(self, host):
        """Its operator moves the folder away."""
        self.counts["turned away"] += 1
        self.crash(host)
        host.folder = Folder()

    def _host_timer(self, host, process):
        if host.process is not process:
            return
        if host.held is not None:
            return host.held.append((self._host_timer, process))
        self.after(_TURN_S, self._host_timer, host, process)
        roll = process.roll
        if self.now >= process.call_at:
            process.call_at = self.now + _CALL_S
            for other in self.hosts:
                if process.is_ending or not roll.own.in_touch or other.rank not in roll.reached:
                    self._call(host, other)
        process.waited_s += _TURN_S
        try:
            if not process.is_ending:
                self._host_turn(host, process)
        except BadInput:
            self._turn_away(host)

    def _call(self, caller, callee):
        if caller is callee or not caller.process:
            return
        answer = None
        if self.reaches(caller, callee):
            answer = self._greeting(callee)
            callee.process.roll.hear(caller.rank, self._greeting(caller))
        caller.process.roll.end_call(callee.rank, answer, self.clock(caller))

    def _greeting(self, host):
        greeting = host.process.roll.greeting(now := self.clock(host))
        if greeting.in_touch:
            right_until = host.council.reporter.right_until
            is_new = right_until == float("-inf")
            assert is_new or now < right_until + _IN_TOUCH_FOR, "a host says that it is in touch, but is not"
        return greeting

    def _host_turn(self, host, process):
        founder, roll, now = process.founder, process.roll, self.clock(host)
        was_let_in = host.council and host.council.reporter.right_until > float("-inf")
        if not was_let_in and any(map(roll.gives_way_to, roll.strangers)):
            raise BadInput("turned away")
        if founder.choose(process.waited_s):
            self._join(host, founder)
        if not (council := host.council):
            return
        if (map_ := founder.confirmed(council, now, process.waited_s)) and map_ != process.stored:
            process.stored, process.logged = map_, map_.lineage.length
            host.folder.map, host.folder.kind = map_, "sound"
            host.folder.logs = {map_.council: host.saves}
        before = process.map
        process.map = founder.follow(council, process.stored, process.logged, now, process.waited_s)
        if now < founder.right_until:
            host.folder.ledgers = process.map
            self._check_map(process.map, before)
        if result := roll.result(council.replica.life):
            assert self.is_stopping, "a machine that stopped alone has stopped another"
            return self.stop(host, result)
        process.asked = tuple(its for its in process.asked if not process.map.access.includes(its))
        report = sound_report(process.map, host.rank, council.replica.life)
        council.report(replace(report, folder=founder.folder, access=process.asked))

    def _join(self, host, founder):
        life, hosts = 1 + self.random.getrandbits(62), len(self.hosts)
        nodes = range(len(_config(hosts)[0].scenario.nodes))
        its_rules = rules(lambda: founder.first, lambda *_: [node % hosts for node in nodes], terms(hosts, 2))
        self._councils[life] = name = founder.first.council
        host.saves, host.saving, host.seen = host.folder.logs.setdefault(name, [None]), None, None
        report = replace(sound_report(Map(), host.rank, life), folder=founder.folder)
        host.council = Council(
            its_rules, host.rank, hosts, life, host.saves[-1], report, _TIMING, follows=host.inherit()
        )
        self.after(0, self._timer, host, host.council)

    def _check_map(self, map_, before):
        """Of a host that may serve. `before` is the one that it acted on until now."""
        working = {digest for digest, grant in map_.access.grants.items() if not grant.revoked}
        assert not working & self.revoked, "a revoked token works"
        if self.latest.lineage.includes(map_.lineage):
            return
        if not map_.lineage.includes(self.latest.lineage):
            self.counts["losses"] += 1
            assert map_.review.doubted_by, "decisions are lost, and nobody is told"
        self.latest = map_
        if before.review.era != map_.review.era and map_.review.doubted_by:
            for shard in before.shards:
                self.counts["stale tips"] += 1
                tip = Tip(Stamp(epoch=shard.epoch), None, vouched=True)
                assert not is_certain(tip, map_.review), "a holder vouches beyond its era"


class Operator:
    """Draws the events of one schedule."""

    def __init__(self, world):
        self._world, self._random = world, world.random

    def settle(self):
        """Everything is healed and started, in any order."""
        world = self._world
        for host in self._random.sample(world.hosts, len(world.hosts)):
            world.run(self._random.choice((0, 0, 0.3, 3)))
            world.deaf.discard(host.rank)
            world.mute.discard(host.rank)
            world.resume(host)
            world.start(host)

        def all_serve():
            world.start_all()
            maps = [host.process.map for host in world.serving()]
            lives = {host.rank: host.council.replica.life for host in world.serving()}
            return len(lives) == len(world.hosts) and all(its.lives == lives and _runs(its) for its in maps)

        world.run_until(all_serve, _CALM_S, "all hosts served")
        world.run(1)

    def change_tokens(self, revoked):
        """Adds one, or revokes all. As for the command, that counts once every host that is there has it."""
        world = self._world
        if not (serving := [host for host in world.serving() if host.held is None]):
            return
        process = self._random.choice(serving).process
        added = Access(b"key", {f"token {world.now}": Grant("team", 1, 1)})
        change = process.map.access.all_revoked() if revoked else added
        process.asked += (change,)
        world.run(2)
        processes = [world.hosts[rank].process for rank in process.map.lives]
        if revoked and all(its and its.map.access.includes(change) for its in (process, *processes)):
            world.revoked |= change.grants.keys()
            world.counts["revocations"] += 1

    def leave_behind(self):
        """Some machines go one after another, and the rest take them over. Returns those that went."""
        world, random = self._world, self._random
        gone = random.sample(world.hosts, random.randint(1, len(world.hosts) - 2))
        for host in gone:
            how = random.choice((world.pause, world.isolate, world.crash))
            world.counts[how.__name__] += 1
            how(host)
            world.run(random.choice((0.1, 7, 7)))
        world.run(random.choice((1, 5, 5, 40)))
        return gone

    def lose_folders(self):
        world, random = self._world, self._random
        for host in world.hosts:
            host.backup = host.folder.copy()
        self.change_tokens(revoked=False)
        gone = self.leave_behind()
        self.change_tokens(revoked=True)
        kinds = random.choice((["empty"], ["empty"], ["copy"], ["empty", "copy", "no map", "sound"]))
        for host in (host for host in world.hosts if host not in gone):
            world.crash(host)
            self._spoil(host, random.choice(kinds))

    def lose_one_folder(self):
        """The council makes up for that, so no token may be revoked."""
        world, random = self._world, self._random
        backup = (host := random.choice(world.hosts)).folder.copy()
        self.change_tokens(revoked=False)
        access, host.backup = world.latest.access, backup
        for each in world.hosts:
            if each is host or random.random() < 0.7:
                world.crash(each)
        self._spoil(host, random.choice(("empty", "copy")))
        self.settle()
        assert world.latest.access == access, "tokens are revoked without need"

    def stop_alone(self):
        """`down` on a machine that is cut off. Its wire may heal while it is ending."""
        world, random = self._world, self._random
        host = random.choice([host for host in world.hosts if host.rank in world.latest.ranks])
        world.isolate(host)
        world.run(6)
        if host.rank in world.latest.ranks:  # the others have no quorum without it
            return
        self._down(host)
        world.run(random.choice((0.1, 3)))
        world.heal()
        world.run(3)
        world.counts["stopped alone"] += 1

    def stop_all(self):
        """The others need no audit of their own to end."""
        world = self._world
        world.is_stopping = True
        self._down(world.hosts[self._random.choice(world.latest.ranks)])
        world.run(5)
        assert not any(host.process for host in world.hosts), "a host outlives `down`"
        world.is_stopping = False

    def _down(self, host):
        process = host.process
        self._world.stop(host, replace(process.roll.own, known=replace(process.map, phase="stopped")))

    def _spoil(self, host, kind):
        self._world.counts[kind] += 1
        if kind == "no map":  # only the ledgers are left
            host.folder, ledgers = Folder(), host.folder.ledgers
            host.folder.ledgers = ledgers
        elif kind != "sound":
            host.folder = host.backup if kind == "copy" else Folder()


def _runs(map_):
    return all(s.state == "serving" and s.whole and s.life == map_.lives[s.rank] for s in map_.shards)


def run_starts(seed):
    """Returns counts of what happened. Raises if a promise is broken."""
    world = Starts(seed, Random(seed).choice((3, 3, 3, 4, 5, 5, 6)))
    operator = Operator(world)
    events = operator.lose_folders, operator.lose_one_folder, operator.stop_alone, operator.stop_all
    try:
        operator.settle()
        for event in world.random.choices(events, (4, 2, 1, 1), k=3):
            event()
            operator.settle()
    except AssertionError as error:
        error.add_note(f"in the schedule of seed {seed}")
        raise
    return world.counts
