"""Simulated machines and shards. They have files in memory, and leave every rule to the real code."""

from collections import defaultdict, deque
from copy import deepcopy
from functools import partial

from swapchain.cluster.copies.choice import best_of
from swapchain.cluster.copies.fetch import fetch, read
from swapchain.cluster.copies.heir import Heir
from swapchain.cluster.copies.holdings import Holdings, beyond
from swapchain.cluster.copies.messages import Ack, Attach, Batch, Gathered, GetWrites, Stamp
from swapchain.cluster.copies.owner import Owner
from swapchain.cluster.copies.sources import Hosts, keepers
from swapchain.storage.store import NO_WRITE, NumberedWrite


class File:
    def __init__(self, rows=()):
        self.rows = list(rows)
        self.changed = lambda: None

    def last(self):
        return len(self.rows), self.time_of(len(self.rows))

    def last_packed(self):
        return -1

    def holds(self, position):
        return self.time_of(position[0]) == position[1]

    def time_of(self, count):
        return self.rows[count - 1][0] if 0 < count <= len(self.rows) else -1

    def next_writes(self, after):
        return self.rows[after : after + 2]

    def overwrite(self, after, writes):
        assert after <= len(self.rows)
        self.rows[after:] = writes
        self.changed()

    def last_write(self, site):
        count = len(self.rows)
        return (
            NumberedWrite(site, count, *self.rows[-1], self.time_of(count - 1))
            if count
            else NumberedWrite.none(site)
        )


class Folder:
    """A shard's."""

    def __init__(self):
        self.stamp = Stamp()
        self.files = defaultdict(File)
        self.set_aside = defaultdict(list)
        self.withdrawn = set()


class Stopped(Exception):
    """An heir was killed, or must wait."""


class Estate:
    """A folder as its heir sees it. Anything may happen `meanwhile`, after each change."""

    def __init__(self, folder, meanwhile):
        self._folder, self._meanwhile = folder, meanwhile

    def stamp(self):
        return self._folder.stamp

    def is_put_back(self):
        return False

    def ended(self):
        return -1

    def last_writes(self, nodes, sites):
        return [file.last_write(site) for site, file in self._folder.files.items()]

    def set_stamp(self, stamp):
        self._folder.stamp = stamp
        self._meanwhile()

    def withdraw(self, sites):
        self._folder.withdrawn.update(sites)
        self._meanwhile()

    def reinstate(self, sites):
        self._folder.withdrawn.difference_update(sites)
        self._meanwhile()

    def fill(self, site, fetch):
        file = self._folder.files[site]
        self._meanwhile()
        file.changed = self._meanwhile
        try:
            return fetch(file)
        finally:
            file.changed = lambda: None


class HeirWithoutThreads(Heir):
    @staticmethod
    def _at_once(work, shares):
        return [work(share) for share in shares]


class Calls(Hosts):
    def __init__(self, caller, meanwhile=lambda: None):
        self.silent, self._caller, self._meanwhile = set(), caller, meanwhile

    def ask(self, rank, request, kind):
        self._meanwhile()
        world = self._caller.world
        other = world.machines[rank]
        if rank not in self.silent and world.gets_through(self._caller, other) and other.map:
            if isinstance(request, GetWrites):
                return other.read(request)
            if shard := other.map.in_force(request.number, request.epoch):
                return other.holdings.own(shard) if isinstance(request, Gathered) else other.tips(shard)
        self.silent.add(rank)

    def close(self):
        pass


class Disk:
    def __init__(self):
        self.copies = {}
        self.files = defaultdict(File)
        self.folders = defaultdict(Folder)  # by the shard's number


class Machine:
    def __init__(self, world, rank):
        self.world, self.rank = world, rank
        self.disk, self.backup = Disk(), Disk()
        self.up, self.paused = True, False
        self.restart()

    def restart(self):
        self.holdings = Holdings(self.rank, self.disk.copies)
        self.map = None  # until it is current
        self.shards = {}  # by epoch and number

    def back_up(self):
        self.backup = deepcopy(self.disk)
        for folder in self.backup.folders.values():
            folder.files.update({site: File(file.rows) for site, file in folder.files.items()})

    def accept(self, sender, batch):
        if self.map and self.holdings.admits(self.map, sender, batch.number):
            self.holdings.take(batch)
            return Ack(
                batch.number, self.holdings.is_whole(self.map.shard_of(self.world.nodes[sender.number][0]))
            )

    def tips(self, shard):
        tips = [self.holdings.tip(copy.stamp, copy.writes[-1]) for copy in self.disk.copies.values()]
        tips += [
            self.holdings.tip(folder.stamp, file.last_write(site), partial=site in folder.withdrawn)
            for folder in self.disk.folders.values()
            for site, file in folder.files.items()
        ]
        return best_of(tip for tip in tips if tip.write.site in shard.nodes)

    def read(self, request):
        site, disk = request.site, self.disk
        pieces = [read(disk.files[site], disk.copies[site].writes if site in disk.copies else (), request)]
        for folder in disk.folders.values():
            pieces += [
                read(file, (), request) for file in (folder.files.get(site, File()), *folder.set_aside[site])
            ]
        return min(pieces, key=lambda piece: piece.base)

    def keep(self, site):
        """As the keeper: drop, fill or move one copy."""
        holdings, shard, file = self.holdings, self.map.shard_of(site), self.disk.files[site]
        for number, folder in list(self.disk.folders.items()):
            nodes = () if self.map.shard(number) else self.world.nodes[number]
            if nodes and all(
                holdings.may_drop(self.map.shard_of(node), node, folder.stamp) for node in nodes
            ):
                del self.disk.folders[number]
        if (copy := holdings.copies.get(site)) is None:
            return
        own, tip = partial(read, file, copy.writes), copy.writes[-1]
        if holdings.may_drop(shard, site, copy.stamp):
            holdings.drop(site)
            del self.disk.files[site]
            self.world.counts["drops"] += 1
        elif (gap := holdings.gaps.get(site, NO_WRITE)) != NO_WRITE:
            if fetch(file, site, gap, [own, *Calls(self).sources(keepers(shard, self.rank))]):
                holdings.filled(site, gap)
        else:
            assert fetch(file, site, tip.before, [own]), "a copy that counts as whole lacks writes"
            copy.writes = [*beyond(copy.writes[:-1], tip.before), tip]


