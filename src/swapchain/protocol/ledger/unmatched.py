"""Matches the follower's reports with the sequencer's verdicts, and keeps those that have no match yet."""

from typing import Final

from mypy_extensions import i64

from swapchain.formats.entries import Summary
from swapchain.protocol.identity_map import IdentityMap

_UNREPORTED_KEPT: Final = 1024  # forgetting one only risks voiding it twice


class Unmatched:
    def __init__(self, start: Summary) -> None:
        self.reports: Final = IdentityMap[int]()  # by chain, its request
        self.verdicts: Final[dict[int, None]] = dict.fromkeys(start.unreported)  # their chains, oldest first
        for chain, request in start.unanswered:
            self.reports[chain] = request

    def on_report(self, chain: i64, request: int) -> None:
        if self.verdicts and chain in self.verdicts:
            del self.verdicts[chain]
        else:
            self.reports[chain] = request

    def on_verdict(self, chain: i64) -> None:
        if self.reports.pop(chain) is None:
            self.verdicts[chain] = None

    def forget_old(self) -> None:
        """Call this only when both streams have been read up to about the same time."""
        keep_latest(self.verdicts, _UNREPORTED_KEPT)

    def unanswered(self) -> list[tuple[int, int]]:
        return [(chain, self.reports[chain]) for chain in self.reports.keys()]  # noqa: SIM118


def keep_latest(latest: dict[int, None], least_kept: int) -> None:
    if len(latest) > 2 * least_kept:
        for old in list(latest)[:-least_kept]:
            del latest[old]
