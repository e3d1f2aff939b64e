"""Gets sites' disks back from their mirrors, once the machines that answer are sure to have the newest copy.

The *owner* of a disk is the machine that last wrote it: this one, or the lost one for an inherited site. There are two
copies, in the owner's folder and on the *holder* of its mirror. If both are in doubt, the operator is told.
"""

from collections.abc import Callable, Collection, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import combinations
from pathlib import Path
from typing import Final

from swapchain.cluster.clock.right_to_serve import uptime
from swapchain.cluster.control.api import GetRecords, Records
from swapchain.cluster.control.heartbeat import Membership
from swapchain.cluster.control.reservations import NO_MIRROR, Reservations
from swapchain.cluster.host.lost_copies import LostCopies
from swapchain.cluster.host.records import is_whole, records_of
from swapchain.cluster.host_context import HostContext
from swapchain.cluster.mirror.restore import Mirrors
from swapchain.cluster.net.rpc import ask

_TIMEOUT: Final = 5.0  # wall seconds


class NotYet(Exception):
    """`awaited` is for `status`, and `why` for a host that gives up."""

    def __init__(self, awaited: str, why: str) -> None:
        self.awaited = awaited
        self.why = why


class Restorer:
    def __init__(
        self, context: HostContext, membership: Membership, stored: Reservations, lost_copies: LostCopies
    ) -> None:
        self.on_progress: Callable[[], None] = lambda: None  # of a mirror that is being read
        self._context = context
        self._config = context.config
        self._membership = membership
        self._stored = stored
        self._lost_copies = lost_copies

    def ask_for_records(self) -> dict[int, Records]:
        """Of the other machines that answer."""
        return {rank: records for rank, (records, _) in self.timed_records().items()}

    def timed_records(self) -> dict[int, tuple[Records, int]]:
        """The same, each with the `uptime` at which it came."""
        context, tables = self._context, {}

        def fetch(rank: int) -> None:
            with suppress(OSError):
                address, key = context.hosts[rank], context.config.key
                tables[rank] = ask(address, key, GetRecords(), Records, _TIMEOUT), uptime()

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(fetch, self._membership.peers.keys() & self._membership.present()))
        return tables

    def take_in(self, tables: dict[int, Records]) -> None:
        """The others' reservations, by which a folder is found to be old.

        Where a machine has its mirror is known to that machine, and to one of every majority, unless those are old.
        """
        self._check_one_history(tables)
        context, rank, ours = self._context, self._config.rank, self._stored.by_rank
        ranks, found = range(len(ours)), [ours, *(records.reservations for records in tables.values())]
        newest = [max(table[r].epoch for table in found) for r in ranks]
        is_old = ours[rank].epoch < newest[rank]
        context.copies.doubt(ranks if is_old else ())
        if any(not t.sure and t.reservations[r].epoch < newest[r] for r, t in tables.items()):
            tables = tables | self.ask_for_records()  # it may only have answered before the others
            self._check_one_history(tables)
        current = {
            r: t.reservations for r, t in tables.items() if t.sure or t.reservations[r].epoch >= newest[r]
        } | ({} if is_old else {rank: ours})
        unaware = [{*ranks} - {r for r in current if not current[r][owner].uncertain} for owner in ranks]
        uncertain = [
            owner for owner in ranks if owner in unaware[owner] and 2 * len(unaware[owner]) > len(ours)
        ]
        self._stored.cover([*found, *current.values()], uncertain)

    def restore(
        self, owners: Mapping[int, int], tables: dict[int, Records], file: Path | None = None
    ) -> set[int]:
        """`owners` has each site's. Returns the sites for which a mirror was newer, or raises `NotYet` or `OSError`.

        A single site's writes may go into another `file` than its own.
        """
        context, config = self._context, self._config
        tables = self._check(set(owners.values()), tables)
        everywhere = context.mirror_servers(own=bool(context.takeovers.past))
        asked = self._sources(set(owners.values()), tables)
        servers = {rank: address for rank, address in everywhere.items() if rank in asked}
        disks = {site: file or context.folder.disk(site) for site in owners}
        is_current = config.options.stay_up and config.rank not in context.copies.in_doubt()
        trusted = [site for site, owner in owners.items() if is_current and owner == config.rank]
        restored = Mirrors(config.rank, disks, servers, config.key, self.on_progress).restore(trusted)
        if owners:  # damage to a mirror comes to light only when that is read
            again = {rank: records for rank, records in self.ask_for_records().items() if rank in tables}
            tables = self._check(set(owners.values()), again)
            if not self._sources(set(owners.values()), tables) <= asked:
                return restored | self.restore(owners, again, file)
        for owner in sorted(set(owners.values())):
            if not self._has_whole_copy(owner, tables):
                self._lost_copies.note(owner, [site for site in owners if owners[site] == owner])
        if config.rank not in context.spares:
            context.copies.trust(config.rank)
        return restored

    def restore_lost_file(self, site: int, file: Path) -> None:
        """Of a machine that runs. `status` says for whom it waits."""
        rank = self._config.rank
        self._context.copies.doubt([rank])
        try:
            self.restore({site: rank}, self.ask_for_records(), file)
        except NotYet as error:
            self._membership.awaited = error.awaited
            raise
        except OSError as error:
            raise NotYet("", str(error)) from error
        self._membership.awaited = ""

    def _check_one_history(self, tables: dict[int, Records]) -> None:
        """An empty or early folder has parted from neither of two histories, and cannot tell which was given up."""
        for pair in combinations(sorted(tables), 2):
            one, other = (tables[rank].reservations for rank in pair)
            if any(one[rank].has_parted_from(other[rank]) for rank in pair):
                name = self._config.name(list(pair), "or")
                raise NotYet(
                    f"a folder of the right history on {name}",
                    f"{name}, has a folder from a history of this run that a restore gave up. "
                    "Move away the one of the two that was put back last",
                )

    def _check(self, owners: Collection[int], others: dict[int, Records]) -> dict[int, Records]:
        """Returns the records with this machine's own."""
        config = self._config
        tables = others | {config.rank: records_of(self._context, self._membership, self._stored)}
        for owner in sorted(owners):
            if not (awaited := self._awaited_for(owner, tables)):
                continue
            name, advice = config.name(awaited, "or"), "start its host again, or an empty one in its place if"
            if owner == config.rank:
                raise NotYet(
                    f"its mirror on {name}",
                    f"this machine's disks may be old, and {name}, may hold their newest mirror; "
                    f"{advice} that mirror is gone for good",
                )
            raise NotYet(
                f"the ledgers that it takes over, from {name}",
                f"{name}, may hold the newest ledgers of the sites that this machine takes over; "
                f"{advice} it is gone for good",
            )
        return tables

    def _awaited_for(self, owner: int, tables: dict[int, Records]) -> list[int]:
        """A holder that does not vouch may have an old folder. The owner's own then is not old."""
        holder = self._stored.by_rank[owner].mirror
        if holder == NO_MIRROR and owner == self._config.rank:
            return sorted(self._membership.peers.keys() - tables.keys())
        if holder not in (*tables, NO_MIRROR):
            return [holder]
        if owner not in tables and not (holder in tables and owner in tables[holder].vouches):
            return [owner]
        unsure = [rank for rank in (owner, holder) if rank in tables and not tables[rank].sure]
        return [] if self._has_whole_copy(owner, tables) else unsure

    def _sources(self, owners: Collection[int], tables: dict[int, Records]) -> set[int]:
        """Whose mirror servers to ask. A holder's whole copy has all that was confirmed. Without one, any may help."""
        context, sources = self._context, set(owners)
        for owner in owners:
            reserved = self._stored.by_rank[owner]
            held = reserved.mirror in tables and is_whole(owner, tables[reserved.mirror])
            # An heir's mirror from before the takeover lacks the sites that it has inherited.
            outgrown = owner == context.config.rank and reserved.takeovers < len(context.takeovers.past)
            sources |= {reserved.mirror} if held and not (reserved.uncertain or outgrown) else tables.keys()
        return sources & tables.keys()

    def _has_whole_copy(self, owner: int, tables: dict[int, Records]) -> bool:
        """A machine that has never had a mirror has confirmed nothing."""
        reserved = self._stored.by_rank[owner]
        whole = {NO_MIRROR, *(rank for rank, records in tables.items() if is_whole(owner, records))}
        return owner in whole or (reserved.mirror in whole and not reserved.uncertain)
