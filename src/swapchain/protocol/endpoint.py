"""An endpoint: takes its applications' requests, and joins up its accounts, booker, chains and disk."""

from typing import Final

from swapchain.formats import records
from swapchain.formats.entries import (
    CANCELLED,
    DISK_FULL,
    NO_ROUTE,
    OPEN,
    OVERLOADED,
    UNREACHABLE,
    Request,
)
from swapchain.planning.planner import Planner
from swapchain.planning.routes import touches
from swapchain.protocol.account import Account, Touched
from swapchain.protocol.booker import Booker
from swapchain.protocol.detours import Detours
from swapchain.protocol.flow import Flow
from swapchain.protocol.half import Half
from swapchain.protocol.identity import Identities, first_stamp, stamp_of
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.job import Job
from swapchain.protocol.kit import Kit
from swapchain.protocol.ledger import Ledger
from swapchain.protocol.ledger_messages import OldLeases
from swapchain.protocol.mail import Blocked, Letter, Surcharge, decode_mail
from swapchain.protocol.messages import Book
from swapchain.protocol.node import Node
from swapchain.protocol.part import Part
from swapchain.protocol.ports import NEVER, Applications, Outlines
from swapchain.protocol.refused_clients import RefusedClients
from swapchain.protocol.restart_wait import RestartWait
from swapchain.protocol.restore import Download
from swapchain.protocol.row import Row
from swapchain.protocol.settle import Follower, Sequencer
from swapchain.protocol.steward import Steward
from swapchain.protocol.waiting_list import Applicant
from swapchain.protocol.writer import Writer

_MOST_HELD: Final = 20_000  # for one unreconciled ledger, which would take no more open requests either
_SILENT: Final = "the other site does not answer"
_TOO_BUSY: Final = "the request would not be served before its deadline"


