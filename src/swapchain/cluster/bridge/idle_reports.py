"""Lets machines that have nothing to do jump to the earliest event of any, as the nodes of one machine do.

Bounds alone gain only a link's delay for each trip across the real network. So a machine whose next event is far off
sends a *report*, which others pass on: when that event is due and, for each machine that it has links to, how many
batches it has sent and received, and that machine's least bound. If the counts within a group of machines agree, no
batch is on its way inside it. Then nothing happens there before its earliest event, or the least bound from outside.
That holds however old the reports are.
"""

from typing import Final

from msgspec import Struct, msgpack

from swapchain.protocol.interfaces import NEVER


class Border(Struct, array_like=True, gc=False):
    """With one other machine."""

    sent: int
    received: int
    until: int


class Report(Struct, array_like=True, gc=False):
    rank: int
    age: tuple[int, int]  # higher in each later report of that machine, also after a restart
    earliest: int
    borders: dict[int, Border]


_decode: Final = msgpack.Decoder(Report).decode


class IdleReports:
    """Each report that is kept gets the next `serial`."""

    def __init__(self, rank: int) -> None:
        self.serial = 0
        self._rank = rank
        self._reports: dict[int, Report] = {}
        self._encoded: dict[int, tuple[int, int, bytes]] = {}  # with its serial, and who sent it

    def make(self, age: tuple[int, int], earliest: int, borders: dict[int, Border]) -> None:
        last = self._reports.get(self._rank)
        if last is None or (last.earliest, last.borders) != (earliest, borders):
            report = Report(self._rank, age, earliest, borders)
            self._keep(report, self._rank, msgpack.encode(report))

    def take(self, sender: int, encoded: bytes) -> None:
        report = _decode(encoded)
        last = self._reports.get(report.rank)
        if report.rank != self._rank and (last is None or report.age > last.age):
            self._keep(report, sender, encoded)

    def new_reports_for(self, receiver: int, since: int) -> list[bytes]:
        return [
            encoded
            for rank, (serial, sender, encoded) in self._encoded.items()
            if serial > since and receiver != sender and receiver != rank
        ]

    def quiet_group(self) -> tuple[int, set[int]]:
        """A time before which nothing happens in a group of machines around this one, and the group.

        It takes in the machine with the least bound for as long as that can put the time later.
        """
        group: dict[int, Report] = {}
        outside: dict[int, int] = {}
        best, earliest, rank = (0, 0), NEVER, self._rank
        while (report := self._reports.get(rank)) is not None and _agrees(report, group):
            group[rank], earliest = report, min(earliest, report.earliest)
            outside.pop(rank, None)
            for other, border in report.borders.items():
                if other not in group:
                    outside[other] = min(border.until, outside.get(other, NEVER))
            until, rank = min(((time, other) for other, time in outside.items()), default=(NEVER, -1))
            best = max(best, (min(earliest, until), len(group)))
            if earliest <= until:
                break
        return best[0], set(list(group)[: best[1]])

    def _keep(self, report: Report, sender: int, encoded: bytes) -> None:
        self.serial += 1
        self._reports[report.rank] = report
        self._encoded[report.rank] = self.serial, sender, encoded


def _agrees(report: Report, group: dict[int, Report]) -> bool:
    for other, ours in report.borders.items():
        if other in group:
            theirs = group[other].borders[report.rank]
            if ours.sent != theirs.received or ours.received != theirs.sent:
                return False
    return True
