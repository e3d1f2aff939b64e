"""One machine's part of a run, from meeting the others to the audit."""

import resource
import signal
import socket
import sqlite3
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from threading import RLock, Thread
from time import monotonic, sleep
from typing import Final

from msgspec import Raw

from swapchain.cluster import board
from swapchain.cluster.bailiff import Bailiff
from swapchain.cluster.brief import Brief, Finished, Listening, Machine, News, Running, Starting
from swapchain.cluster.brood import Brood
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.conductor import Conductor
from swapchain.cluster.gossip import Gossip
from swapchain.cluster.home import Directory, occupy, write_directory
from swapchain.cluster.injector import Injector
from swapchain.cluster.meeting import RunIsOver, first_unused, gather, identity, mend, restore
from swapchain.cluster.mirror_restore import last_times
from swapchain.cluster.net.bridge import Bridge
from swapchain.cluster.node.main import work
from swapchain.cluster.nursery import Nursery
from swapchain.cluster.orders import KeepMirrors
from swapchain.cluster.placement_exchange import keep_placement
from swapchain.cluster.premises import Premises
from swapchain.cluster.reception import Reception
from swapchain.cluster.space_watch import SpaceWatch
from swapchain.cluster.supervisor import Supervisor
from swapchain.cluster.trace_sync import keep_syncing
from swapchain.cluster.writes.service import WriteLogService
from swapchain.errors import RunFailed
from swapchain.formats.folder import EngineFacts
from swapchain.protocol.ports import NEVER
from swapchain.scenario.model import micros
from swapchain.storage.space import announced_full, with_reserve
from swapchain.storage.store import Store
from swapchain.storage.traces import seal

_TICK: Final = 0.1  # wall seconds
_ABSENT_AFTER: Final = 2.0  # wall seconds without a heartbeat
_WEIGH_EVERY: Final = 30.0  # wall seconds


