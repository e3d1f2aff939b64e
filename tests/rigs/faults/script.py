"""Drives real nodes by a script, one message at a time, and writes down what they do.

A transcript has comments (#), commands (>) and, after each command, what it led to. Chains, circuits and their pairs
are called c1, c2 and so on, and a line that one command would repeat is written once. Of a circuit's halves, only
those that are leased or discarded are shown, by their tries. End a is the sequencer. The commands are the public
methods of `Script`; times are milliseconds.
"""

from collections import Counter
from heapq import heappop, heappush
from itertools import count

from librt.vecs import vec
from mypy_extensions import i64
from rigs.faults.rig import SURE, line, network

from swapchain.formats import records
from swapchain.formats.entries import BASES, OUTCOMES, Request
from swapchain.formats.scenario_model import micros
from swapchain.hardware.trace import Trace
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.protocol.circuit_messages import SegmentLost
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.ledger.update import decode_peer_message
from swapchain.protocol.messages import BookRoute, Herald, Lease, Routed
from swapchain.runtime.applications import SiteApplications
from swapchain.runtime.workload import Workload
from swapchain.sim.disk import SimDisk
from swapchain.sim.scheduler import SimRuntime, SimScheduler

_LONGEST = 2_000_000  # that `until` waits
_ACTS = {
    records.SWAP: "swaps {chain}",
    records.LEASE: "leases {chain}",
    records.COMMIT: "has the commit of {chain}",
    records.OPEN: "opens {chain}",
    records.MEASURE: "measures {chain}",
    records.RELEASE: "frees {chain}",
    records.DELIVER: "is told that {chain} is delivered",
    records.VOID: "is told that {chain} is void",
}
_ON_A_HALF = {*_ACTS, records.PAIR, records.ABORT}
_PEER_MESSAGES = {
    "Confirm": "confirms {chain}",
    "Query": "queries {chain}",
    "Poll": "polls",
    "Watermark": "answers the poll",
}


def play(transcript, script):
    """Run a transcript's commands, and return it with what really happened."""
    lines = []
    for text in transcript.splitlines():
        if text.startswith(">"):
            command, *words = text[1:].split()
            script.said = []
            getattr(script, command)(*words)
            lines += [text, *(f"  {said}" for said in dict.fromkeys(script.said))]
        elif not text.startswith("  "):
            lines.append(text)
    return "\n".join(lines) + "\n"


def _trace():
    return Trace(vec[i64]([0] * (1 << 14)))


def _kind(message):
    content = (
        decode_peer_message(message.payload) if isinstance(message, Routed) and message.payload else message
    )
    return "Book" if isinstance(content, BookRoute) else type(content).__name__


