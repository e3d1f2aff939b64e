"""Tells the operator which ledgers have fewer than two copies, and of which both were lost: `DIR/losses.txt`."""

from collections.abc import Callable, Collection
from time import sleep

from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.control.heartbeat import Membership
from swapchain.cluster.control.reservations import Reservations
from swapchain.cluster.host.second_copy import awaiting_a_mirror
from swapchain.cluster.host_context import HostContext
from swapchain.files.durable import append_lines, whole_lines
from swapchain.files.space import log


class LostCopies:
    def __init__(self, context: HostContext, membership: Membership, stored: Reservations) -> None:
        self.sites: set[int] = set()  # whose ledgers this host has found to be lost
        self._context = context
        self._membership = membership
        self._stored = stored
        self._file = context.folder.path / "losses.txt"
        self.losses = whole_lines(self._file).decode().splitlines() if self._file.exists() else []

    def note(self, owner: int, sites: Collection[int]) -> None:
        """Neither that machine's folder nor its mirror can be trusted, and these sites start here all the same."""
        name, names = self._context.config.name, self._context.planner.network.names
        reserved = self._stored.by_rank[owner]
        others = (
            "and so many others were empty or old that its newest mirror may have been among them"
            if reserved.uncertain
            else f"and its mirror on {name([reserved.mirror])}, were both empty, old or damaged"
        )
        loss = (
            f"the ledgers of {', '.join(sorted(names[site] for site in sites))} may have lost confirmed requests, "
            f"since the folder of {name([owner])}, {others}. A ledger is whole only if its other site still had it"
        )
        if loss not in self.losses:
            append_lines(self._file, f"{loss}\n".encode())
            self.losses.append(loss)
        log(f"Data was lost: {loss}.")
        self.sites.update(sites)

    def being_filled(self) -> list[int]:
        """The machines that are about to fill their mirrors here, or to move them."""
        context, present = self._context, self._membership.present()
        held, in_doubt = context.copies.held(), context.copies.in_doubt()
        able = [rank for rank in self._owners() if rank in present and present[rank].has_majority]
        return [
            rank
            for rank in able
            if (
                rank in in_doubt if rank in context.spares else rank not in held and not present[rank].held_up
            )
        ]

    def once_filled(self, then: Callable[[], None]) -> None:
        """Or once the host has waited as long as for a machine that does not show up."""
        waited = AwakeClock(1.0)
        while self.being_filled() and waited() < self._context.config.join_timeout:
            sleep(0.02)
        then()

    def warnings(self) -> list[str]:
        config = self._context.config
        return [
            f"{config.name([config.rank])}, may have lost its mirror of {config.name([rank])}, so the folder "
            "of that machine may have the only copy of some ledgers"
            for rank in self._context.copies.in_doubt()
            if rank in self._owners()
        ] + self.losses

    def _owners(self) -> list[int]:
        """The machines of whose ledgers this one is recorded to have the second copy."""
        context = self._context
        with_sites = {context.placement[site] for site in context.sites}
        return [
            rank
            for rank, reservation in enumerate(self._stored.by_rank)
            if reservation.mirror == context.config.rank
            and (rank in with_sites or awaiting_a_mirror(context, self._stored, rank))
        ]
