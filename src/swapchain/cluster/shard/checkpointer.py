"""A host's part in a checkpoint: it holds its nodes just before one time, and has them save themselves.

One host leads, over a connection to each, itself included. If that is lost, the host goes on.

    leader                      each host
    Hold                  ->    names a time that it has not used, and neither passes it nor carries out its faults
    the latest of those   ->    runs up to it, waits for what is still on its way, and saves its nodes
    Release               ->    goes on and, if all have saved, makes the checkpoint durable

Only the saving itself holds the run up. Syncing, copying to other machines and giving memory back come afterwards.
A host declines if a fault that nobody injected is in force.
"""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from threading import Event, Lock, RLock, Thread
from time import monotonic, sleep
from typing import Final

from msgspec import json
from msgspec.structs import replace

from swapchain.checkpoints.folder import Checkpoints, Manifest, NodeFiles, build_of, node_file
from swapchain.checkpoints.pace import Pace
from swapchain.cluster import counter_layout
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.control.api import Hold, Release
from swapchain.cluster.control.census import ShardState
from swapchain.cluster.control.child_messages import SharePages
from swapchain.cluster.net.rpc import Address as HostAddress
from swapchain.cluster.net.rpc import RpcConnection, ShardAddress
from swapchain.cluster.node.saved_node import shares_pages_later
from swapchain.cluster.shard.children.bridge_service import BridgeService
from swapchain.cluster.shard.children.node_processes import NodeProcesses
from swapchain.cluster.shard.faults.fault_injector import FaultInjector
from swapchain.cluster.shard_context import ShardContext
from swapchain.cores import usable_cores
from swapchain.failures import describe
from swapchain.files.presence import exists
from swapchain.files.space import log
from swapchain.formats.folder import EngineFacts
from swapchain.formats.trace_ends import End
from swapchain.protocol.interfaces import NEVER

# All in wall seconds.
_PATIENCE: Final = 60.0
_LAST_PATIENCE: Final = 15.0  # a batch system kills soon after it has warned
_MOVE_PATIENCE: Final = 20.0
_LAST_TRIES: Final = 20  # a host declines while a crashed node restarts, and during a rollback
_POLL_EVERY: Final = 0.002
_LOOK_EVERY: Final = 0.1
_SHARE_EVERY: Final = 0.02
_COST_A_NODE: Final = 0.008  # of one core, as for the first checkpoint of `continental`

Address = HostAddress | ShardAddress