class Host:
    """Make it in the main thread, before any other thread. That may wait for other hosts, until it is `stopped`."""

    def __init__(
        self, brief: Brief, announce: Callable[[News], None], stopped: Callable[[], bool] = lambda: False
    ) -> None:
        self._started = monotonic() - brief.elapsed
        self._brief = brief
        self._announce = announce
        announce(Starting())
        self._premises = premises = Premises(occupy(brief), brief, stopped)
        self._space = SpaceWatch(premises.folder.path, brief.terms.stay_up)
        scenario = brief.scenario
        window_ends = micros(scenario.duration_ms) if scenario.demand or scenario.arrivals else NEVER
        edges, beat = (micros(scenario.warmup_ms), window_ends), premises.planner.network.beat
        self._time = time = Timekeeper(
            premises.folder.path, premises.bounds, beat, edges, brief.terms.stay_up
        )
        self._nursery = Nursery(partial(work, premises))
        premises.open_inboxes()
        self._bridge = Bridge(premises, self._nursery)
        self._lock = RLock()  # for the brood, the injector and the conductor
        self._brood = Brood(premises, self._nursery, time)
        self._mirrors = Supervisor(self._nursery, KeepMirrors(), "the mirror server")
        self._write_log = WriteLogService(premises.folder, premises.slots, premises.mirror, self._nursery)
        self._injector = Injector(premises, self._brood, time, self._write_log)
        self._gossip = Gossip(
            brief.rank, premises.hosts, brief.key, identity(brief, premises.placement), time
        )
        self._conductor = Conductor(premises, self._brood, self._injector, time, self._gossip, self._bridge)
        self._bailiff = Bailiff(premises, self._nursery, self._gossip, self._started)
        self._reception = Reception(
            premises,
            self._lock,
            self._brood,
            self._injector,
            self._conductor,
            self._gossip,
            time,
            self._bailiff,
            self._bridge,
        )
        self._facts = EngineFacts(len(premises.places), 0.0, 0)

    def interrupt(self) -> None:
        """Stop without draining. For any thread, and for signal handlers."""
        self._gossip.standing.interrupted |= self._gossip.standing.phase != "auditing"

    def run(self) -> None:
        for number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(number, lambda *_: self.interrupt())
        try:
            self._open()
            end = self._take_part()
            try:
                end()
            except (OSError, sqlite3.Error) as error:  # such as a full disk whose reserve is used up
                self._bailiff.give_up(error)
            summary = self._bailiff.verdict()
            self._reception.see_out()
            self._announce(Finished(Raw(summary)))
        finally:
            with self._lock:
                self._injector.active = False
                self._nursery.close()

    def _take_part(self) -> Callable[[], None]:
        """Until the audit. Returns what makes this machine ready for that."""
        try:
            fresh = self._meet()
        except RunIsOver:
            if not self._time.origin or (self._premises.folder.path / "summary.json").exists():
                raise
            return self._hand_in_earlier_life
        self._start(fresh)
        self._watch()
        return self._close

    def _hand_in_earlier_life(self) -> None:
        """The others are auditing already. They get this machine's files as they are, unless those are an old copy."""
        log, self._gossip.standing.phase = self._write_log, "auditing"
        log.recover()
        log.last_times = last_times(self._premises.disks())
        if not self._gossip.vouches_for(log.written()):
            raise RunIsOver
        self._facts.end = self._time.origin - 1
        self._bailiff.hand_in(self._facts)

    def _open(self) -> None:
        premises, brief = self._premises, self._brief
        port = premises.hosts[brief.rank][1]
        listener = premises.bind(socket.SOCK_STREAM, port)
        if len(premises.hosts) > 1:
            self._mirrors.start()
            self._gossip.start(premises.bind(socket.SOCK_DGRAM, port))
        machines = brief.machines or (Machine(*listener.getsockname()),)
        write_directory(
            premises.folder.path, Directory(machines, brief.terms, brief.rank, not brief.machines), brief.key
        )
        self._space.start(self._gossip.standing)
        self._reception.open(listener)
        self._announce(Listening())

    def _meet(self) -> bool:
        """Returns whether this is the run's very first start."""
        premises, gossip, time, log = self._premises, self._gossip, self._time, self._write_log
        gather(self._brief, gossip)
        log.recover()
        unused, restored, fresh = time.origin == 0, False, first_unused(gossip, time) == 0
        if gossip.peers:
            keep_placement(premises.folder.path, premises.placement)
            log.last_times = last_times(premises.disks())
            if not fresh:
                restored = restore(premises, gossip, None if unused else log.written())
                log.last_times = last_times(premises.disks())
                self._learn_faults()
            Thread(target=self._inform_mirror, daemon=True).start()
        last_end = time.origin - 1
        time.start_at(first_unused(gossip, time))
        gossip.standing.phase = "starting"
        if not fresh:
            mend(premises, time, last_end, unused or restored)
        return fresh

    def _learn_faults(self) -> None:
        try:
            for rank in self._gossip.present().keys() & self._gossip.peers.keys():
                self._reception.swap_faults(rank, 30)
        except OSError as error:
            raise RunFailed(f"could not ask the other machines for their faults: {error}") from None

    def _inform_mirror(self) -> None:
        while True:
            self._premises.mirror.set_present(list(self._gossip.heard_within(_ABSENT_AFTER)))
            with self._lock:
                self._gossip.standing.written = self._write_log.written()
            sleep(_TICK)

    def _start(self, fresh: bool) -> None:
        brood, gossip = self._brood, self._gossip
        self._write_log.start()
        with self._lock:
            self._injector.start_nodes(fresh)
        starting = set(brood.booting)
        while starting and not gossip.standing.interrupted:
            self._attend(_TICK)
            starting &= brood.booting & brood.present
        errors = self._injector.real.errors
        if errors and len(errors) == len(self._premises.places):
            raise RunFailed(f"no node could start; {next(iter(errors.values()))}")
        gossip.standing.phase = "ready"
        gossip.hurry()
        while not gossip.standing.interrupted:
            gather(self._brief, gossip)
            if all(s.phase not in ("gathering", "starting") for s in gossip.present().values()):
                break
            self._attend(0.002)
        self._bridge.start()
        gossip.standing.phase = "running"
        self._facts.startup_wall_s = monotonic() - self._started
        self._announce(Running())

    def _attend(self, seconds: float) -> None:
        """Wait that long at most, and see to the nodes' reports and to the faults that are due."""
        self._brood.wait(max(min(seconds, self._injector.seconds_until_due()), 0.0))
        self._space.check(self._gossip.standing)
        with self._lock:
            self._injector.attend()

    def _watch(self) -> None:
        Thread(target=self._weigh, daemon=True).start()
        traces = [self._premises.folder.trace(node) for node in self._premises.places]
        Thread(target=keep_syncing, args=(traces,), daemon=True).start()
        seconds = 0.0
        while not self._gossip.standing.interrupted and not self._conductor.over:
            self._attend(seconds)
            with self._lock:
                seconds = self._conductor.step()
                self._bailiff.audit_the_past(self._time.reached())

    def _weigh(self) -> None:
        while True:
            sleep(_WEIGH_EVERY)
            memory_mb = self._brood.memory_mb()  # first, since the run may end meanwhile
            self._facts.peak_memory_mb = max(self._facts.peak_memory_mb, memory_mb)

    def _close(self) -> None:
        brood, facts, folder = self._brood, self._facts, self._premises.folder
        facts.interrupted = self._gossip.standing.interrupted
        self._gossip.standing.phase = "auditing"
        self._gossip.hurry()
        with self._lock:
            self._injector.active = False
            brood.pause(list(brood.alive))  # weighing takes a while
            facts.end = self._time.stop()
            facts.peak_memory_mb = max(facts.peak_memory_mb, brood.memory_mb())
            brood.kill(list(brood.alive))
        self._write_log.stop()
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda node: seal(folder.trace(node), facts.end), self._premises.places))
            # Closing a ledger moves its log into its file. That takes room, and can be done without.
            disks = map(folder.disk, () if announced_full() else self._premises.clients)
            list(pool.map(lambda disk: with_reserve(partial(Store, disk)).close(), disks))
        usage = resource.getrusage(resource.RUSAGE_SELF)
        facts.speed, facts.refusal_notes = self._time.measured_speed(), brood.refusal_notes
        real = self._injector.real
        facts.node_crashes = real.crashes
        facts.node_errors = [*real.errors.values(), *self._mirrors.errors, *self._write_log.errors()]
        facts.node_errors += self._bridge.errors
        facts.load_stopped = self._conductor.load_stopped
        facts.messages, facts.late_messages = brood.total(board.MESSAGES), brood.total(board.LATE)
        facts.cpu_s = self._nursery.cpu_s + usage.ru_utime + usage.ru_stime
        facts.wall_s = monotonic() - self._started
        self._bailiff.hand_in(facts)
