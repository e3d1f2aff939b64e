"""The two ends of one ledger, with real disks and no network. A test carries their updates, or lets `run` do it."""

from heapq import heappop, heappush
from itertools import count

from librt.strings import BytesWriter
from rigs.faults.rig import SURE, A, B, line, network

from swapchain.formats.entries import Epoch, Request
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.protocol.interfaces import NEVER, Runtime
from swapchain.protocol.ledger.replica import LedgerReplica
from swapchain.protocol.ledger.stream import Stream
from swapchain.protocol.ledger.update import decode_peer_message
from swapchain.protocol.messagepack import write_array_head
from swapchain.protocol.packed_entry import pack
from swapchain.protocol.peer_messages import encode_peer_message
from swapchain.runtime.applications import SiteApplications
from swapchain.runtime.trace_files import BufferedTrace
from swapchain.runtime.workload import Workload
from swapchain.sim.disk import SimDisk
from swapchain.sim.scheduler import SimRuntime, SimScheduler

STAGES = ("ASKING", "RESTORING", "MARKING", "READY")
CROSSING, WRITE = 4_000, 2_000  # microseconds


def name(entry):
    return f"epoch@{entry.boot // 1000}" if isinstance(entry, Epoch) else entry.key


def span(stream, first, end):
    return f"{'ab'[stream]}[{first}:{end}]"


def carried(entries):
    """Packed entries, as an update has them."""
    stream = Stream(Runtime(), 0, 0, {})
    stream.accept(0, entries)
    return stream.encoded(0, len(entries))


def entries_in(update):
    stream = Stream(Runtime(), 0, 0, {})
    stream.accept_encoded(0, update.entries)
    return [stream.at(index) for index in range(stream.length)]


def describe(update, sender):
    """A ledger update as text. a[0:2] is the first two entries of a's stream."""
    fields = [STAGES[update.stage], f"has {span(1 - sender, 0, update.copy)}"]
    if update.entries:
        fields.append(
            f"sends {' '.join(name(packed.entry()) for packed in entries_in(update))} at {update.first}"
        )
    if repair := update.repair:
        if repair.fetches:
            fields.append("fetches " + " ".join(span(f.stream, f.first, f.end) for f in repair.fetches))
        if repair.chunk:
            fetch = repair.chunk.fetch
            fields.append(
                f"returns {span(fetch.stream, fetch.first, fetch.first + len(repair.chunk.entries))}"
            )
    return ", ".join(fields + ["again"] * update.again)


class End:
    def __init__(self, ends, me, folder):
        self.ends, self.me, self.folder = ends, me, folder
        self.disk = SimDisk(folder / f"{me}.db")
        self._start(0)

    def _start(self, boot):
        planner, trace = self.ends.planner, BufferedTrace(self.folder / f"{self.me}.trace")
        runtime = SimRuntime(SimScheduler(planner), planner, self.me, boot, trace)
        runtime.make_endpoint(self.disk, SiteApplications(self.me, trace, Workload([], memoryview(b""), 0)))
        self.endpoint = runtime.node  # its own ledgers hear nothing, so they stay unreconciled
        self.ledger = LedgerReplica(
            runtime.node._context, A + B - self.me, self.disk.outlines(), 2 * CROSSING, set()
        )

    @property
    def stage(self):
        return STAGES[self.ledger.stage]

    def streams(self):
        """a's stream and b's, as this end has them."""
        both = sorted((self.ledger.own, self.ledger.copy), key=lambda stream: stream.number)
        return tuple(" ".join(map(name, stream.scan(stream.length))) for stream in both)

    def append(self, *keys):
        for key in keys:
            self.ledger.append(pack(Request(0, str(key), 0, False, 1, 0, 0)), True)
        return self

    def append_early(self, key, awaited=False):
        self.ledger.append_early(pack(Request(0, key, 0, False, 1, 0, 0)), self.ends.now, False, awaited)
        return self

    def begin_write(self):
        """Returns the lengths that the write will make durable, or None if there is nothing to write."""
        own, copy = self.ledger.own, self.ledger.copy
        if count := self.ledger.unwritten_frames():
            frames = BytesWriter()
            write_array_head(frames, count)
            self.ledger.write_frames(frames)
            self.disk.write(self.ends.now, frames.getvalue())
            return own.length, copy.length

    def end_write(self, lengths):
        self.disk.done()
        self.ledger.on_stored(self.ends.now, *lengths)

    def sync(self):
        if lengths := self.begin_write():
            self.end_write(lengths)
        return self

    def send(self):
        """The updates that are due."""
        updates = iter(lambda: self.ledger.next_update(self.ends.now, 0), None)
        return [decode_peer_message(encode_peer_message(update)) for update in updates]

    def says(self, *expected):
        updates = self.send()
        assert [describe(update, self.me) for update in updates] == list(expected)
        return updates

    def take(self, updates):
        for update in updates:
            self.ledger.on_update(self.ends.now, update)
        return self

    def backup(self):
        self.ends.now += 1000
        return self.ends.now - 1

    def restart(self, backup=None):
        """A millisecond later, with the disk as it is or as it was."""
        self.ends.now += 1000
        if backup is not None:
            self.disk.roll_back(backup, self.ends.now)
        self._start(self.ends.now)
        return self

    def wipe(self):
        return self.restart(backup=-1)


class Ends:
    def __init__(self, folder):
        self.planner = Planner(Network(network(line(1), *SURE)))
        self.now = 0
        self.a, self.b = End(self, A, folder), End(self, B, folder)

    def run(self, lose=lambda line: False):
        """Carry updates and finish writes until all is quiet. Returns a line for each update, timed from now."""
        began, ends, order = self.now, (self.a, self.b), count()
        events, writing, lines = [], set(), []
        while True:
            for end in ends:
                for update in end.send():
                    line = f"{(self.now - began) // 1000:3} {'ab'[end.me]}: {describe(update, end.me)}"
                    if lose(line):
                        line += " (lost)"
                    else:
                        heappush(events, (self.now + CROSSING, next(order), ends[1 - end.me], [update]))
                    lines.append(line)
                if end not in writing and (lengths := end.begin_write()):
                    writing.add(end)
                    heappush(events, (self.now + WRITE, next(order), end, lengths))
            timer = min(end.ledger.next_deadline() for end in ends)
            if not events and timer == NEVER:
                return lines
            self.now = max(self.now, min(timer, events[0][0] if events else NEVER))
            assert self.now < began + 5_000_000, "the ends never settle:\n" + "\n".join(lines[:40])
            if events and events[0][0] <= self.now:
                *_, end, event = heappop(events)
                if isinstance(event, list):
                    end.take(event)
                else:
                    writing.remove(end)
                    end.end_write(event)

    def settle(self):
        """Run, and return the two streams, which must then be the same at both ends."""
        self.run()
        assert (self.a.stage, self.b.stage) == ("READY", "READY")
        assert self.a.streams() == self.b.streams()
        return self.a.streams()


def store(peer_state, now):
    """As if all that it has to write were on its disk."""
    if peer_state.summary_owed:
        peer_state.summarise()
    peer_state.writing = peer_state.ledger.own.length, peer_state.ledger.copy.length
    peer_state.on_stored(now)


def once(text):
    """For `run`: loses the first update with this text."""
    seen = count()
    return lambda line: text in line and next(seen) == 0
