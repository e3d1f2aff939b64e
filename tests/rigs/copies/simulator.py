"""Drives the rules of `cluster/copies/` through a seeded schedule of faults, and then a calm in which all must mend.

`python -m copies.simulator FIRST LAST`, in `tests/`, tries those seeds.
"""

import sys
from collections import Counter
from copy import deepcopy
from random import Random

from msgspec.structs import replace
from rigs.copies.machines import Disk, Machine, Process

from swapchain.cluster.map import Map, Shard
from swapchain.storage.store import NumberedWrite


class Observer:
    """Knows what every write followed, and what it left on the disk."""

    def __init__(self):
        self.parents, self.disks, self.latest = {}, {}, {}
        self.confirmations = Counter()  # by site

    def written(self, write, before, rows):
        assert (write.site, write.time) not in self.disks, "a time is used twice"
        self.parents[write], self.disks[write.site, write.time] = before, list(rows)

    def confirmed(self, write, rows):
        """An owner may hear late of a write that its heir has gone on from."""
        assert rows == self.disks.get((write.site, write.time), []), "a file has wrong writes"
        latest = self.latest.get(write.site, NumberedWrite.none(write.site))
        if self.follows(write, latest):
            self.latest[write.site] = write
            self.confirmations[write.site] += write != latest
        else:
            assert self.follows(latest, write), "a confirmed write is lost"

    def goes_on_from(self, write):
        assert self.follows(write, self.latest.get(write.site, write)), "a confirmed write is lost"

    def follows(self, write, earlier):
        while write is not None and write != earlier:
            write = self.parents.get(write)
        return write is not None