class Endpoint(Node):
    def __init__(self, kit: Kit, planner: Planner, applications: Applications) -> None:
        super().__init__(kit)
        self.identities: Final = Identities(kit.me, self.first_stamp)
        self.accounts: Final = IdentityMap[Account]()
        self.applications: Final = applications
        self.disk_full = False
        self.detours: Final = Detours(kit, planner.router, self.forward)
        self.booker: Final = Booker(kit, planner, self.detours, self.identities)
        self._planner = planner
        self._writer: Final = Writer(kit)
        self._steward: Final = Steward(self)
        self._touched: Final = Touched()
        self._refused: Final = RefusedClients()
        self._downloads: set[Download] = set()
        peers = list(planner.router.reachable(kit.me)) if kit.boot else []
        self._restart_wait: Final = RestartWait(kit, peers)
        if kit.boot:  # an empty disk names no peers, so every site is asked
            on_disk = kit.world.outlines()
            for peer in peers:
                self._open_account(peer, on_disk).touch()

    # What applications do

    def submit(self, now: int, peer: int, request: Request) -> None:
        """The applications are told `refused` or `accepted`. A key that is known gets its first request's answers."""
        flow = self.booker.flow(peer, request)
        # One that an earlier life took may be in the ledger, even if this life's planner would not serve it.
        if flow.reason and (flow.reason == NO_ROUTE or not self._resent(request)):
            self.applications.refused(now, peer, request, flow.reason, 0, flow.offer.note)
            return
        account = self.account(peer)
        known = account.find(request.key)
        if not account.ready:
            self._hold(now, account, request)
        elif known is not None and known.serial == request.serial:
            account.teller.repeat(now, known)
        elif not self._refuse(now, account, flow, request):
            self._apply(now, account, flow, request)

    def cancel(self, now: int, job: Job) -> None:
        """The request fails as `cancelled`, unless it ends otherwise first. Its leases are kept."""
        if job.outcome == OPEN:
            self.accounts[job.peer].fail(now, job, CANCELLED)

    def cancel_waiting(self, now: int, peer: int, request: int) -> None:
        """A request that waits for admission is entered and cancelled at once, so that its key cannot revive it."""
        account = self.account(peer)
        applicant = account.admission.withdraw(request)
        if applicant is not None:
            account.touch()
            if not self._refuse(now, account, self.booker.flow(peer, applicant.request), applicant.request):
                applicant.request.planner = self.kit.me
                self.cancel(now, account.submit(now, applicant.request))

    def usable(self, now: int, chain: int) -> bool:
        return self._usable_half(now, chain) is not None

    def measure(self, now: int, chain: int, basis: int) -> int:
        """Use a pair. Returns the bit before any correction, or -1 if the pair is not `usable`."""
        half = self._usable_half(now, chain)
        if half is None:
            return -1
        return self.kit.bank.measure(half.consume(now), chain, basis, self.kit.me > half.peer)

    def teleport(self, now: int, chain: int, basis: int, bit: int) -> int:
        """Use a pair to send an eigenstate. Returns the Pauli outcome, or -1 if the pair is not `usable`."""
        half = self._usable_half(now, chain)
        if half is None:
            return -1
        return self.kit.bank.teleport(half.consume(now), chain, basis, bit, self.kit.me > half.peer)

    def _usable_half(self, now: int, chain: int) -> Half | None:
        half = self.parts.get(chain)
        return half if isinstance(half, Half) and half.usable(now) else None

    # What the engine does

    def stored(self, now: int) -> None:
        """The oldest write is durable."""
        self._writer.on_stored(now)
        self._steward.on_stored(now)

    def refuse_waiting(self, now: int, retry: int, note: str) -> None:
        """Outside clients' requests that wait for admission are refused as `unreachable`."""
        for account in self.accounts.values():
            for applicant in account.admission.dismiss_outside_clients():
                self.applications.refused(now, account.peer, applicant.request, UNREACHABLE, retry, note)

    def flush(self, now: int) -> None:
        while (booking := self.booker.next(now)) is not None:
            self._steward.book(now, booking)
        while (account := self._touched.pop()) is not None:
            if account.admission.waiting is not None:
                self._answer_waiting(now, account)
            while (letter := account.ledger.next_letter(now, self.booker.backlog(now))) is not None:
                doubt = letter.again or account.ledger.unheard
                self.forward(now, self.detours.quickest(account.peer).post(letter, doubt))
            self._writer.add(account)
            self.kit.world.wake_by(account, account.next_deadline())
        self._writer.flush(now)

    def settled(self) -> bool:
        return super().settled() and all(account.settled() for account in self.accounts.values())

    # What the network does

    def planner_restarted(self, planner: int, chain: int) -> bool:
        account = self.accounts.get(planner)
        return account is not None and stamp_of(chain) < first_stamp(
            account.ledger.peer_boot, self.kit.network.error
        )

    def on_put_off(self, now: int, planner: int, delay: int) -> None:
        self.booker.rivals.on_put_off(now, planner, delay)

    def make_part(self, row: Row, book: Book) -> Part:
        return Half(self.kit, row, book.chain, book.start, book.expiry, book.request, self._steward)

    def on_mail(self, now: int, sender: int, mail: bytes) -> None:
        content = decode_mail(mail)
        if isinstance(content, Letter):
            account = self.account(sender)
            was_ready, reconciling = account.ready, account.ledger.reconciling()
            if content.boot > account.ledger.peer_boot:
                reconciling = True
                self._on_peer_restarted(now, account)
            account.on_letter(now, content)
            if reconciling:
                self._on_reconciling(now, account.ledger)
            if account.ready and not was_ready:
                held, account.held = account.held, {}
                for request in held.values():
                    self.submit(now, sender, request)
        elif isinstance(content, Blocked) and content.over:
            self.report_unblocked(now, content.path)
        elif isinstance(content, Surcharge):
            self.booker.prices.hear(now, sender, content.thousandths / 1000)
        elif isinstance(content, Blocked):
            self.report_blocked(now, content.path)
        else:
            self._steward.on_mail(now, sender, content)

    def review_prices(self, now: int) -> None:
        self.price.review(now, self.booker.backlog(now))
        self.booker.prices.hear(now, self.kit.me, self.price.surcharge)
        self.booker.prices.forget_old(now)

    def report_blocked(self, now: int, path: tuple[int, ...]) -> None:
        if len(path) == 2:
            self.kit.watches[path[1]].waiting[path[0]] = path
        if (path[-2], path[-1]) not in self.detours.avoid:
            self._retry_across(now, path)
        if self.detours.on_blocked(now, path):
            for part in list(self.parts.values()):
                if part.row.place == 0 and touches(part.row.nodes, self.detours.avoid):
                    self._retry(now, self.account(part.row.nodes[-1]))  # a letter may have ridden on it
                    part.fail(now, records.UNWANTED)

    def report_unblocked(self, now: int, path: tuple[int, ...]) -> None:
        if self.detours.on_unblocked(now, path):
            self._retry_across(now, path)
            self.booker.retry_stranded(now)

    def _retry_across(self, now: int, path: tuple[int, ...]) -> None:
        """Send again the unanswered letters whose way is by the last link of a path."""
        far, link = path[-1], frozenset([(path[-2], path[-1])])
        for account in [self.account(far)] if self.detours.is_peer(far) else self.accounts.values():
            if account.ledger.waiting_since != NEVER and touches(
                self.detours.quickest(account.peer).path, link
            ):
                self._retry(now, account)

    def _retry(self, now: int, account: Account) -> None:
        account.ledger.retry_now(now)
        account.touch()

    def account(self, peer: int) -> Account:
        account = self.accounts.get(peer)
        return self._open_account(peer, {}) if account is None else account

    def _open_account(self, peer: int, on_disk: Outlines) -> Account:
        kit = self.kit
        path = self._planner.router.fastest(kit.me, peer)
        round_trip = kit.network.crossing(path) + kit.network.crossing(path[::-1])
        ledger = Ledger(kit, peer, on_disk, round_trip, self._downloads)
        if kit.boot:
            kit.trace.record(records.SYNC, ledger.own.length, ledger.copy.length, 0, peer)
        account: Account
        if kit.me < peer:
            account = Sequencer(kit, ledger, self.booker, self.applications, self._touched, self.parts)
        else:
            account = Follower(kit, ledger, self.booker, self.applications, self._touched)
        self.accounts[peer] = account
        return account

    def _on_peer_restarted(self, now: int, account: Account) -> None:
        """Give up the chains with the peer that are not leased, and note the rest for it."""
        end, unopened = now + 1, account.missed()
        for half in self.parts.values():
            if isinstance(half, Half) and half.peer == account.peer:
                half.fail(now, records.UNWANTED)
                if not half.over:
                    end = max(end, half.expiry)
                    if not half.opened and half.may_be_open_at_peer():
                        unopened[half.chain] = half.request
        account.ledger.old_leases = OldLeases(end, unopened)

    def _on_reconciling(self, now: int, ledger: Ledger) -> None:
        self.booker.on_peer_stage(now, ledger.peer, ledger.peer_restoring())
        if ledger.peers_old_leases is not None:
            self._restart_wait.on_answer(ledger.peer, ledger.peers_old_leases.end)

    def _resent(self, request: Request) -> bool:
        return request.serial != 0 and stamp_of(request.id) < self.first_stamp

    def _hold(self, now: int, account: Account, request: Request) -> None:
        """Wait for the ledger to be reconciled. A request that it may already have can never be refused."""
        key = request.key, request.serial
        new = request.serial != 0 and not self._resent(request) and key not in account.held
        if new and len(account.held) >= _MOST_HELD:
            retry = 2 * self.kit.network.beat
            self.applications.refused(now, account.peer, request, UNREACHABLE, retry, _SILENT)
        else:
            account.held.setdefault(key, request)

    def _refuse(self, now: int, account: Account, flow: Flow, request: Request) -> bool:
        if flow.reason:
            self.applications.refused(now, account.peer, request, flow.reason, 0, flow.offer.note)
            return True
        beat, lanes = self.kit.network.beat, flow.lanes(self.detours.avoid)
        if self.disk_full:
            reason, retry, note = DISK_FULL, 20 * beat, "this site's disk takes no more writes"
        elif (
            self.kit.boot and request.id in account.orphans
        ):  # entered again, it would inherit those verdicts
            reason, retry, note = UNREACHABLE, beat, "the request was lost with both sites' disks"
        elif not lanes and self.detours.may_be_pause(now, flow.offer.plans[0].table.nodes, request.deadline):
            return False
        elif not lanes:
            reason, retry, note = UNREACHABLE, 2 * beat, "every route that would fit is broken"
        elif now - account.ledger.waiting_since > 4 * account.ledger.patience + 8 * beat:
            reason, retry, note = UNREACHABLE, 2 * beat, _SILENT
        else:
            return False
        account.admission.reset(now)
        self.applications.refused(now, account.peer, request, reason, retry, note)
        return True

    def _apply(self, now: int, account: Account, flow: Flow, request: Request) -> None:
        since = self._refused.take(now, account.peer, request)
        lane = (flow.lanes(self.detours.avoid) or flow.usual)[0]
        applicant = Applicant(now, request, lane, since)
        account.admission.backlog = account.backlog(now)
        if account.admission.admits_new(now, applicant):
            self._enter(now, account, flow, applicant)
        elif account.admission.keep_waiting(now, applicant):
            account.touch()
        else:
            self._refuse_as_overloaded(now, account, applicant)

    def _answer_waiting(self, now: int, account: Account) -> None:
        admission = account.admission
        admission.backlog = account.backlog(now)
        while (
            applicant := (admitted := admission.next_admitted(now)) or admission.next_refused(now)
        ) is not None:
            flow = self.booker.flow(account.peer, applicant.request)
            if self._refuse(now, account, flow, applicant.request):
                continue
            if admitted is None:
                self._refuse_as_overloaded(now, account, applicant)
            else:
                self._enter(now, account, flow, applicant)
        self.kit.world.wake_by(account, admission.next_deadline())

    def _refuse_as_overloaded(self, now: int, account: Account, applicant: Applicant) -> None:
        retry = account.admission.retry_hint(now, applicant)
        self._refused.add(account.peer, applicant.request, applicant.since, now + retry)
        self.applications.refused(now, account.peer, applicant.request, OVERLOADED, retry, _TOO_BUSY)

    def _enter(self, now: int, account: Account, flow: Flow, applicant: Applicant) -> None:
        account.admission.on_admitted(now, applicant)
        request = applicant.request
        request.planner = self._choose_planner(now, account, flow)
        account.submit(now, request).flow = flow

    def _choose_planner(self, now: int, account: Account, flow: Flow) -> int:
        """The busier end plans: it alone knows when its memories are free, and whose turn it is."""
        me, peer = self.kit.me, account.peer
        busier = self.booker.rivals.gives_way(
            now, peer, self.booker.backlog(now), account.ledger.peer_backlog
        )
        return peer if busier and self._planner.offer(peer, me, flow.need).plans else me