class Checkpointer:
    """`facts` gives what the host has to say of the run so far."""

    def __init__(
        self, context: ShardContext, lock: RLock, state: ShardState, time: Timekeeper, processes: NodeProcesses,
        injector: FaultInjector, bridge: BridgeService, facts: Callable[[], EngineFacts],
    ) -> None:  # fmt: skip
        self.files = Checkpoints(context.folder)
        self._context = context
        self._lock = lock
        self._state = state
        self._time = time
        self._processes = processes
        self._injector = injector
        self._bridge = bridge
        self._facts = facts
        self._build = ""
        self._newest = context.config.resume_at or 0
        for earlier in self.files.manifests(self._newest, context.config.scenario) if self._newest else ():
            time.earlier_speed = max(time.earlier_speed, earlier.facts.speed if earlier.facts else 0.0)
        self._move_from = 0  # the next is due at once, unless there is one from this time on
        self._one_at_a_time = Lock()
        self._stop_by: float | None = None
        self._stopping = Event()
        self._pace = Pace(0, 0.0)

    @property
    def kept(self) -> int:
        """The checkpoint that counts. Among several machines, the map says which."""
        return self._context.feed.map().time if len(self._context.hosts) > 1 else self._newest

    def start(self, addresses: list[Address]) -> None:
        """Once the nodes run."""
        options, leads = self._context.config.options, self._context.config.rank == self._context.ranks[0]
        if options.saves_checkpoints:
            self._build = build_of(self._context.config.scenario)
            self._pace = Pace(
                options.checkpoint_s if leads else 0,
                _COST_A_NODE * len(self._context.places) / usable_cores(),
                len(self._context.ranks) > 1,
            )
            Thread(target=self._lead, args=(addresses, self._pace), daemon=True).start()

    def hurry(self) -> None:
        """The traces call for a checkpoint. One that is being copied will do.

        A run that saves no more gives up the one that it went on from.
        """
        if not self._context.config.options.saves_checkpoints and self.files.exist():
            self.files.give_up()
        elif self.kept >= self._newest:
            self._pace.hurry()

    def prepare_move(self) -> int:
        """Returns the time from which there will be a checkpoint soon. One that is being copied will do."""
        self._move_from = self._newest if self.kept < self._newest else max(self._time.reached(), 1)
        return self._move_from

    def interrupt(self) -> None:
        """Stop the run, after a last checkpoint if there can be one. For any thread, and for signal handlers."""
        if self._build and self._state.phase == "running":
            self._stop_by = self._stop_by or monotonic() + _LAST_PATIENCE
        else:
            self._stop()

    def check(self) -> None:
        """For the host's main loop."""
        if self._stop_by is not None:
            self._stopping.set()
            self._state.interrupted |= monotonic() > self._stop_by

    def close(self) -> None:
        """Before the nodes are ended. A checkpoint that is being made durable is waited for."""
        if self._one_at_a_time.acquire(timeout=_PATIENCE):
            self._one_at_a_time.release()

    def _stop(self) -> None:
        self._state.interrupted |= self._state.phase != "auditing"

    # The leader

    def _lead(self, addresses: list[Address], pace: Pace) -> None:
        tries = _LAST_TRIES
        while self._state.phase == "running" and not self._state.interrupted:
            last = self._stopping.wait(min(max(pace.due - monotonic(), 0), _LOOK_EVERY))
            if moving := self._newest <= self.kept < self._move_from:
                self._move_from = 0
            elif 0 < self._move_from <= self._newest:
                self._move_from = 0
                self._hold_for_a_move()
            if last or moving or monotonic() >= pace.due:
                copying = self._context.config.rewinds and self.kept < self._newest
                cost = None if copying and not last else self._take(addresses, last, moving)
                if last and cost is None and (tries := tries - 1):
                    sleep(_LOOK_EVERY)
                elif last:
                    if cost is None and not self._state.interrupted:
                        log("No last checkpoint was saved: a node or a machine was not ready for one.")
                    self._stop()
                if cost is None:
                    pace.failed()
                else:
                    # Sharing the pages later costs about as much as the hold.
                    pace.took(cost * (1 + shares_pages_later(self._context)))

    def _hold_for_a_move(self) -> None:
        """Its checkpoint was an ordinary one, so the nodes have gone on. The other machines soon wait for this one."""
        with self._one_at_a_time, self._lock:
            time = self._time.held_before = min(self._time.held_before, self._time.unused() + 1)
        Thread(target=self._stand_still, args=(time,), daemon=True).start()

    def _take(self, addresses: list[Address], last: bool, moving: bool) -> float | None:
        """Returns for how long the nodes stood still, or None if there is no checkpoint."""
        key = self._context.config.key
        with suppress(OSError), ExitStack() as stack, ThreadPoolExecutor(16) as pool:

            def call(address: Address) -> RpcConnection:
                return stack.enter_context(closing(RpcConnection.call(address, key, _PATIENCE)))

            def ask_all(request: object) -> list[float | None]:
                for host in hosts:
                    host.send(request)
                return [host.receive(float | None) for host in hosts]

            hosts = list(pool.map(call, addresses))
            # In the order of the ranks, so that two leaders cannot each hold some.
            costs = ask_all(max([host.ask(Hold(), int) for host in hosts]))
            saved = None not in costs
            if None not in ask_all(Release(saved, last and saved, moving and saved and not last)):
                return max(cost or 0.0 for cost in costs)
        return None

    # Each host

    def serve(self, leader: RpcConnection) -> None:
        leader.timeout, time, release = _PATIENCE, 0, Release(False, False)
        with self._one_at_a_time:
            try:
                with self._lock:
                    # A fault may already have been stamped with the first unused time.
                    unused = self._time.held_before = self._time.unused() + 1
                time = self._time.held_before = leader.ask(unused, int)
                manifest, cost = self._save(time) if time > self._newest else (None, None)
                release = leader.ask(cost, Release)
            finally:
                if release.for_a_move:
                    Thread(target=self._stand_still, args=(time,), daemon=True).start()
                elif not (release.last or self._state.interrupted):
                    self._time.held_before = NEVER
                if time > self._newest and not release.saved_by_all:
                    self.files.discard(time)
            durable = manifest is not None and release.saved_by_all and self._finish(time, manifest)
            if release.last:
                self._stop()
            leader.send(0.0 if durable else None)

    def _stand_still(self, time: int) -> None:
        """What the nodes did now would be done again, and would slow the copying. But the move may fail to come."""
        deadline = monotonic() + _PATIENCE
        sleep(_MOVE_PATIENCE)
        while self.kept < self._newest and monotonic() < deadline:
            sleep(_LOOK_EVERY)
        with self._one_at_a_time:
            if self._time.held_before == time and not self._state.interrupted:
                self._time.held_before = NEVER

    def _save(self, time: int) -> tuple[Manifest, float] | tuple[None, None]:
        """With the wall seconds for which that has held the nodes up."""
        processes, slots = self._processes, self._context.slots

        def all_are_saved() -> bool:
            with self._lock:
                return processes.save_more() and all(map(slots.durable, slots.of.values()))

        try:
            self._await(lambda: self._time.reached() >= time)
            began = monotonic()
            self._bridge.flush(time)
            self._await(lambda: self._bridge.flushed(time))
            self.files.begin(time)
            with self._lock:
                processes.save(time)
            try:
                self._await(all_are_saved)
            finally:
                if shares_pages_later(self._context):
                    Thread(target=self._share_pages, daemon=True).start()
            with self._lock:
                return self._manifest(time), monotonic() - began
        except _Declined:
            pass
        except OSError as error:
            log(f"No checkpoint was saved: {describe(error)}")
        return None, None

    def _share_pages(self) -> None:
        """That takes a node longer than the saving did, so they do it a few at a time while the run goes on."""
        nodes, at_once = list(self._context.places), usable_cores()
        for first in range(0, len(nodes), at_once):
            sleep(_SHARE_EVERY)
            with self._lock:
                for node in nodes[first : first + at_once] if self._state.phase == "running" else ():
                    self._processes.tell(node, SharePages())

    def _await(self, condition: Callable[[], bool]) -> None:
        deadline, state = monotonic() + _PATIENCE, self._state
        while True:
            met = condition()  # first, since it may be met by way of a new connection
            unusual = self._injector.real.in_force() or self._bridge.silent() or self._bridge.spoils_the_run()
            if unusual or state.phase != "running" or state.interrupted or monotonic() > deadline:
                raise _Declined
            if met:
                return
            sleep(_POLL_EVERY)

    def _manifest(self, time: int) -> Manifest:
        context, processes, injector = self._context, self._processes, self._injector
        folder, saved = context.folder, {node: its for node, its in processes.saved.items() if its}
        logged, faults = injector.log.flush(), folder.faults(context.config.rank)
        if not logged or injector.rolling_back() or any(event.time >= time for event in faults):
            raise _Declined
        if failure := next((its.failure for its in saved.values() if its.failure), ""):
            raise OSError(failure)
        nodes = {}
        for node in context.places:
            its = saved.get(node)
            end = End(its.trace_time, its.trace) if its else context.trace_end(node)
            files = NodeFiles(end.length, its.writes if its else None, trace_time=end.time)
            files.clients = folder.clients(node).read_bytes() if exists(folder.clients(node)) else b""
            nodes[node] = files
        facts = replace(self._facts(), speed=self._time.measured_speed())
        counts = {cell: processes.total(cell) for cell in counter_layout.COUNTS}
        checksums = {node_file(node): its.checksum for node, its in saved.items()}
        live_faults = json.encode(injector.fault_set)
        return Manifest(self._build, nodes, checksums, faults, live_faults, counts, facts)

    def _finish(self, time: int, manifest: Manifest) -> bool:
        context = self._context
        try:
            if len(context.hosts) > 1:  # it counts only once the machines have their copies on their disks
                self.files.write_manifest(time, context.config.rank, manifest)
            else:
                self.files.finish(time, context.config.rank, manifest)
                self.files.keep(time)
        except OSError as error:
            log(f"No checkpoint was saved: {describe(error)}")
            return False
        self._newest = time
        return True


class _Declined(Exception):
    pass
