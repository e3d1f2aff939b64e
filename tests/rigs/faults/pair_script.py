"""Plays one transcript twice, with chains and with circuits, and writes down only what their agreement does.

It follows the first half that each end leases, and calls that half's pair "the pair". A line that only one way of
making pairs leads to starts with `chain:` or `circuit:`. A `Commit` is a lease on its way, whatever message bears it.
"""

from rigs.faults.script import Script, play

from swapchain.formats import records
from swapchain.formats.entries import BASES, GRADES, OUTCOMES
from swapchain.protocol.circuit_messages import SwapResult
from swapchain.protocol.ledger.update import decode_peer_message
from swapchain.protocol.messages import Lease, route_along
from swapchain.protocol.peer_messages import Confirm, encode_peer_message

WAYS = {
    "chain": ("protocol.scheduler=calendar",),
    "circuit": ("protocol.scheduler=greedy", "hardware.relay_memories=2", "hardware.endpoint_memories=1"),
}
_VERDICTS = {records.DELIVER: "delivered", records.VOID: "void"}


def commands_and_lines(transcript):
    """Each command or comment, with the lines below it."""
    steps = []
    for text in transcript.splitlines():
        if text.startswith("  "):
            steps[-1][1].append(text.strip())
        else:
            steps.append((text, []))
    return steps


def expected(transcript, way):
    others = tuple(f"{other}: " for other in WAYS if other != way)
    return [
        (text, _by_node([line.removeprefix(f"{way}: ") for line in lines if not line.startswith(others)]))
        for text, lines in commands_and_lines(transcript)
    ]


def played(transcript, way, folder):
    (folder / way).mkdir(exist_ok=True)
    steps = commands_and_lines(play(transcript, PairScript(folder / way, way)))
    return [(text, _by_node(lines)) for text, lines in steps]


def rewritten(transcript, folder):
    out = []
    for (text, chain), (_, circuit) in zip(*(played(transcript, way, folder) for way in WAYS), strict=True):
        lines = [line if line in circuit else f"chain: {line}" for line in chain]
        lines += [f"circuit: {line}" for line in circuit if line not in chain]
        out += [text, *(f"  {line}" for line in _by_node(lines))]
    return "\n".join(out) + "\n"


_STORY = (
    "loads",
    "leases",
    "has the commit",
    "confirms",
    "asks",
    "opens",
    "may not",
    "measures",
    "frees",
    "polls",
    "answers",
)


def _order(line):
    """Within one command, the two ways may do the same things in different orders. Verdicts keep theirs."""
    node, _, act = line.removeprefix("chain: ").removeprefix("circuit: ").partition(" ")
    return (
        node,
        next((at for at, start in enumerate(_STORY) if act.startswith(start)), len(_STORY)),
        "ended" in act,
    )


def _by_node(lines):
    return sorted(lines, key=_order)


class PairScript(Script):
    def __init__(self, folder, way):
        super().__init__(folder)
        self._way = way
        self._halves = {}  # by end: the chain or circuit, memory and try of its first lease
        self._emptied = set()  # ends
        self._restarted = set()  # and have loaded nothing since
        self._pair = None

    def line(self, relays, *settings):
        super().line(relays, *WAYS[self._way], *settings)

    def restart(self, name):
        super().restart(name)
        self._restarted.add(name)

    def use(self, name):
        runtime = self._runtime_at_now(name)
        if runtime.node.measure(runtime.clock(), self._pair, BASES["Z"]) < 0:
            self.said.append(f"{name} may not use the pair")
        self._collect(name)

    def ask(self, name):
        """The first confirm of this end reaches the other again, now asking for one in return."""
        other = "b" if name == "a" else "a"
        routed = self._first["Confirm", "r1", other]
        sent = decode_peer_message(routed.payload)
        again = Confirm(
            sent.holder, sent.attempt, sent.far_attempt, sent.pair, sent.request, sent.grade, sent.expiry,
            sent.correction, sent.stored, True, False,
        )  # fmt: skip
        path = tuple(routed.node(place) for place in range(routed.last + 1))
        self._deliver("r1", other, route_along(path, encode_peer_message(again), place=routed.last))
        self._run(self._now)

    def _kind(self, message):
        bears_lease = isinstance(message, Lease) or (isinstance(message, SwapResult) and message.lease)
        return "Commit" if bears_lease else super()._kind(message)

    def _on_record(self, name, kind, identity, value, memory, detail, flags):
        if kind == records.LOAD and name in self._restarted:
            self._restarted.remove(name)
            self.said.append(f"{name} loads a memory again")
        elif kind == records.PAIR and self._pair is None:
            self._pair = value
        elif kind == records.LEASE and name not in self._halves:
            self._halves[name] = identity, memory, detail
            self._pair = identity if self._way == "chain" and self._pair is None else self._pair
            self._expiry = min(self._expiry or value, value)
            self.said.append(f"{name} leases")
        elif kind in _VERDICTS:
            which = "the" if identity == self._pair else "another"
            if identity == self._pair or kind == records.DELIVER:
                self.said.append(f"{name} is told that {which} pair is {_VERDICTS[kind]}")
        elif kind == records.OUTCOME:
            self.said.append(f"{name} is told that the request has ended: {OUTCOMES[flags]}")
        elif name in self._halves and identity == self._halves[name][0]:
            self._on_half(name, kind, value, memory, detail, flags)

    def _on_half(self, name, kind, value, memory, detail, flags):
        _, its_memory, attempt = self._halves[name]
        if kind == records.COMMIT and (self._way == "chain" or detail == attempt):
            self._expiry = value or self._expiry
            self.said.append(f"{name} has the commit")
        elif memory != its_memory or name in self._emptied:
            return
        elif kind == records.OPEN:
            self.said.append(f"{name} opens the pair as {GRADES[flags >> 2]}")
        elif kind in (records.MEASURE, records.RELEASE):
            self._emptied.add(name)
            self.said.append(f"{name} {'frees' if kind == records.RELEASE else 'measures'} its half")

    def _note(self, name, message):
        kind = self._kind(message)
        if kind not in ("Confirm", "Query", "Poll", "Watermark") or message.place != 1:
            return
        content = decode_peer_message(message.payload)
        if kind in ("Poll", "Watermark"):
            self.said.append(f"{name} {'polls' if kind == 'Poll' else 'answers the poll'}")
        elif (content.chain if kind == "Query" else content.pair) == self._pair:
            self.said.append(f"{name} {'asks' if kind == 'Query' or content.asks else 'confirms'}")