class Connection:
    def __init__(self, holder):
        self.holder, self.life = holder, holder.holdings
        self.batches, self.acks = deque(), deque()
        self.open = True


class Process:
    """Of one shard in one epoch. It may go on for any time after the next epoch has begun."""

    def __init__(self, machine, shard):
        self.machine, self.world, self.shard = machine, machine.world, shard
        self.folder = machine.disk.folders[shard.number]
        self.gathering = False
        self.owner = self.wants = None
        self.under_way = {}  # by site

    def gather(self):
        def meanwhile():
            self.world.meanwhile(self)
            if self not in self.machine.shards.values():
                raise Stopped

        def wait(ranks):
            raise Stopped

        shard, calls = self.shard, partial(Calls, self.machine, meanwhile)
        heir = HeirWithoutThreads(shard, Estate(self.folder, meanwhile), calls, wait, self.machine.map.review)
        self.gathering = True
        try:
            found = heir.gather((0, 0), list(shard.nodes), lambda found: meanwhile())
        except Stopped:
            self.world.counts["fetches cut short"] += bool(self.folder.withdrawn & self.folder.files.keys())
            return
        finally:
            self.gathering = False
        assert not (found.lost and self.world.map.in_force(shard.number, shard.epoch)), "writes are nowhere"
        self.under_way = found.last
        self.time = self.mark = self.reserved = found.mark
        self.start_appender()

    def start_appender(self):
        shard = self.machine.map.in_force(self.shard.number, self.shard.epoch) or self.shard
        self.owner = Owner(shard, self.owner.sent + 1 if self.owner else 0)
        self.connections, self.synced = {}, deque()
        self.send(list(self.under_way.values()))

    def connect(self, link):
        if self.world.gets_through(self.machine, holder := self.world.machines[link.rank]):
            connection = self.connections[link] = Connection(holder)
            self.world.connections.append((self, link, connection))
            last = [self.folder.files[site].last_write(site) for site in self.shard.nodes]
            connection.batches.append(Batch(self.owner.next_batch(), last, self._stamp(), self.shard.nodes))
            self.send([])

    def write(self, site, keeping=None):
        """With `keeping`, it is a rollback."""
        if self.time >= self.reserved:
            self.mark = max(self.mark, self.time + 4)
            self.folder.stamp = Stamp((0, 0), self.shard.epoch, self.shard.version, self.mark)
            return self.send([], self._stamp())
        if site not in self.under_way:
            file = self.folder.files[site]
            before, count = file.last_write(site), len(file.rows)
            if keeping is not None:
                self.folder.set_aside[site].append(File(file.rows))
                count = int(keeping * count)
            file.overwrite(count, [(self.time, b"%d" % self.shard.epoch)])
            self.time += 1
            write = self.under_way[site] = file.last_write(site)
            self.world.observer.written(write, before, file.rows)
            self.send([write])

    def send(self, writes, stamp=None):
        batch = Batch(self.owner.next_batch(), writes, stamp, self.shard.nodes if stamp else ())
        for link, connection in self.connections.items():
            if link in self.owner.receivers():
                connection.batches.append(batch)
        self.synced.append((batch.number, writes, self.mark))

    def deliver(self, connection):
        holder, sender = connection.holder, Attach(self.shard.number, self.shard.epoch)
        if holder.holdings is connection.life and (
            ack := holder.accept(sender, connection.batches.popleft())
        ):
            connection.acks.append(ack)
        else:
            connection.open = False
            connection.batches.clear()

    def release(self):
        self.wants = self.owner.wants or self.wants  # the host passes on the last that it has heard of
        while self.synced and self.synced[0][0] <= self.owner.confirmed:
            if not self.machine.map.in_force(self.shard.number, self.shard.epoch):
                return
            _, writes, self.reserved = self.synced.popleft()
            for write in writes:
                del self.under_way[write.site]
                self.world.observer.confirmed(write, self.folder.files[write.site].rows)

    def _stamp(self):
        return Stamp((0, 0), self.shard.epoch, self.owner.shard.version, self.mark)
