"""How a site's ledgers stand, as far as its gateway needs to know."""

from swapchain.client_protocol.messages import Refusal, app_of
from swapchain.formats.entries import DELIVERED_TAG, ENDED_TAG, VOID_TAG, Request, Summary
from swapchain.gateway.request_index import Topic
from swapchain.protocol.interfaces import Runtime
from swapchain.protocol.ledger.replica import ASKING, MARKING
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.storage.whole_ledgers import UNUSED, WHOLE, WholeLedgers


class Ledgers:
    def __init__(self, endpoint: Endpoint, runtime: Runtime, notes: WholeLedgers) -> None:
        network = endpoint.network
        self.peers = {network.names[node]: node for node in network.endpoints if node != endpoint.me}
        self.not_replayed = set(self.peers.values() if endpoint.boot else ())  # the index still lacks these
        self._endpoint = endpoint
        self._runtime = runtime
        self._notes = notes
        if not endpoint.boot:
            notes.note(range(len(network.names)), UNUSED)
        self._known = notes.read()
        # By peer and stage, before and after the fetching: how many entries of each stream have no outside request.
        self._unused: dict[tuple[str, int], list[int]] = {}

    def number(self, peer: str) -> int:
        if (number := self.peers.get(peer)) is None:
            raise Refusal("unknown_peer", f"{peer[:100]!r} is not one of the other sites")
        return number

    def reconciled(self, peer: str) -> bool:
        peer_state = self._endpoint.peer_states.get(self.peers[peer])
        return peer_state is None or (peer_state.ready and peer_state.peer not in self.not_replayed)

    def has_untold(self, peer: int, key: str) -> bool:
        peer_state = self._endpoint.peer_states.get(peer)
        return peer_state is not None and peer_state.has_untold(key)

    def on_replayed(self, peer: int) -> None:
        self.not_replayed.discard(peer)
        self._note(peer, WHOLE if self._endpoint.peer_states[peer].notifier.outside else UNUSED)

    def may_be_used(self, peer: int) -> None:
        if self._known.get(peer) == UNUSED:
            self._note(peer, WHOLE)

    def is_unused(self, peer: str) -> bool:
        """Of a ledger that is neither reconciled nor being fetched: no outside request has been accepted in it."""
        ledger = self._endpoint.peer_states[self.peers[peer]].ledger
        if ledger.stage not in (ASKING, MARKING) or ledger.peer not in self._known:
            return False
        key = peer, ledger.stage
        if key not in self._unused:
            start = self._runtime.summary(ledger.peer) or Summary()
            if start.outside:
                return False
            self._unused[key] = list(start.lengths)
        clear = self._unused[key]
        for stream in (ledger.own, ledger.copy):  # which can grow before it is ready
            for entry in stream.scan(stream.length, clear[stream.number]):
                if isinstance(entry, Request) and not entry.serial:
                    return False
                clear[stream.number] += 1
        return True

    def jumps(self, peer: str) -> list[int]:
        """The numbers to which that ledger has jumped after losses of both disks."""
        peer_state = self._endpoint.peer_states.get(self.peers[peer])
        return [] if peer_state is None else [jump.least for jump in peer_state.jumps]

    def most_untold(self, topic: Topic) -> int:
        """By how many cursors the peer may be ahead: it tells a verdict before this site hears that it has it."""
        peer_state = self._endpoint.peer_states.get(self.peers[topic.peer])
        if peer_state is None:
            return 0
        verdicts = peer_state.ledger.own if peer_state.me < peer_state.peer else peer_state.ledger.copy
        untold = (verdicts.at(index) for index in range(verdicts.told, verdicts.length))
        jobs = (
            peer_state.jobs.get(e.request) for e in untold if e.tag in (DELIVERED_TAG, VOID_TAG, ENDED_TAG)
        )
        # A request's last pair also ends it.
        return 2 * sum(1 for job in jobs if job and not job.serial and app_of(job.request.key) == topic.app)

    def _note(self, peer: int, note: int) -> None:
        if self._known.get(peer) != note:
            self._known[peer] = note
            self._notes.note(range(peer, peer + 1), note)
