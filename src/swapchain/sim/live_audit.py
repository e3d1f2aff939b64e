"""Audits a long simulation between its steps, and drops the traces behind."""

import gc
from collections.abc import Callable
from concurrent.futures import BrokenExecutor

from swapchain.audit.room import Room
from swapchain.audit.schedule import MOST_BACKLOG, RoundSchedule
from swapchain.failures import describe
from swapchain.formats.folder import RunFolder
from swapchain.runtime._allocator import give_back
from swapchain.scenario.notes import note
from swapchain.sim.checkpoints import SimCheckpoints
from swapchain.sim.team import Team


class LiveAudit:
    """`flush` puts all records, writes and faults so far into their files.

    No round passes the newest checkpoint, so going back to that cuts nothing that has been audited.
    """

    def __init__(
        self, folder: RunFolder, nodes: int, drop: bool | None, flush: Callable[[], None], team: Team,
        checkpoints: SimCheckpoints | None,
    ) -> None:  # fmt: skip
        self._folder, self._flush, self._team, self._checkpoints = folder, flush, team, checkpoints
        traces = [folder.trace(node) for node in range(nodes)]
        hurry = checkpoints.hurry if checkpoints else lambda: None
        self._schedule = RoundSchedule(folder.path, traces, drop, ask_for_checkpoint=hurry)
        self._room = Room(folder.path, MOST_BACKLOG)

    def step(self, until: int) -> None:
        """If a round is due, it reads the records before this time. If room is short, it awaits a checkpoint."""
        team, checkpoints = self._team, self._checkpoints
        self._schedule.urgent = team.leads and self._room.is_short()
        if checkpoints:
            if self._schedule.urgent:
                checkpoints.reap_copy(wait=True)
            until = checkpoints.behind(until)
        if not team.share(team.leads and self._schedule.due(lambda: until))[0]:
            return
        self._flush()
        if team.gather(None):
            from swapchain.audit.live import advance  # with NumPy

            try:
                advance(self._folder, until)
                self._schedule.round_ended()
            except (OSError, BrokenExecutor) as error:
                note(f"traces are kept until the live audit succeeds again: {describe(error)}")
                self._schedule.round_failed()
            gc.collect()  # a round leaves its arrays in cycles, and a simulation runs without the collector
            give_back()
