"""On drawn ledgers, a site that restarts from any summary finds what one that replays everything finds."""

from itertools import count
from random import Random

import pytest
from msgspec import msgpack
from rigs.faults.rig import A, B
from rigs.ledger.ends import store

from swapchain.formats.entries import (
    CANCELLED,
    DISK_FULL,
    EXPIRED,
    ID_NODES,
    SUMMARIES,
    Cancel,
    Delivered,
    Ended,
    Frame,
    Opened,
    Request,
    Summary,
    Unfinished,
    Void,
)
from swapchain.protocol.interfaces import Runtime
from swapchain.protocol.job import Job
from swapchain.protocol.ledger.notifier import Notifier
from swapchain.protocol.ledger.repair_messages import LedgerRepair, Outline
from swapchain.protocol.ledger.replay import Replay
from swapchain.protocol.ledger.replica import READY
from swapchain.protocol.ledger.stream import Stream
from swapchain.protocol.ledger.update import LedgerUpdate
from swapchain.protocol.open_jobs import OpenJobs
from swapchain.protocol.packed_entry import pack
from swapchain.runtime.applications import SiteApplications
from swapchain.runtime.trace_files import BufferedTrace
from swapchain.runtime.workload import Workload


def request(stamp, site, pairs=1):
    return Request(stamp * ID_NODES + site, f"k{stamp}", 0, False, pairs, 10**9, 1000)


def delivered(chain, identity):
    return Delivered(chain, identity, 0, 0, 1.0, (0, 0), (0, 0))


class History:
    """Entries in an order in which the two ends could have written them, and what is true after them."""

    def __init__(self, seed):
        self.entries, self.made, self.owed, self.cancels, self.reports = [], [], {}, set(), {}
        self._rng, self._stamps, self._voided = Random(seed), count(1), []
        steps = [
            self._submit,
            self._report,
            self._report,
            self._judge,
            self._void,
            self._cancel,
            self._expire,
        ]
        self._submit()
        while len(self.entries) < 50:
            self._rng.choice(steps)()

    def _any_request(self):
        """Reports, voids and cancels may cross a request's end."""
        return self._rng.choice(list(self.owed) if self.owed and self._rng.random() < 0.7 else self.made)

    def _submit(self):
        site = self._rng.choice((A, B))
        new = request(next(self._stamps), site, self._rng.randint(1, 3))
        self.made.append(new.id)
        self.owed[new.id] = new.pairs
        self.entries.append((site, new))

    def _report(self):
        if self._voided and self._rng.random() < 0.3:
            chain, identity = self._voided.pop()
        else:
            chain, identity = next(self._stamps), self._any_request()
            self.reports[chain] = identity
        self.entries.append((B, Opened(chain, identity, 0, 0)))

    def _judge(self):
        if not self.reports:
            return
        identity = self.reports.pop(chain := self._rng.choice(list(self.reports)))
        if identity not in self.owed or self._rng.random() < 0.2:
            self.entries.append((A, Void(chain, identity)))
            return
        if self._rng.random() < 0.1:  # the report was lost with both disks
            self.entries.remove((B, Opened(chain, identity, 0, 0)))
        self.entries.append((A, delivered(chain, identity)))
        self.owed[identity] -= 1
        if not self.owed[identity]:
            del self.owed[identity]

    def _void(self):
        self._voided.append((next(self._stamps), self._any_request()))
        self.entries.append((A, Void(*self._voided[-1])))

    def _cancel(self):
        site, identity = self._rng.choice((A, B, B)), self._any_request()
        if site == B or identity in self.owed:
            self.cancels.add(identity)
            self.entries.append((site, Cancel(identity, self._rng.choice((CANCELLED, DISK_FULL)))))

    def _expire(self):
        if self.owed and self._rng.random() < 0.5:
            del self.owed[identity := self._rng.choice(list(self.owed))]
            self.entries.append((A, Ended(identity, EXPIRED, 0)))


