"""Lets shards that have nothing to do jump to the earliest event of any, as the nodes of one shard do.

Bounds alone gain only a link's delay for each trip across the real network. So a shard whose next event is far off
sends a *report*, which others pass on: when that event is due and, for each shard that it has links to, how many
batches it has sent and received, and that shard's least bound. If the counts within a group of shards agree, no
batch is on its way inside it. Then nothing happens there before its earliest event, or the least bound from outside.
That holds however old the reports are.
"""

from typing import Final

from msgspec import Struct, msgpack

from swapchain.protocol.interfaces import NEVER


class Border(Struct, array_like=True, gc=False):
    """With one other shard."""

    sent: int
    received: int
    until: int


class Report(Struct, array_like=True, gc=False):
    number: int
    age: tuple[int, int]  # higher in each later report of that shard, also after a restart
    earliest: int
    borders: dict[int, Border]


_decode: Final = msgpack.Decoder(Report).decode


class IdleReports:
    """Each report that is kept gets the next `serial`."""

    def __init__(self, number: int) -> None:
        self.serial = 0
        self._number = number
        self._reports: dict[int, Report] = {}
        self._encoded: dict[int, tuple[int, int, bytes]] = {}  # with its serial, and who sent it

    def make(self, age: tuple[int, int], earliest: int, borders: dict[int, Border]) -> None:
        last = self._reports.get(self._number)
        if last is None or (last.earliest, last.borders) != (earliest, borders):
            report = Report(self._number, age, earliest, borders)
            self._keep(report, self._number, msgpack.encode(report))

    def take(self, sender: int, encoded: bytes) -> None:
        report = _decode(encoded)
        last = self._reports.get(report.number)
        if report.number != self._number and (last is None or report.age > last.age):
            self._keep(report, sender, encoded)

    def new_reports_for(self, receiver: int, since: int) -> list[bytes]:
        return [
            encoded
            for number, (serial, sender, encoded) in self._encoded.items()
            if serial > since and receiver != sender and receiver != number
        ]

    def quiet_group(self) -> tuple[int, set[int]]:
        """A time before which nothing happens in a group of shards around this one, and the group.

        It takes in the shard with the least bound for as long as that can put the time later.
        """
        group: dict[int, Report] = {}
        outside: dict[int, int] = {}
        best, earliest, number = (0, 0), NEVER, self._number
        while (report := self._reports.get(number)) is not None and _agrees(report, group):
            group[number], earliest = report, min(earliest, report.earliest)
            outside.pop(number, None)
            for other, border in report.borders.items():
                if other not in group:
                    outside[other] = min(border.until, outside.get(other, NEVER))
            until, number = min(((time, other) for other, time in outside.items()), default=(NEVER, -1))
            best = max(best, (min(earliest, until), len(group)))
            if earliest <= until:
                break
        return best[0], set(list(group)[: best[1]])

    def _keep(self, report: Report, sender: int, encoded: bytes) -> None:
        self.serial += 1
        self._reports[report.number] = report
        self._encoded[report.number] = self.serial, sender, encoded


def _agrees(report: Report, group: dict[int, Report]) -> bool:
    for other, ours in report.borders.items():
        if other in group:
            theirs = group[other].borders.get(report.number)  # its report may be from before a takeover
            if theirs is None or ours.sent != theirs.received or ours.received != theirs.sent:
                return False
    return True
