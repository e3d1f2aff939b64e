"""Matches the follower's reports with the sequencer's verdicts, and keeps those that have no match yet."""

from typing import Final, final

from mypy_extensions import i64

from swapchain.formats.entries import Summary
from swapchain.protocol.identity_map import IdentityMap

_UNREPORTED_KEPT: Final = 1024  # forgetting one only risks voiding it twice
_NONE: Final = -1


@final
class Unmatched:
    """Most ledgers have one unanswered report at most. It is kept in two fields, so their tables are never touched."""

    def __init__(self, start: Summary) -> None:
        self._chain: i64 = _NONE
        self._request: i64 = 0
        self._has_verdicts = bool(start.unreported)  # False only if `verdicts` is empty
        self._reports: Final = IdentityMap[int]()  # the other reports: by chain, the request
        self.verdicts: Final[dict[int, None]] = dict.fromkeys(start.unreported)  # their chains, oldest first
        for chain, request in start.unanswered:
            self._reports[chain] = request

    def __len__(self) -> int:
        return int(self._chain != _NONE) + len(self._reports) + len(self.verdicts)

    def has_report(self, chain: i64) -> bool:
        return chain == self._chain or chain in self._reports

    def on_report(self, chain: i64, request: i64) -> None:
        if self._has_verdicts and chain in self.verdicts:
            del self.verdicts[chain]
            self._has_verdicts = bool(self.verdicts)
        elif self._chain == _NONE:
            self._chain, self._request = chain, request
        else:
            self._reports[chain] = request

    def on_verdict(self, chain: i64) -> None:
        if chain == self._chain:
            self._chain = _NONE
        elif self._reports.pop(chain) is None:
            self.verdicts[chain], self._has_verdicts = None, True

    def forget_old(self) -> None:
        """Call this only when both streams have been read up to about the same time."""
        keep_latest(self.verdicts, _UNREPORTED_KEPT)

    def unanswered(self) -> list[tuple[int, int]]:
        reports = [(chain, self._reports[chain]) for chain in self._reports.keys()]  # noqa: SIM118
        if self._chain != _NONE:
            reports.append((self._chain, self._request))
        return sorted(reports)


def keep_latest(latest: dict[int, None], least_kept: int) -> None:
    if len(latest) > 2 * least_kept:
        for old in list(latest)[:-least_kept]:
            del latest[old]
