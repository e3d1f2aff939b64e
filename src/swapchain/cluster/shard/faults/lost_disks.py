"""Disks that are really lost, older or damaged. If no copy has one, that counts as a `rollback`."""

import secrets
from collections.abc import Callable, Iterable
from functools import partial
from time import monotonic
from typing import Final

from swapchain.cluster.clock.latest_time import latest_time
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.shard.children.node_processes import NodeProcesses
from swapchain.cluster.shard.children.shard_copies import NotYet
from swapchain.cluster.shard.children.write_log_service import WriteLogService
from swapchain.cluster.shard.faults.real_faults import RealFaults
from swapchain.cluster.shard_context import ShardContext
from swapchain.files.space import announced_full, log, succeeds
from swapchain.formats.folder import FaultEvent
from swapchain.formats.scenario_model import Fault
from swapchain.storage.whole_ledgers import WholeLedgers

_MOST_SKIPPED: Final = 100_000  # microseconds
# In wall seconds.
_ASK_AGAIN_AFTER: Final = 0.5
_LONGEST_TURN: Final = 0.5  # of mending, during which the sound sites' time stands still
_TOGETHER: Final = 10.0  # a site that was lost so lately may not have restored its ledgers


class LostDisks:
    def __init__(
        self, context: ShardContext, processes: NodeProcesses, time: Timekeeper, write_log: WriteLogService,
        real: RealFaults,
    ) -> None:  # fmt: skip
        self.unmended: set[int] = set()  # these sites must stay dead
        # A copy of a folder that may have been up. Any of its disks may lack what some trace tells of.
        self.torn = time.mark.copied and context.folder.facts() is None
        self.warnings: list[str] = []  # for whoever has started the host
        self.on_loss: Callable[[str], None] = lambda loss: None
        self._lost_at: dict[int, float] = {}  # by site
        self._context = context
        self._processes = processes
        self._time = time
        self._write_log = write_log
        self._real = real
        self._next_try = 0.0  # to mend a file

    def resume_clock(self, logged_times: Iterable[int]) -> bool:
        """Once the write log is recovered: go on after every time in the folder. True if its mark was older than that.

        A copy skips some time at random. Its sites' restarts can then be told from those of any other copy.
        """
        context, time = self._context, self._time
        latest = latest_time(context.folder, context.places, self._write_log.last_times.values())
        outdated = latest > time.origin
        # Clients' numbers jump only for what is made after a restore's time.
        restored = (restore.time for restore in context.lineage.restores)
        time.origin = max(time.origin, latest + 1, *(logged + 1 for logged in logged_times), *restored, 0)
        if time.mark.copied:
            time.origin += secrets.randbelow(_MOST_SKIPPED)
        return outdated

    def note_earlier(self) -> None:
        """Before any site starts: see to what has happened to the disks since the folder's last use."""
        lost, names = self._write_log.lost_meanwhile(), self._context.planner.network.names
        if self._time.mark.copied and lost[1:] and not self._context.has_holders:  # one site has its peers
            self._write_log.note_loss(lost, "this folder is a copy whose files lack writes that it tells of")
        for site in lost:
            self._note(site)
        if lost and not self._time.mark.copied:
            self._note_if_together()
        for site in {*(self._context.clients if self.torn else self._write_log.found.lost)} - {*lost}:
            self._real.note_lost_disk(site)
        if self._time.mark.copied or (self._context.lineage.restored and not self._context.shard.starts):
            self.warnings.append(
                f"{self._context.config.folder} is a copy or a restored backup. Whatever was confirmed after it "
                "was made is gone, unless another machine has it."
                + " It was not copied after a `down`, so it may also lack what was confirmed before."
                * self.torn
            )
            log(self.warnings[-1])
        if trusted := sorted(self._write_log.found.trusted):
            self.warnings.append(
                f"some ledgers have lost a copy, and go on from {self._context.config.name(trusted)}. If a snapshot "
                "has been put back there too, whatever was confirmed after it was made is gone."
            )
            log(self.warnings[-1])
        if lost:
            self.warnings.append(
                f"the ledger files of {', '.join(names[site] for site in lost)} were lost, damaged or replaced by "
                "older ones. Each ledger is restored from its other site, and what both lack is gone."
            )

    def vouch_for_the_rest(self, faults: Iterable[Fault]) -> None:
        """After `note_earlier`. A disk that has never been set back lacks nothing that its peers have."""
        context = self._context
        if self._time.mark.copied or self._write_log.found.trusted:
            return
        known: list[Fault | FaultEvent] = [*faults, *context.folder.faults()]
        set_back = {node for each in known if each.do in ("wipe", "rollback") for node in each.nodes}
        for site in context.clients.keys() - set_back:
            WholeLedgers(context.folder, site).vouch(len(context.planner.network.names))

    def poll(self) -> list[int]:
        """Stop the sites whose files are in doubt, and mend those. Returns the sites that may start again."""
        for site in self._write_log.doubted(self._processes.alive.keys() - self._processes.booting):
            self.unmended.add(site)
            if site in self._processes.alive:
                self._processes.kill([site])
                self.stopped(site)
        mended, began = [], monotonic()
        for site in self.unmended if began > self._next_try and not announced_full() else ():
            try:
                mended += [site] * succeeds(partial(self._mend, site))
            except NotYet:
                self._next_try = monotonic() + _ASK_AGAIN_AFTER
            if monotonic() > began + _LONGEST_TURN:
                self._next_try = monotonic() + _LONGEST_TURN
                break
        self.unmended.difference_update(mended)
        if any(self._lost_at.get(site, 0.0) >= began for site in mended):
            self._note_if_together()
        return mended

    def doubts(self, site: int) -> bool:
        return site in self._write_log.doubted([site])

    def stopped(self, site: int) -> None:
        self.unmended.add(site)
        self._real.crashed(site, "was stopped, since its file is not as it left it", False)

    def _mend(self, site: int) -> None:
        if self._write_log.mend(site, max(self._time.now(), self._time.unused())):
            self._note(site)

    def _note_if_together(self) -> None:
        """On one machine, a ledger's only copies are its two sites' files."""
        names, last = self._context.planner.network.names, max(self._lost_at.values())
        sites = sorted(names[site] for site, time in self._lost_at.items() if time > last - _TOGETHER)
        if sites[1:] and not self._context.has_holders:
            self.on_loss(
                f"the ledger files of {', '.join(sites)} were lost together, "
                "so confirmed requests between those sites may be gone"
            )

    def _note(self, site: int) -> None:
        self._lost_at[site] = monotonic()
        self._real.note_lost_disk(site)
        log(
            f"{self._context.folder.disk(site)}: was lost, damaged or replaced by an older file. "
            f"{self._context.planner.network.names[site]} restores its ledgers from its peers. "
            "What a peer's disk lacks too is gone, and the audit counts it."
        )
