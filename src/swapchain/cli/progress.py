"""The line that shows how far a run has come."""

from collections import deque
from pathlib import Path
from time import monotonic
from typing import TYPE_CHECKING, Final, Self

from rich.progress import BarColumn, Progress, TextColumn, TimeElapsedColumn

from swapchain.cli.console import plain_console
from swapchain.files.presence import exists
from swapchain.monitor import totals
from swapchain.monitor.waiting import waiting_for

if TYPE_CHECKING:
    from swapchain.cluster.control.api import HostStatus

_EVERY: Final = 0.2  # wall seconds
_EVERY_IN_A_LOG: Final = 5.0  # at first; a long run's lines come up to twelve times less often
_PACE_OVER: Final = 60.0  # wall seconds


class ProgressLine:
    """A bar on a terminal, and otherwise a plain line now and then. Both go to standard error."""

    def __init__(self, duration_ms: float | None, folder: Path | None = None) -> None:
        """With the run's `folder`, it also tells when traces begin to be dropped."""
        self._duration_ms, self._folder, self._began = duration_ms, folder, monotonic()
        self._shown: deque[tuple[float, int]] = deque()  # wall and simulated times
        self._warned = {""}
        self._console = plain_console(stderr=True)
        columns = (TimeElapsedColumn(), BarColumn(16), TextColumn("{task.description}", markup=False))
        self._bar = Progress(
            *columns, console=self._console, transient=True, auto_refresh=False,
            disable=not self._console.is_terminal,
        )  # fmt: skip
        self._task = self._bar.add_task("starting", total=duration_ms)
        self._due = monotonic() + (0 if self._console.is_terminal else _EVERY_IN_A_LOG)

    def __enter__(self) -> Self:
        self._bar.start()
        return self

    def __exit__(self, *_: object) -> None:
        if self._console.is_terminal:
            self._bar.stop()

    def show_hosts(self, statuses: "list[HostStatus]") -> None:
        for warning in {status.room_warning for status in statuses} - self._warned:
            self._warned.add(warning)
            self._console.print(warning, soft_wrap=True)
        first, (count, is_partial) = totals.foremost(statuses), totals.delivered(statuses)
        text = f"{'at least ' * is_partial}{count:,} delivered"
        if first.phase in ("running", "draining"):
            late = sum(status.late for status in statuses) / max(
                sum(status.messages for status in statuses), 1
            )
            text += f", speed {first.speed:.3g}, {late:.2%} late"
        elif first.phase != "auditing":
            text = f"{sum(s.up for s in statuses):,} of {sum(s.nodes for s in statuses):,} nodes up"
        if first.phase != "running":
            text += f"; {first.phase}"
        if reason := waiting_for(statuses):
            text += f", waiting for {reason}"
        self.show(first.now, text)

    def show(self, time: int, text: str) -> None:
        """`time` is in simulated microseconds."""
        if monotonic() < self._due:
            return
        if self._folder and any(
            exists(home / "audit" / "checkpoint") for home in (self._folder, self._folder / "host-0")
        ):
            self._console.print(
                "Traces are now audited as the run goes, and dropped; --keep-traces keeps them.",
                soft_wrap=True,
            )
            self._folder = None
        text = f"{time / 1e6:.2f} s simulated, {text}{self._time_left(time)}"
        if self._console.is_terminal:
            self._bar.update(self._task, completed=time / 1000, description=text, refresh=True)
        else:
            self._console.print(text, soft_wrap=True)
        in_a_log = min(max((monotonic() - self._began) / 10, _EVERY_IN_A_LOG), 12 * _EVERY_IN_A_LOG)
        self._due = monotonic() + (_EVERY if self._console.is_terminal else in_a_log)

    def _time_left(self, time: int) -> str:
        """Until the clients stop asking, at the pace of the last minute or so."""
        now, shown = monotonic(), self._shown
        while len(shown) > 1 and shown[1][0] < now - _PACE_OVER:
            shown.popleft()
        if time > 0:  # before that, the nodes are starting
            shown.append((now, time))
        left = 1000 * (self._duration_ms or 0) - time
        if left <= 0 or not shown or now - shown[0][0] < 1 or time <= shown[0][1]:
            return ""
        seconds = left * (now - shown[0][0]) / (time - shown[0][1])
        amount, unit = next(
            (seconds / n, unit)
            for n, unit in ((3600, "h"), (60, "min"), (1, "s"))
            if seconds >= 2 * n or n == 1
        )
        return f"; about {max(amount, 1):,.0f} {unit} left"