class Script:
    def __init__(self, folder):
        self.said = []
        self._folder = folder
        self._now = 0
        self._chains = {}
        self._circuits = set()
        self._tries = {}  # by node and memory: the try of a circuit that it holds, and whether that is leased
        self._deadline = self._expiry = 0  # of the latest request, and of the latest lease
        self._rules = {}  # by kind of message, sender and receiver: "lose", "hold" or "garble"
        self._first = {}  # by the same: the first such message
        self._held, self._flying, self._order = [], [], count()
        self._paused = set()
        self._arrived = Counter()

    def line(self, relays, *settings):
        """Make the network: a, r1, r2 and so on, and b, with 2 ms between neighbours."""
        scenario = network(line(int(relays)), *SURE, "protocol.scheduler=calendar", *settings)
        self._planner = Planner(Network(scenario))
        self._names = self._planner.network.names
        # The nodes send to stand-ins that never run, from whose queues the script takes each message.
        self._routed = SimScheduler(self._planner)
        self._routed.runtimes = [self._new_runtime(node, 0) for node in range(len(self._names))]
        self._disks = {name: SimDisk(self._folder / f"{name}.db") for name in "ab"}
        self._runtimes = {}
        for name in self._names:
            self._boot(name, 0)

    # Clients

    def submit(self, name, *wishes):
        wish = {"kind": "keep", "pairs": 1, "deadline": 5000, "hold": 1, "fidelity": 0.5}
        wish |= dict(word.split("=") for word in wishes)
        runtime = self._runtime_at_now(name)
        now, identity = runtime.clock(), runtime.node.identities.take(runtime.clock())
        self._deadline = now + micros(float(wish["deadline"]))
        request = Request(
            identity, str(identity), 0, wish["kind"] == "measure", int(wish["pairs"]), self._deadline,
            micros(float(wish["hold"])), min_fidelity=float(wish["fidelity"]),
        )  # fmt: skip
        runtime.node.submit(now, 1 - runtime.me, request)
        self._collect(name)

    def cancel(self, name):
        runtime = self._runtime_at_now(name)
        for job in list(runtime.node.peer_state(1 - runtime.me).jobs.values()):
            runtime.node.cancel(runtime.clock(), job)
        self._collect(name)

    def use(self, name, chain):
        runtime, identity = self._runtime_at_now(name), list(self._chains)[int(chain[1:]) - 1]
        if runtime.node.measure(runtime.clock(), identity, BASES["Z"]) < 0:
            self.said.append(f"{name} may not use {chain}")
        self._collect(name)

    # Time

    def wait(self, ms):
        self._run(self._now + micros(float(ms)))

    def at(self, moment, ms="0"):
        """Run until so long after the `expiry` of the latest lease, or the `deadline` of the latest request."""
        self._run({"expiry": self._expiry, "deadline": self._deadline}[moment] + round(1000 * float(ms)))

    def until(self, *words):
        """Run until a line starts with these words."""
        wanted, end = " ".join(words), self._now + _LONGEST
        while not any(said.startswith(wanted) for said in self.said):
            if not self._step(end):
                self.said.append("(that never happens)")
                return

    # Faults

    def lose(self, kind, sender, receiver):
        self._rules[kind, sender, receiver] = "lose"

    def hold(self, kind, sender, receiver):
        self._rules[kind, sender, receiver] = "hold"

    def garble(self, kind, sender, receiver):
        """Make a lease name another try, or a herald say that nothing was loaded."""
        self._rules[kind, sender, receiver] = "garble"

    def heal(self, kind=None):
        """Stop tampering with one kind of message, or with all. Those that were held arrive now."""
        self._rules = {key: rule for key, rule in self._rules.items() if kind not in (None, key[0])}
        held, self._held = self._held, []
        for key, message in held:
            self._send(self._now, key, message)
        self._run(self._now)

    def repeat(self, kind, sender, receiver):
        """A copy of the first such message arrives now."""
        self._deliver(sender, receiver, self._first[kind, sender, receiver])
        self._run(self._now)

    def forge_loss(self, sender, receiver):
        """A `SegmentLost` arrives for the try of the first result that went this way."""
        result = self._first["SwapResult", sender, receiver]
        self._deliver(sender, receiver, SegmentLost(result.circuit, result.attempt))
        self._run(self._now)

    def spend_identities(self, name):
        runtime = self._runtime_at_now(name)
        while runtime.node.identities.available_at() <= runtime.clock():
            runtime.node.identities.take(runtime.clock())

    def suspect(self, name, neighbour):
        runtime = self._runtime_at_now(name)
        runtime.node._context.monitors[self._names.index(neighbour)].suspect(runtime.clock())
        self._collect(name)

    def restart(self, name):
        if name in self._disks:
            self._disks[name].crash(False)
        self._paused.discard(name)
        self._boot(name, self._now)

    def pause(self, name):
        self._paused.add(name)

    def resume(self, name):
        self._paused.remove(name)
        self._runtime_at_now(name)
        self._run(self._now)

    def disk(self, name, state):
        """An end's disk is `stuck` or `working`."""
        self._disks[name].full = state == "stuck"

    def clock(self, name, ms):
        """Put a node's clock so far ahead."""
        self._runtimes[name].skew = round(1000 * float(ms))

    def _new_runtime(self, node, boot):
        return SimRuntime(self._routed, self._planner, node, boot, _trace())

    def _boot(self, name, boot):
        runtime = self._runtimes[name] = self._new_runtime(self._names.index(name), boot)
        runtime.skew = 0
        if name in self._disks:
            load = Workload([], memoryview(bytearray()), 0)
            runtime.make_endpoint(self._disks[name], SiteApplications(runtime.me, runtime.trace, load))
        self._collect(name)

    def _runtime_at_now(self, name):
        self._runtimes[name].move_to(self._now)
        return self._runtimes[name]

    def _run(self, end):
        while self._step(end):
            pass
        self._now = max(self._now, end)

    def _step(self, end):
        """Deliver the next message or run the next node, unless that would be after the end."""
        due, name = min(
            (s.next_due(), name) for name, s in self._runtimes.items() if name not in self._paused
        )
        arrival = self._flying[0][0] if self._flying else NEVER
        if min(due, arrival) > end:
            return False
        self._now = max(self._now, min(due, arrival))
        if arrival <= due:
            _, _, (_, sender, receiver), message = heappop(self._flying)
            self._deliver(sender, receiver, message)
        else:
            self._runtime_at_now(name).advance(due)
            self._collect(name)
        return True

    def _deliver(self, sender, receiver, message):
        """Messages are numbered as they arrive, so the link layer sees no loss and repairs none."""
        tag = 2 * self._arrived[sender, receiver]
        self._arrived[sender, receiver] += 1
        self._runtimes[receiver].deliver(self._names.index(sender), self._now, message, tag)

    def _collect(self, name):
        """Write down what a node has done, and take what it has sent."""
        runtime = self._runtimes[name]
        runtime.node.flush(runtime.clock())
        trace = runtime.trace
        for _, identity, value, memory, _, cause, flags, kind in records.RECORD.iter_unpack(
            memoryview(trace.page)[: trace.used]
        ):
            self._on_record(name, kind, identity, value, memory, cause, flags)
        trace.used = 0
        for receiver, stand_in in zip(self._names, self._routed.runtimes, strict=True):
            while (due := stand_in.next_due()) < NEVER:
                message = stand_in._events.take()
                self._note(name, message)
                self._send(due, (self._kind(message), name, receiver), message)

    def _kind(self, message):
        return _kind(message)

    def _on_record(self, name, kind, identity, value, memory, cause, flags):
        if kind == records.LOAD:
            self._tries[name, memory] = [cause, False] if flags & records.IN_CIRCUIT else None
        elif kind in _ON_A_HALF and identity in self._circuits:
            self._say_of_half(name, kind, identity, value, memory, cause)
        elif kind == records.CIRCUIT:
            self._circuits.add(identity)
        elif kind in _ACTS:
            self._say(name, _ACTS[kind], identity)
        elif kind == records.ABORT:
            self._say(name, f"aborts {{chain}}: {records.CAUSES[cause]}", identity)
        elif kind == records.OUTCOME:
            self._say(name, f"is told that the request has ended: {OUTCOMES[flags]}")
        self._expiry = value if kind == records.LEASE else self._expiry

    def _say_of_half(self, name, kind, circuit, value, memory, detail):
        """`detail` is the try or, in an ABORT, the cause. A declined booking is an ABORT of no half."""
        half = self._tries.get((name, memory))
        if kind == records.SWAP:
            self._say(name, _ACTS[kind], circuit)
        elif kind == records.ABORT:
            what = "aborts {chain}" if detail == records.DECLINED else f"discards {{chain}} try {value}"
            self._say(name, f"{what}: {records.CAUSES[detail]}", circuit)
        elif kind == records.PAIR:
            self._say(name, f"names try {detail} {{chain}}", value)
        elif kind in (records.LEASE, records.COMMIT):
            half[1] = half[0] == detail or half[1]
            self._say(name, f"{_ACTS[kind]} try {detail}", circuit)
        elif kind != records.RELEASE or half[1]:
            self._say(name, f"{_ACTS[kind]} try {half[0]}", circuit)

    def _note(self, name, message):
        if isinstance(message, BookRoute):
            self._say(name, "books {chain}", message.identity)
        elif _kind(message) in _PEER_MESSAGES and message.place == 1:
            content = decode_peer_message(message.payload)
            self._say(
                name,
                _PEER_MESSAGES[_kind(message)],
                getattr(content, "pair", getattr(content, "chain", None)),
            )

    def _say(self, name, text, chain=None):
        number = 0 if chain is None else self._chains.setdefault(chain, len(self._chains) + 1)
        self.said.append(f"{name} {text.format(chain=f'c{number}')}")

    def _send(self, due, key, message):
        self._first.setdefault(key, message)
        rule = self._rules.get(key)
        if rule == "garble" and isinstance(message, Lease):
            message = Lease(
                message.chain, message.attempt + 1, message.correction, message.stored, message.origin
            )
        elif rule == "garble":
            message = Herald(message.chain, message.round, 0, message.leased)
        if rule == "hold":
            self._held.append((key, message))
        elif rule != "lose":
            heappush(self._flying, (due, next(self._order), key, message))
