"""Audits a long simulation between its steps, and drops the traces behind."""

import gc
from collections.abc import Callable

from swapchain.audit.schedule import RoundSchedule
from swapchain.failures import describe
from swapchain.formats.folder import RunFolder
from swapchain.runtime._allocator import give_back
from swapchain.scenario.notes import note
from swapchain.sim.team import Team


class LiveAudit:
    """`flush` puts all records, writes and faults so far into their files."""

    def __init__(
        self, folder: RunFolder, nodes: int, drop: bool | None, flush: Callable[[], None], team: Team,
        ask_for_checkpoint: Callable[[], None],
    ) -> None:  # fmt: skip
        self._folder, self._flush, self._team = folder, flush, team
        traces = [folder.trace(node) for node in range(nodes)]
        self._schedule = RoundSchedule(folder.path, traces, drop, ask_for_checkpoint=ask_for_checkpoint)

    def step(self, until: int) -> None:
        """If a round is due, it reads the records before this time."""
        team = self._team
        if not team.share(team.leads and self._schedule.due(lambda: until))[0]:
            return
        self._flush()
        if team.gather(None):
            from swapchain.audit.live import advance  # with NumPy

            try:
                advance(self._folder, until)
            except OSError as error:
                note(f"traces are kept until the live audit succeeds again: {describe(error)}")
            gc.collect()  # a round leaves its arrays in cycles, and a simulation runs without the collector
            give_back()
            self._schedule.round_ended()
