"""Holds the simulated hosts to the council's promises, from the truth that none of them sees.

A loss needs several faults in a row, and most schedules stop short of the last. So it also looks one fault ahead.
"""

from bisect import bisect_left
from copy import copy


class Observer:
    def __init__(self, world):
        self._world = world
        self.truth = []  # a snapshot for each committed index, from 1
        self._committed_at = []
        self._leaders = {}  # by term, the life
        self._births = {}  # of each life, in order
        self._rights = {}  # by rank and life, when its right ends and what it has applied
        self._lapsed = {}  # by a proposal's term and index, the ranks that had no right, as its leader saw it
        self._must_know = {}  # by rank, the last such index that is committed
        self._shown = {}  # by term and rank, the latest life that `decide` has seen

    def started(self, host):
        log = host.council.replica.log
        self._births[host.council.replica.life] = len(self._births)
        commit = log.commit

        def commit_one_by_one(index):
            if index > len(self.truth):
                term = log.term_at(index)
                self._check_disks(log.seats(), lambda stored: holds(stored, term, index))
            while log.applied.index < index:
                commit(log.applied.index + 1)
                self._applied(log.applied)

        log.commit = commit_one_by_one
        self.check_elections()

    def elected(self, host):
        replica = host.council.replica
        assert self._leaders.setdefault(replica.term, replica.life) == replica.life, (
            "a term has had two leaders"
        )
        self._check_disks(replica.log.seats(), lambda stored: stored.term >= replica.term)

    def check_elections(self):
        """No host that lacks a committed entry could win, whoever of those that are up voted."""
        if not self.truth:
            return
        needed = self.truth[-1].term, self.truth[-1].index
        hosts = self._world.hosts
        ranks = {*range(min(len(hosts), 8)), *self.truth[-1].seats.voters}
        replicas = [(rank, hosts[rank].council.replica) for rank in ranks if hosts[rank].council]
        lasts = [(rank, replica, replica.log.last()) for rank, replica in replicas]
        for _, candidate, last in lasts:
            if last < needed:
                voters = [voter for _, voter, its_last in lasts if its_last <= last]
                told = copy(candidate)
                told.hosts = max(voter.hosts for voter in voters)
                assert not told.is_quorum({voter.rank: voter.word() for voter in voters}), (
                    "a host that lacks a decision could be elected"
                )

    def _check_disks(self, seats, has_it):
        """A power cut must leave it with a majority, apart from what spoilt folders have forgotten."""
        hosts = [self._world.hosts[rank] for rank in seats.voters]
        count = sum(any(stored and has_it(stored) for stored in reversed(host.saves)) for host in hosts)
        assert count > len(hosts) // 2, "a power cut would undo an election or a decision"

    def decide(self, host, state, view):
        replica = host.council.replica
        for rank, heard in view.reports.items():
            birth = self._births[heard.life]
            assert birth >= self._shown.get((replica.term, rank), 0), "an earlier life's report came back"
            self._shown[replica.term, rank] = birth
        changes = self._world.user.rules.decide(state, view)
        if changes:
            lapsed = [rank for rank in range(len(self._world.hosts)) if view.lapsed(rank)]
            self._lapsed[replica.term, replica.log.last_index + len(changes)] = lapsed
        return changes

    def check(self, host, granted):
        replica, right_until = host.council.replica, host.council.reporter.right_until
        applied = replica.log.applied
        if applied.index:
            self._applied(applied)
        ends = host.true_time(right_until)
        self._rights.setdefault(host.rank, {})[replica.life] = ends, applied.index
        if granted and ends > self._world.now:
            assert applied.index >= self._must_know.get(host.rank, 0), (
                "a host serves though it is taken to be away"
            )
        if granted:
            asked_at = host.true_time(host.council.reporter.right_from) - 1e-9
            assert applied.index >= bisect_left(self._committed_at, asked_at), (
                "a host serves from an old state"
            )

    def _applied(self, snapshot):
        if snapshot.index <= len(self.truth):
            assert snapshot == self.truth[snapshot.index - 1], "two hosts have applied different entries"
            return
        before = self.truth[-1].state if self.truth else self._world.user.rules.initial
        self._world.user.committed(before, snapshot.state)
        self.truth.append(snapshot)
        self._committed_at.append(self._world.now)
        for rank in self._lapsed.get((snapshot.term, snapshot.index), ()):
            self._must_know[rank] = snapshot.index
            for ends, _ in self._rights.get(rank, {}).values():
                assert ends <= self._world.now, "a host serves though it is taken to be away"


def holds(stored, term, index):
    ahead = index - stored.snapshot.index
    return ahead <= 0 or (ahead <= len(stored.pending) and stored.pending[ahead - 1].term == term)
