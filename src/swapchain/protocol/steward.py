"""Looks after an endpoint's chains: starts those that it plans, and passes on what becomes of every half."""

from typing import TYPE_CHECKING, Final

from librt.vecs import append, vec

from swapchain.formats import records
from swapchain.formats.entries import CONFIRMED, MEASURED
from swapchain.protocol.account import Account
from swapchain.protocol.booker import Booking
from swapchain.protocol.half import Half, Owner
from swapchain.protocol.job import Job
from swapchain.protocol.mail import Confirm, Mail, Query, Watermark, encode_mail
from swapchain.protocol.messages import Book, post_along
from swapchain.protocol.ports import Pair
from swapchain.protocol.settle import Follower, Sequencer

if TYPE_CHECKING:
    from swapchain.protocol.endpoint import Endpoint

# How far a window may run past its hold. A lost lease or abort keeps a half until then, and memories may last seconds.
_LONGEST_TAIL: Final = 100_000


class Steward(Owner):
    def __init__(self, endpoint: "Endpoint") -> None:
        super().__init__(endpoint.parts)
        self._endpoint: Final = endpoint
        self._awaiting = vec[Half]()  # heralded before their request was on the disk

    def book(self, now: int, booking: Booking) -> None:
        """Start a chain. A letter that is waiting for the peer rides on its booking."""
        endpoint = self._endpoint
        kit, job, lane = endpoint.kit, booking.job, booking.lane
        assert lane is not None
        account, row = endpoint.accounts[job.peer], lane.row
        tail = max(_LONGEST_TAIL, kit.network.beat) + row.closes_early
        lasts = min(row.expires, row.opens + row.hold + tail)
        expiry = min(booking.start + lasts, job.deadline - 2 * kit.network.error)
        half = Half(kit, row, endpoint.identities.take(now), booking.start, expiry, job.id, self)
        endpoint.tidy(now)
        half.begin()
        half.planned = job
        job.add_booking(half.chain, booking)
        if endpoint.booker.window is not None:
            endpoint.booker.window.enter(half.chain, lane.plan)
        letter = account.ledger.next_letter(now, endpoint.booker.backlog(now), True)
        mail = b"" if letter is None else encode_mail(letter)
        account.touch()
        table = lane.wire(endpoint.detours.avoid)
        lane.table_id = lane.table_id or half.chain
        row.ahead.port.send(
            Book(half.chain, lane.table_id, table, half.start, expiry, job.id, booking.urgent, mail)
        )
        if row.ahead.port.down:
            endpoint.report_blocked(now, row.nodes[:2])

    def on_stored(self, now: int) -> None:
        if len(self._awaiting):
            awaiting, self._awaiting = self._awaiting, vec[Half]()
            for half in awaiting:
                half.on_linked(now)

    def on_mail(self, now: int, sender: int, mail: Mail) -> None:
        if isinstance(mail, Confirm):
            half = self.parts.get(mail.chain)
            if isinstance(half, Half):
                half.on_confirm(now, mail)
        elif isinstance(mail, Query):
            half = self.parts.get(mail.chain)
            if isinstance(half, Half):
                half.on_query(now)
        else:
            account = self._endpoint.account(sender)
            if isinstance(account, Follower):
                account.on_poll(now)
            elif isinstance(account, Sequencer) and isinstance(mail, Watermark):
                account.on_watermark(now, mail)

    # What a half asks

    def job(self, half: Half) -> Job | None:
        job = half.planned
        if job is None or job.told_outcome:
            job = self._endpoint.account(half.peer).jobs.get(half.request)
        return job if job is not None and job.durable else None

    def await_job(self, half: Half) -> None:
        self._awaiting = append(self._awaiting, half)

    def confirm(self, now: int, half: Half, confirm: Confirm, copied: bool) -> bool:
        # A timetable leaves the hold to spare even where the two clocks differ most.
        return self._send(now, half, confirm, min(2 * half.kit.network.error + 1, half.row.hold), copied)

    def query(self, now: int, half: Half) -> bool:
        return self._send(now, half, Query(half.chain), self._endpoint.detours.way_back(half.peer), True)

    def probe(self, now: int, path: tuple[int, ...]) -> None:
        self._endpoint.forward(now, post_along(path, b"", doubt=True))

    def _send(self, now: int, half: Half, mail: Mail, spare: int, copied: bool) -> bool:
        """Send mail to the other end by the paths that bring it there `spare` before the window closes."""
        endpoint, time_left = self._endpoint, half.closes - spare - now
        first, second = endpoint.detours.confirm_routes(half.peer, half.row, time_left, copied)
        if first is not None:
            endpoint.forward(now, first.post(mail))
        if second is not None:
            endpoint.forward(now, second.post(mail))
        return first is not None

    def on_open(self, now: int, half: Half, job: Job) -> None:
        account, row = self._endpoint.accounts[half.peer], half.row
        self._leave_window(half, 0)
        account.teller.accepted(now, job)
        if row.grade != MEASURED:
            pair = Pair(
                half.chain, half.peer, job, half.grade, min(now, half.start + row.opens), half.closes,
                half.correction, half.fidelity, half.ahead.memory,
            )  # fmt: skip
            self._endpoint.applications.opened(now, pair)
        if half.grade != row.grade:
            self._doubt_confirms(now, account)
        account.on_open(now, half, job)

    def on_miss(self, now: int, half: Half, cause: int, hint: int) -> None:
        account = self._endpoint.account(half.peer)
        booking = None if half.planned is None else half.planned.take_booking(half.chain)
        if booking is not None and cause != records.DECLINED:
            booking.declines = 0
        if booking is not None and cause in (records.DECLINED, records.NO_HERALD):
            self._endpoint.booker.on_declined(now, booking, hint)
            booking = None
        elif booking is not None and booking.lane is not None and cause == records.UNWANTED:
            booking.lane.usable_from = max(booking.lane.usable_from, hint)
        elif booking is not None and cause == records.LINK_FAILED and half.kit.network.greedy:
            booking.delay = booking.scatter(half.chain, half.row.opens + half.row.hold)
        if half.correction >= 0 and half.row.grade == CONFIRMED:
            self._doubt_confirms(now, account)
        self._leave_window(half, cause)
        if booking is not None:
            self._endpoint.booker.enqueue(booking)
        account.on_miss(now, half)

    def _doubt_confirms(self, now: int, account: Account) -> None:
        """The commit came, and the peer's confirm did not."""
        self._endpoint.detours.doubt_way_back(now, account.peer)
        account.ledger.complain(now)
        account.touch()

    def _leave_window(self, half: Half, cause: int) -> None:
        window = self._endpoint.booker.window
        if window is not None:
            window.leave(half.chain, cause)
