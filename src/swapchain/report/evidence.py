"""What a run's traces cover. That a node made no record shows something only where its trace is whole."""

from collections.abc import Mapping, Sequence
from math import inf

from swapchain.audit.context import RunContext
from swapchain.formats.folder import RunFolder

Gaps = Mapping[str, Sequence[tuple[float | None, float | None]]]  # as in the summary


class Evidence(RunContext):
    def __init__(self, folder: RunFolder, gaps: Gaps | None = None) -> None:
        super().__init__(folder)
        self._gaps = gaps or {}

    def covers(self, node: int, from_ms: float, to_ms: float) -> bool:
        return self.folder.trace(node).exists() and not any(
            (-inf if since is None else since) <= to_ms and from_ms < (inf if until is None else until)
            for since, until in self._gaps.get(self.name(node), ())
        )
