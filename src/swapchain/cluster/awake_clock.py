"""Wall time for a process that waits for other machines. While it was suspended it has not waited."""

from time import monotonic


class AwakeClock:
    """Seconds since it was made. Of the time between two readings, at most `longest_step` counts."""

    def __init__(self, longest_step: float = 1.0) -> None:
        self._longest_step = longest_step
        self._read_at = monotonic()
        self._seconds = 0.0

    def __call__(self) -> float:
        before, self._read_at = self._read_at, monotonic()
        self._seconds += min(self._read_at - before, self._longest_step)
        return self._seconds
