"""What a node does for its host: it handles the host's commands, and updates its shared counters."""

from collections.abc import Callable
from typing import Final

from librt.vecs import vec
from mypy_extensions import i64

from swapchain.cluster import counter_layout
from swapchain.cluster.control.child_messages import (
    Backlog,
    ChildPipe,
    Faults,
    Refusals,
    Save,
    Saved,
    SharePages,
    StopAsking,
)
from swapchain.cluster.control.fork_server import share_pages_again
from swapchain.cluster.node.local_faults import LocalFaults
from swapchain.cluster.node.outside_clients import OutsideClients
from swapchain.cluster.node.runtime import SocketRuntime
from swapchain.runtime import _allocator
from swapchain.runtime.callback_timer import CallbackTimer
from swapchain.storage.mapped_cells import address_of


class HostLink:
    """The node's counters are those from `slot` on."""

    def __init__(
        self, runtime: SocketRuntime, faults: LocalFaults, pipe: ChildPipe, counters: vec[i64], slot: int,
        save: Callable[[int], Saved],
    ) -> None:  # fmt: skip
        self.local_faults = faults
        self._save = save
        self.clients: OutsideClients | None = None
        self._runtime = runtime
        self._pipe = pipe
        self._counters: Final = counters
        self._slot: i64 = slot
        self._handled: i64 = 0
        self._reasons = 0
        self._moving: i64 = 0
        self._delivered_before: int = counters[slot + counter_layout.EVER_DELIVERED]

    def address(self) -> int:
        """Of the node's counters."""
        return address_of(self._counters) + 8 * self._slot

    def has_commands(self) -> bool:
        return self._counters[self._slot + counter_layout.COMMANDS] > self._handled

    def handle_commands(self) -> None:
        while self.has_commands():
            command = self._pipe.receive()
            self._handled += 1
            if isinstance(command, Faults):
                self.local_faults.plan(command.faults)
            elif isinstance(command, Backlog):
                for batch in command.batches:
                    self._runtime.take_batches(batch)
            elif isinstance(command, Save):
                self._pipe.send(self._save(command.time))
            elif isinstance(command, SharePages):
                _allocator.give_back()
                share_pages_again()
            elif isinstance(command, StopAsking) and self._runtime.site is not None:
                self._runtime.site.workload.stop()
                if self.clients is not None:
                    self.clients.cancel_soon()

    def report(self) -> None:
        runtime, slot = self._runtime, self._slot
        self._counters[slot + counter_layout.MESSAGES], self._counters[slot + counter_layout.LATE] = (
            runtime.messages,
            runtime.late_messages,
        )
        self._counters[slot + counter_layout.TRACE_LENGTH] = runtime.trace.length()
        self._counters[slot + counter_layout.TRACE_TIME] = runtime.trace.last_time
        in_use: i64 = runtime.node.memories_in_use()
        if in_use != (before := self._counters[slot + counter_layout.MEMORIES]):
            elapsed = runtime.now - self._counters[slot + counter_layout.MEMORIES_SINCE]
            mean = counter_layout.running_mean(
                self._counters[slot + counter_layout.MEAN_MEMORIES], before, elapsed
            )
            self._counters[slot + counter_layout.MEAN_MEMORIES] = mean
            self._counters[slot + counter_layout.MEMORIES_SINCE] = runtime.now
            self._counters[slot + counter_layout.MEMORIES] = in_use
        if (site := runtime.site) is not None:
            if self.clients is not None:
                self.clients.flush()
            self._counters[slot + counter_layout.DELIVERED] = site.delivered_requests
            # The ledgers lack some until they are reconciled, and for good once both their disks are lost.
            self._counters[slot + counter_layout.EVER_DELIVERED] = max(
                site.delivered_in_ledgers, self._delivered_before + site.delivered_requests
            )
            if self._counters[slot + counter_layout.MOVING] != self._moving:
                self._moving = self._counters[slot + counter_layout.MOVING]
                runtime.set_timer(CallbackTimer(self._prepare_move), runtime.bounds.highest() + runtime.skew)
            self._counters[slot + counter_layout.OLDEST_REQUEST] = site.oldest_request(runtime.now)
            site.tally.move_to(self._counters, slot + counter_layout.TALLY)
            if len(site.refusal_notes) > self._reasons:
                self._reasons = len(site.refusal_notes)
                self._pipe.send(Refusals(site.refusal_notes))
        if asked := self._counters[slot + counter_layout.ASK_SETTLED]:
            of_clients = asked == counter_layout.OF_CLIENTS
            settled = (site is None or site.settled()) and (of_clients or runtime.settled())
            self._counters[slot + counter_layout.SETTLED] = asked if settled else -asked

    def _prepare_move(self, now: int) -> None:
        site, network, number = self._runtime.site, self._runtime.node.network, self._moving
        assert site is not None
        site.workload.set_moving(now, number != 0)

        def answered(now: int) -> None:
            self._counters[self._slot + counter_layout.ANSWERED] = number

        stored = now + network.commit_gap + 2 * network.disk
        self._runtime.set_timer(CallbackTimer(answered), stored + 1)