class World:
    def __init__(self, seed):
        self.random = random = Random(seed)
        count, sites = random.choice((2, 3, 4, 5, 5, 6)), tuple(range(random.randint(1, 3)))
        shard = Shard(0, 1, sites, 0, "starting", copies=(0,))
        self.maps = [Map(machines=count, lives=dict.fromkeys(range(count), 1), shards=(shard,), generation=1)]
        self.nodes = {0: sites}  # by shard's number
        self.machines = [Machine(self, rank) for rank in range(count)]
        self.observer, self.counts = Observer(), Counter()
        self.connections, self.cuts, self.begun = [], set(), set()
        self.now, self.flaky = 0.0, random.choice((0, 0.05, 0.3))
        self.stormy, self.tick_s = random.choice((0.2, 0.5, 1)), random.choice((0.003, 0.02, 0.1))
        # Since all copies were last whole: the machines that were emptied or set back, and the shortest list.
        self.spoilt, self.old, self.shortest = set(), None, 1
        self._storm, self._busy = [], random.choice((0, 0.1, 0.5))

    @property
    def map(self):
        return self.maps[-1]

    def gets_through(self, sender, receiver):
        reachable = receiver.up and not receiver.paused and (sender.rank, receiver.rank) not in self.cuts
        return sender is receiver or (reachable and self.random.random() >= self.flaky)

    def run(self, from_a_power_cut=False):
        random = self.random
        work = [
            self.learn,
            self.keep,
            self.advance,
            self.advance,
            self.write,
            self.carry,
            self.carry,
            self.report,
        ]
        faults = [
            self.restart,
            self.spoil,
            self.back_up,
            self.pause,
            self.cut,
            self.heal,
            self.assign,
            self.see,
            self.reset,
            self.power_cut,
        ]
        weights = [random.choice((3, 10, 10, 30)) for _ in work] + [
            self.stormy * random.choice((0, 0.3, 1, 2)) for _ in faults
        ]
        weights[-1] /= 4  # or little would ever be written
        if from_a_power_cut:
            self._calm(work)
            for machine in self.machines:
                machine.back_up()
            self._calm(work)
            self.power_cut(None)
        self._storm = random.choices(work + faults, weights, k=1500)
        while self._storm:
            self._step()
        self._calm(work)
        return self.counts + Counter(writes=self.observer.confirmations.total())

    def _step(self):
        owner = self.machines[self.random.choice(self.map.shards).rank]
        self._storm.pop()(owner if self.random.random() < 0.3 else self.random.choice(self.machines))

    def meanwhile(self, heir):
        """Between two steps of an heir the storm goes on, and it or one of its sources may be killed."""
        while self._storm and self.random.random() < self._busy:
            self._step()
        if self._storm and self.spoilt and self.random.random() < 0.1:
            self.restart(self.machines[self.random.choice((heir.shard.rank, *heir.shard.copies))])

    def _calm(self, work):
        self.flaky, self.tick_s, before = 0, 0.02, self.observer.confirmations.copy()
        for machine in self.machines:
            self.heal(machine)
        self._decide(lives=dict.fromkeys(range(len(self.machines)), 1))
        for _ in range(400):
            for shard in self.map.shards:
                if (key := (shard.epoch, shard.number)) in self.begun and key not in self.machines[
                    shard.rank
                ].shards:
                    self._assign(shard, [shard.rank])
            for step in work:
                for machine in self.machines:
                    step(machine)
            if self._all_whole() and all(
                self.observer.confirmations[s] > before[s] + 1 for s in self.nodes[0]
            ):
                return
        raise AssertionError("it stalls")

    # The machines' work

    def _process(self, machine):
        if machine.shards and not machine.paused:
            return self.random.choice(list(machine.shards.values()))

    def learn(self, machine):
        """A host that has started gets the latest map. Later ones may come late."""
        if machine.up and not machine.paused:
            known = next((n for n, map in enumerate(self.maps) if map is machine.map), len(self.maps) - 1)
            machine.map = self.random.choice([self.map, self.random.choice(self.maps[known:])])
            for key in [key for key in machine.shards if not machine.map.in_force(*key[::-1])]:
                del machine.shards[key]
            for shard in machine.map.shards:
                if shard.rank == machine.rank and (key := (shard.epoch, shard.number)) not in self.begun:
                    self.begun.add(key)
                    machine.shards[key] = Process(machine, shard)

    def keep(self, machine):
        if machine.map and not machine.paused:
            machine.keep(self.random.choice(self.nodes[0]))

    def advance(self, machine):
        self.now += self.tick_s
        if not (process := self._process(machine)):
            return
        if not process.owner:
            return process.gathering or process.gather()
        process.owner.tick(machine.map, self.now)
        process.release()
        for link in process.owner.receivers():
            if link not in process.connections or not process.connections[link].open:
                process.connect(link)
        if self.random.random() < 0.3:
            process.send([])

    def write(self, machine):
        if (process := self._process(machine)) and process.owner:
            keeping = self.random.choice((0, 0.5, 1)) if self.random.random() < 0.15 else None
            process.write(self.random.choice(process.shard.nodes), keeping)

    def carry(self, machine):
        """To that holder and back. What was sent on a connection may arrive long after that was given up."""
        self.connections = [each for each in self.connections if each[2].open]
        for process, link, connection in self.connections:
            if connection.holder is machine and self.gets_through(process.machine, machine):
                given_up = process.connections.get(link) is not connection
                while connection.batches and self.random.random() < (0.3 if given_up else 0.8):
                    process.deliver(connection)
                alive = process in process.machine.shards.values() and not process.machine.paused
                while alive and not given_up and connection.acks and self.random.random() < 0.8:
                    process.owner.acknowledge(link, connection.acks.popleft(), self.now)
                    process.release()

    # The council

    def _decide(self, **changes):
        self.maps.append(replace(self.map, **changes))

    def _put(self, old, *new, **changes):
        self._decide(shards=(*(shard for shard in self.map.shards if shard is not old), *new), **changes)

    def report(self, machine):
        process = self._process(machine)
        if not (
            process
            and process.owner
            and (shard := self.map.in_force(process.shard.number, process.shard.epoch))
        ):
            return
        if (wants := process.wants) and wants.version == shard.version:
            for site in shard.nodes:
                self.observer.goes_on_from(process.folder.files[site].last_write(site))
            former = tuple(sorted({*shard.former, *shard.copies} - {*wants.copies}))
            self._put(shard, replace(shard, copies=wants.copies, version=shard.version + 1, former=former))
            self.shortest = min(self.shortest, len(wants.copies))
            self.counts[f"lists of {len(wants.copies)}"] += 1
        elif process.owner.whole() == shard.version and shard.former:
            self._put(shard, replace(shard, former=()))
        if self._all_whole():
            self.spoilt, self.old, self.shortest = set(), None, min(len(s.copies) for s in self.map.shards)

    def _all_whole(self):
        """As the owners report, and in truth."""
        for shard in self.map.shards:
            process = self.machines[shard.rank].shards.get((shard.epoch, shard.number))
            if shard.former or not (process and process.owner and process.owner.whole() == shard.version):
                return False
            for holdings in (self.machines[rank].holdings for rank in shard.copies if rank != shard.rank):
                copies = [holdings.copies.get(node) for node in shard.nodes]
                if not (
                    holdings.is_whole(shard)
                    and all(c and holdings.tip(c.stamp, c.writes[-1]).vouched for c in copies)
                ):
                    return False
        return True

    def see(self, machine):
        """The council may be wrong about any machine."""
        there = {rank for rank, each in enumerate(self.machines) if each.up and self.random.random() < 0.8}
        self._decide(lives=dict.fromkeys(sorted(there), 1))

    def assign(self, machine):
        shard = self.random.choice(self.map.shards)
        heirs = [
            self.random.choice((machine.rank, shard.rank, *shard.copies))
            for _ in range(self.random.randint(1, 2))
        ]
        self._assign(shard, heirs[: len(shard.nodes)])

    def _assign(self, shard, heirs):
        epoch, parts = self.map.generation + 1, []
        for place, rank in enumerate(heirs):
            number = shard.number if heirs == [shard.rank] else len(self.machines) + len(self.nodes)
            self.nodes[number] = shard.nodes[place :: len(heirs)]
            parts.append(replace(shard, rank=rank, epoch=epoch, number=number, nodes=self.nodes[number]))
        self._put(shard, *parts, generation=epoch)
        self.counts["splits" if len(parts) > 1 else "epochs"] += 1

    # Faults

    def restart(self, machine):
        machine.restart()
        machine.up = self.random.random() < 0.7

    def spoil(self, machine):
        if self._spoil(machine) and self.random.random() < 0.5:
            self.spoil(self.machines[self.random.choice(self.random.choice(self.map.shards).copies)])
            self.assign(machine)

    def _spoil(self, machine, chance_of_old=0.5):
        """One copy fewer than a list has may be lost or old, and only one of those old."""
        if len(self.spoilt | {machine.rank}) >= self.shortest:
            return False
        self.spoilt.add(machine.rank)
        if self.old in (None, machine.rank) and self.random.random() < chance_of_old:
            machine.disk, self.old = deepcopy(machine.backup), machine.rank
        else:
            left, machine.disk = machine.disk.folders if self.random.random() < 0.5 else {}, Disk()
            for number, folder in left.items():  # only the ledgers are gone
                machine.disk.folders[number].stamp = folder.stamp
        self.counts["old folders" if self.old == machine.rank else "empty folders"] += 1
        self.restart(machine)
        return True

    def power_cut(self, machine):
        """Afterwards nobody vouches, and each shard starts where it was."""
        shard = self.random.choice(self.map.shards)
        self._spoil(self.machines[self.random.choice(shard.copies)], chance_of_old=0.8)
        self._spoil(self.machines[shard.rank])
        for each in self.machines:
            each.restart()
        self.heal(machine)
        for shard in self.map.shards:
            self._assign(shard, [shard.rank])

    def back_up(self, machine):
        machine.back_up()

    def pause(self, machine):
        machine.paused = not machine.paused and self.random.random() < 0.5

    def cut(self, machine):
        self.cuts.add((machine.rank, self.random.randrange(len(self.machines))))

    def heal(self, machine):
        for each in self.machines:
            each.up, each.paused = True, False
        self.cuts.clear()

    def reset(self, machine):
        """A connection breaks, or an appender is killed."""
        if (process := self._process(machine)) and process.owner:
            if process.connections and self.random.random() < 0.7:
                del process.connections[self.random.choice(list(process.connections))]
            else:
                process.start_appender()


def run_schedule(seed, **how):
    try:
        return World(seed).run(**how)
    except AssertionError as error:
        error.add_note(f"in the schedule of seed {seed}")
        raise


if __name__ == "__main__":
    print(dict(sum(map(run_schedule, range(int(sys.argv[1]), int(sys.argv[2]))), Counter())))