def summaries(entries, me, folder):
    """What a running site would write after each entry."""
    jobs, peer = OpenJobs(), A + B - me
    site = SiteApplications(me, BufferedTrace(folder / "trace"), Workload([], memoryview(b""), 0))
    streams = [Stream(Runtime(), peer, number, {}) for number in (0, 1)]
    notifier = Notifier(streams[me], jobs, site)
    for author, entry in entries:
        packed, stream = pack(entry), streams[author]
        if isinstance(entry, Request):
            jobs.add(Job(peer, packed.data, author == me, stream.length))
        packed.job = jobs.get(entry.id if isinstance(entry, Request) else entry.request)
        stream.append(packed)
        notifier.notify(0, stream, stream.length, streams[1 - author])
        yield notifier.summarise(streams[me], streams[peer])


def restart(end, streams, summary):
    """All that the site makes of its ledger: its state, the entries that it adds, and its next summary."""
    peer = A + B - end.me
    frames = [Frame(peer, number, 0, entries) for number, entries in enumerate(streams)]
    end.wipe().disk.write(end.ends.now, msgpack.encode([*frames, Frame(peer, SUMMARIES, 0, [summary])]))
    end.disk.done()
    state, now = end.restart().endpoint.peer_states[peer], end.ends.now
    own, copy = len(streams[end.me]), len(streams[peer])
    repair = LedgerRepair(copy, own, (Outline(copy, {}), Outline(own, {})), [], None)
    state.on_update(now, LedgerUpdate(0, now, 1, READY, own, 0, b"", repair, False, False, 0))
    state.on_update(now, LedgerUpdate(0, now, 2, READY, own + 1, 0, b"", None, False, False, 0, durable=copy))
    store(state, now)
    assert state.ready
    added, after = state.ledger.own.between(own + 1, state.ledger.own.length), state.summarise()
    return {
        "open": {job.id: job.pairs - job.delivered for job in state.jobs.values()},
        "closing": {job.id for job in state.jobs.values() if job.closing},
        "added": sorted(map(repr, added)),
        "position": after.position,
        "delivered": (after.delivered, end.endpoint.applications.delivered_in_ledgers),
        "requests": sorted(map(repr, after.requests)),
        "unanswered": dict(after.unanswered),
        "unreported": sorted(after.unreported),
    }


@pytest.mark.parametrize("me", [A, B])
@pytest.mark.parametrize("seed", range(20))
def test_a_replay_from_every_summary_gives_what_one_from_the_start_gives(ends, tmp_path, seed, me):
    history, end = History(seed), (ends.a, ends.b)[me]
    streams = [[entry for author, entry in history.entries if author == site] for site in (A, B)]
    whole = restart(end, streams, Summary())
    assert (whole["open"], whole["unanswered"]) == (history.owed, history.reports)
    assert whole["closing"] == history.cancels & history.owed.keys()
    for summary in summaries(history.entries, me, tmp_path):
        assert restart(end, streams, summary) == whole, summary.lengths


@pytest.mark.parametrize("lengths", [(1, 0), (1, 1)], ids=["the first wrong summary", "a later one"])
def test_an_earlier_releases_summary_that_missed_an_outside_request_is_not_believed(ends, lengths):
    ended = request(1, B)
    still_open = (Unfinished(ended, 0, 0, 0),) * lengths[1]
    streams = [[Ended(ended.id, EXPIRED, 0)], [ended]]
    assert restart(ends.b, streams, Summary(lengths, requests=still_open, outside=True))["open"] == {}


def test_thousands_of_voids_in_a_row_all_meet_their_reports():
    own, chains = request(1, A), range(1, 5000)
    streams = Stream(Runtime(), B, 0, {}), Stream(Runtime(), B, 1, {})
    streams[0].accept(0, [pack(own), *(pack(Void(chain, own.id)) for chain in chains)])
    streams[1].accept(0, [pack(Opened(chain, own.id, 0, 0)) for chain in chains])
    for stream in streams:
        stream.told = stream.length
    replay = Replay(*streams, A, Summary(), ID_NODES)
    assert len(list(replay.entries())) == 2 * len(chains) + 1
    assert (replay.unmatched.unanswered(), replay.unmatched.verdicts) == ([], {})
