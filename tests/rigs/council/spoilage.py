"""Which folders a schedule may spoil: all that the manual says a cluster can bear, however few its voters are."""

from rigs.council.observer import holds

from swapchain.cluster.council.records import Standing

MOST_SPOILT = 2


class Spoilage:
    def __init__(self, world):
        self._world = world
        self._spoilt = {}  # by rank, "old" or "empty", until the host has made up for it

    def allows(self, host, kind):
        """At most one is old, and the last decision stays in some other folder. If so, this one counts as spoilt."""
        hosts = self._world.hosts
        spoilt = {rank: kind for rank, kind in self._spoilt.items() if not _has_made_up(hosts[rank])}
        spoilt[host.rank] = kind
        if [*spoilt.values()].count("old") > 1 or len(spoilt) > MOST_SPOILT:
            return False
        sound = [each.saves[-1] for each in hosts if each.rank not in spoilt]
        last = self._world.observer.truth[-1:]
        if not any(all(stored and holds(stored, its.term, its.index) for its in last) for stored in sound):
            return False
        self._spoilt = spoilt
        return True


def _has_made_up(host):
    if not host.council:
        return False
    replica, seats = host.council.replica, host.council.replica.log.seats()
    follows = (
        host.council.reporter.right_until > float("-inf") and replica.saved_commit() == replica.log.last_index
    )
    return replica.standing is Standing.SURE or (follows and host.rank not in (*seats.voters, *seats.former))
