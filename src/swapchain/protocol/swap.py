"""A relay's part in a chain: swap once both halves are heralded, then add the result to each passing lease."""

from mypy_extensions import i64

from swapchain.formats import records
from swapchain.protocol.detours import report_blocked
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.kit import Kit
from swapchain.protocol.mail import Confirm, encode_mail
from swapchain.protocol.messages import Lease, post_along
from swapchain.protocol.part import Part
from swapchain.protocol.row import Row
from swapchain.protocol.side import Side


class Swap(Part):
    def __init__(
        self, kit: Kit, row: Row, chain: i64, start: i64, expiry: i64, parts: IdentityMap[Part]
    ) -> None:
        super().__init__(kit, row, chain, start, expiry, parts)
        self._outcome: i64 = -1
        self._stored: i64 = 0
        self._passed_ahead = False
        self._passed_behind = False

    def idle(self) -> bool:
        return self.over or self._outcome >= 0

    def on_linked(self, now: int) -> None:
        if self.behind.memory < 0 or self.ahead.memory < 0:
            return
        if now < self.start + self.row.swap:
            self.kit.world.wake(self, self.start + self.row.swap)
        else:
            self.ring(now)

    def ring(self, now: int) -> None:
        behind, ahead = self.behind, self.ahead
        self._stored = 2 * now - behind.loaded - ahead.loaded
        faded = not (behind.fresh(now) and ahead.fresh(now))
        if faded or self._stored > self.row.most_stored or self.too_late(now):
            self.fail(now, records.TOO_LATE)
            return
        self._outcome = self.kit.bank.swap(behind.take(), ahead.take(), self.chain)
        self.give_back(now)
        if self._outcome < 0:
            self.fail(now, records.SWAP_FAILED)
        else:
            self._pass_on(now)

    def on_lease(self, now: int, sender: int, lease: Lease) -> None:
        self.side(sender).lease = lease
        if self._outcome >= 0:
            self._pass_on(now)

    def _pass_on(self, now: int) -> None:
        behind, ahead = self.behind, self.ahead
        if _mismatched(behind) or _mismatched(ahead):
            self.fail(now, records.MISMATCH)
            return
        if not self.contributed and now + self.row.to_ends >= self.expiry:
            self.fail(now, records.TOO_LATE)
            return
        self._passed_ahead = self._passed_ahead or self._pass(behind, ahead)
        self._passed_behind = self._passed_behind or self._pass(ahead, behind)
        if self._passed_ahead and self._passed_behind:
            if behind.leg.gate or ahead.leg.gate:
                self.kit.trace.record(records.DECIDE, self.chain)
            for path in self.row.spares:
                self._send_second_commit(path)
            self.finish(now)

    def _pass(self, source: Side, onward: Side) -> bool:
        lease = source.lease
        if lease is None or (onward.leg.gate and onward.lease is None):
            return False
        self.contributed = True
        correction, stored = lease.correction ^ self._outcome, lease.stored + self._stored
        onward.leg.port.send(Lease(self.chain, onward.attempt, correction, stored, lease.origin))
        return True

    def _send_second_commit(self, path: tuple[int, ...]) -> None:
        near, far = self.behind.lease, self.ahead.lease
        if path[-1] != self.row.nodes[0]:
            near, far = far, near
        assert far is not None and near is not None
        correction = far.correction ^ self._outcome ^ near.correction
        whole = Confirm(
            self.chain, correction, far.stored + self._stored + near.stored, near.origin, far.origin, True
        )
        place = self.row.place + 1
        port = self.kit.ports[path[place]]
        if port.down:
            report_blocked(self.kit, path[: place + 1])
        port.send(post_along(path, encode_mail(whole), place=place))


def _mismatched(side: Side) -> bool:
    return side.lease is not None and side.lease.attempt != side.attempt
