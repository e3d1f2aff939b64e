"""The leader's record of when each host has been silent.

A host is measured against the others, so that a fault which all share is blamed on none of them:

- A host is silent only for as long as another host's reports keep coming and its own do not.
- If no other host's reports come, the leader is the one that is silent.
- Nobody is silent while the leader has no turns on its processor, since it could not have heard them.
- When hosts turn out to be starved, that explains the silences so far, which then count for nothing.

The record ends with the leader's term. What is concluded from it belongs in the council's state.
"""

from collections import defaultdict
from typing import Final

_MISSED_REPORTS: Final = 2  # after which a host is silent
_MOST_SILENCES: Final = 1024  # that are remembered of each host


class Progress:
    """One host's silences. Times are seconds by the leader's clock."""

    def __init__(self) -> None:
        # Each silence is filed under the time of the last report before it, with when it began and ended.
        self._silences: dict[float, tuple[float, float]] = {}

    def note(self, heard_at: float, began: float, until: float) -> None:
        """Begins a silence, or extends the one that followed the same report."""
        began = self._silences.get(heard_at, (began, until))[0]
        self._silences[heard_at] = began, until
        if len(self._silences) > _MOST_SILENCES:
            del self._silences[next(iter(self._silences))]

    def excuse(self) -> None:
        """Keeps only the time of the last silence, so that the host does not seem to have been steady."""
        self._silences = {at: (until, until) for at, (_, until) in list(self._silences.items())[-1:]}

    def silences(self, since: float) -> list[float]:
        """The lengths of those that ended after that time, or have not ended."""
        return [until - began for began, until in self._silences.values() if until > since]


class Tracker:
    def __init__(self, rank: int, hosts: int, report_s: float, now: float) -> None:
        self.hosts = defaultdict[int, Progress](Progress)  # by rank
        self._rank, self._report_s, self._stretch = rank, report_s, 1
        self._heard_at = {other: now for other in range(hosts) if other != rank}
        self._turned_at = now
        self._awake_since = now  # from then on the leader has had its turns
        self._hearing_since = now  # and from then on it has also heard some other host

    def hear(self, rank: int, echo: float, now: float) -> None:
        """A host that reports, but hears no answers, is silent too. Its `echo` is the time of the last one."""
        if rank != self._rank:
            self._heard_at[rank] = min(now, echo + self._allowed_s())

    def turn(self, stretch: int, now: float) -> None:
        """Call it at each heartbeat."""
        if stretch > self._stretch:
            for progress in self.hosts.values():
                progress.excuse()
        if now - self._turned_at > self._report_s * stretch:
            self._awake_since = self._hearing_since = now
        self._turned_at, self._stretch = now, stretch
        latest = max(self._heard_at.values(), default=now)
        if (due := max(latest, self._awake_since) + self._allowed_s()) < now:
            self.hosts[self._rank].note(latest, due, now)
            self._hearing_since = now
        for rank, at in self._heard_at.items():
            if (due := max(at, self._hearing_since) + self._allowed_s()) < latest:
                self.hosts[rank].note(at, due, latest)

    def _allowed_s(self) -> float:
        return _MISSED_REPORTS * self._report_s * self._stretch
