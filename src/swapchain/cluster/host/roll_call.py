"""What hosts ask each other without the council: who is there, whether they are of one run, and which map they know.

That founds a council, says for whom a host waits, and spreads a run's result, which no council can change any more.
While all is well, it calls only those that are away, and any that `WireWatch` asks about.
"""

import asyncio
import ssl
from collections.abc import Iterable
from contextlib import suppress
from functools import cached_property
from hashlib import sha256
from itertools import combinations
from time import monotonic
from typing import Final

from msgspec import DecodeError, Struct, field, json, msgpack
from msgspec.structs import replace

from swapchain import __version__
from swapchain.cluster import roster
from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.config import HostConfig
from swapchain.cluster.founding.inventory import Inventory
from swapchain.cluster.map import Map
from swapchain.cluster.net import tls
from swapchain.cluster.net.rpc import LENGTH, Address, RpcConnection
from swapchain.cluster.run_dir import fingerprint
from swapchain.formats.folder import FORMAT
from swapchain.formats.lineage import Lineage

_MOST_CALLS: Final = 32  # at once, so that none times out behind the others' handshakes
_PATIENCE: Final = 8  # timeouts
# In wall seconds.
_TIMEOUT: Final = 2.0
_RETRY_AFTER: Final = 0.2
_EACH_CALL: Final = 0.1  # on average, so that the handshakes cost the same among any number of machines
_MISSED_AFTER: Final = 2.5  # by when the leader has lost a machine that is silent to all
_RESTORED: Final = (
    "has a restored backup, which gives up this machine's folder. To go on from the backup, move this folder away. "
    "To keep what was confirmed after the backup, move the restored one away instead"
)
PARTED: Final = (
    "has a folder from another history of this run than this machine's. The cluster has been restored from a backup, "
    "and one of the two folders is from a history that this gave up. Move away the one that was put back last"
)
_OTHER_DEFAULT: Final = (
    ". They differ only in protocol.commit. If an earlier release began the run, "
    "give --set protocol.commit=auto to each host that has an empty folder"
)
_HAS_FORGOTTEN: Final = "has started from an old or empty folder, without the machines that had joined"


class Greeting(Struct, tag=True, frozen=True):
    """Answered with the other's."""

    rank: int
    identity: dict[str, str]
    life: int  # another in each host's process
    known: Map  # without its shards, if the run goes back
    in_touch: bool = False  # with the leader of that map's council
    earlier: bool = False  # its run had finished before the command that resumes it
    whole: list[int] | None = None  # of such a run, the nodes whose files it has, once it has looked
    logged: int = 0  # the last decision in its files of that map's council
    inventory: Inventory = field(default_factory=Inventory)  # until it is in touch
    first_format: int = FORMAT  # of the run, by its own folder or any other host's greeting
    serial: int = 0  # rises with each change in one life

    @property
    def lineage(self) -> Lineage:
        return max(self.known.lineage, self.inventory.lineage, key=lambda each: each.length)

    def has_parted_from(self, other: "Greeting") -> bool:
        ours, theirs = self.inventory, other.inventory
        if ours.old and theirs.old and ours.old.has_parted_from(theirs.old):
            return True
        given_up = ours.is_given_up_by(other.known) or theirs.is_given_up_by(self.known)
        return given_up or self.lineage.has_parted_from(other.lineage)

    def is_forgotten_by(self, other: "Greeting") -> bool:
        """Whether this has joined the other's cluster, which has gone on as if it never had, and not by a restore."""
        ours, theirs = self.known, other.known
        if self.identity != other.identity or not 0 < theirs.machines <= self.rank or theirs.restored:
            return False
        if theirs.put_back or other.lineage.restored not in (0, self.lineage.restored):
            return False
        return {self.rank, other.rank} <= {*ours.members} and self.has_parted_from(other)


def identity(config: HostConfig) -> dict[str, str]:
    """All that the hosts of a run must share."""
    ports = (
        []
        if config.alone
        else [(machine.port, machine.cores) for machine in roster.founders(config.machines)]
    )
    return {
        "version of swapchain": __version__,
        "scenario": fingerprint(config.scenario).hex(),
        "hosts file": sha256(json.encode(ports)).hexdigest()[:8],
        "set of options": json.encode(config.options).decode(),
    }


class RollCall:
    """For the loop. While `calling` is set, it keeps `heard` up to date."""

    def __init__(self, config: HostConfig, addresses: AddressBook, own: Greeting) -> None:
        self._own, self.addresses = own, addresses
        self.calling = True
        self.heard: dict[int, Greeting] = {}  # the last of each, even if it has gone since
        self.reached: set[int] = set()  # those that answered the last call, and have not restarted since
        self.strangers: dict[int, Greeting] = {}  # they have the key, but another command or run
        self.mismatches: dict[int, str] = {}  # how, also for those with another key
        self.forgotten: Greeting | None = None  # of a machine that it has gone on without
        self._config = config
        self._others = [rank for rank in roster.members(config.machines) if rank != config.rank]
        self._failing_since: dict[int, float] = {}
        self._told: dict[int, Greeting] = {}
        self._at_once = asyncio.Semaphore(_MOST_CALLS)

    @property
    def own(self) -> Greeting:
        return self._own

    @own.setter
    def own(self, greeting: Greeting) -> None:
        if greeting != self._own:
            self._own = replace(greeting, serial=self._own.serial + 1)

    def start(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._calls = [asyncio.create_task(self._keep_calling(rank)) for rank in self._others]
        self.addresses.follow(lambda: {rank: self._config.machines[rank] for rank in self.missing()})

    def follow(self, map: Map) -> None:
        """Learn of the machines that have joined or been drained, and put them into the host's config."""
        config, before = self._config, len(self._config.machines)
        if (map.joined or map.drained) and config.machines != (
            machines := roster.as_in(map, config.machines)
        ):
            config.machines = machines
            self._others = [rank for rank in roster.members(machines) if rank != config.rank]
            self.reached.intersection_update(self._others)
            self._calls += [asyncio.create_task(self._welcome(rank)) for rank in range(before, len(machines))]

    def answer(self, connection: RpcConnection, theirs: Greeting) -> None:
        """For the server's threads."""
        connection.send(own := self.own)
        with suppress(RuntimeError):  # the loop has ended
            self._loop.call_soon_threadsafe(self._take, theirs.rank, theirs, own)

    async def tell(self, ranks: Iterable[int]) -> None:
        """Returns once each has this host's present greeting, or has been called in vain."""
        untold = (rank for rank in set(ranks).intersection(self._others) if self._told.get(rank) != self.own)
        await asyncio.gather(*map(self._call, untold))

    async def reaches(self, rank: int) -> bool:
        await self._call(rank, 2)
        return rank in self.reached

    def missing(self) -> list[int]:
        return [rank for rank in self._others if rank not in self.reached]

    def missed(self) -> tuple[int, ...]:
        """Those that it has called in vain for a while, as long as it has a reason to care."""
        failing = sorted(self._failing_since.items()) if self.calling else ()
        before = monotonic() - _MISSED_AFTER * self.own.known.patience
        return tuple(rank for rank, since in failing if since < before)

    def why_missing(self) -> list[str]:
        return [
            f"{self._config.name([r])}, {self.mismatches.get(r, 'did not show up')}" for r in self.missing()
        ]

    def there(self) -> list[Greeting]:
        """By rank, with its own."""
        return sorted((self.own, *map(self.heard.__getitem__, self.reached)), key=lambda one: one.rank)

    def gives_way_to(self, rank: int) -> bool:
        """Of two that disagree, the one that is at work is right. Otherwise the first has the right command.

        That says nothing of its folder's history, so there the larger side is right, and the first only breaks a tie.
        A backup that has just been restored is meant to replace the others, however many they are.
        """
        if self.mismatches[rank] == _HAS_FORGOTTEN:
            return False
        if self.mismatches[rank] == _RESTORED:
            return not any(one.in_touch for one in self.there())
        if self.strangers[rank].in_touch or self.mismatches[rank] != PARTED:
            return self.strangers[rank].in_touch or rank == 0
        parted = [other for other in self.strangers if self.mismatches[other] == PARTED]
        return not self.own.known.restored and 2 * len(parted) + (0 in parted) > len(self._others) + 1

    def dispute(self) -> str:
        """An empty or early folder has parted from neither of two histories, and cannot tell which was given up."""
        there = self.there()
        longest = max(there, key=lambda one: one.lineage.length)
        unconverted = combinations((one for one in there if one.inventory.old), 2)
        for one, other in (*((longest, each) for each in there), *unconverted):
            if one.has_parted_from(other):
                names = self._config.name(sorted((one.rank, other.rank)), "or")
                return f"{names}, has a folder from a history of this run that a restore gave up"
        return ""

    def result(self, life: int = 0) -> Greeting | None:
        """Of a host that knows how the run has finished, or that it was stopped with this `life` in its council."""
        own = self.own
        ended = [
            one
            for one in (own, *self.heard.values())
            if one.known.phase == "finished"
            or (one.known.phase == "stopped" and one.known.lives.get(own.rank) == life)
        ]
        return max(ended, key=lambda one: one.known.age(), default=None)

    @cached_property
    def scenarios(self) -> set[str]:
        """The scenario's fingerprint, also with today's default of `protocol.commit` and with the earlier one."""
        scenario = self._config.scenario
        commits = {scenario.protocol.commit, "auto", "confirmed"}
        protocols = (replace(scenario.protocol, commit=commit) for commit in commits)
        return {fingerprint(replace(scenario, protocol=protocol)).hex() for protocol in protocols}

    async def _welcome(self, rank: int) -> None:
        await asyncio.to_thread(self.addresses.look_up, rank, self._config.machines[rank])
        await self._keep_calling(rank)

    async def _keep_calling(self, rank: int) -> None:
        """A host that is busy answers late. To hang up and call again would only give it more to do."""
        while rank in self._others:
            if self.calling or rank not in self.reached:
                may_be_lost = rank in self.reached and self.own.known.generation
                await self._call(rank, 1 if may_be_lost else _PATIENCE)
            await asyncio.sleep(_RETRY_AFTER + _EACH_CALL * len(self._others) * (rank in self.reached))

    async def _call(self, rank: int, patience: int = 1) -> None:
        try:
            async with self._at_once:
                theirs = await _greet(self.addresses[rank], self._config.key, own := self.own, patience)
        except (OSError, EOFError, DecodeError) as error:
            if isinstance(error, ssl.SSLCertVerificationError | DecodeError):
                self.mismatches[rank] = "has another key or version of swapchain"
            self.strangers.pop(rank, None)
        else:
            if self._take(rank, theirs, own):
                self.reached.add(rank)
                self._failing_since.pop(rank, None)
                return
        self.reached.discard(rank)
        self._failing_since.setdefault(rank, monotonic())

    def _take(self, rank: int, theirs: Greeting, told: Greeting) -> bool:
        if not (mismatch := _mismatch(self.own, rank, theirs)):
            self.follow(theirs.known)
            self.own = replace(self.own, first_format=min(self.own.first_format, theirs.first_format))
        elif theirs.is_forgotten_by(self.own):
            self.forgotten = theirs
        if rank not in self._others:
            return False
        if mismatch:
            its = theirs.identity.get("scenario")
            if its != self.own.identity.get("scenario") and its in self.scenarios:
                mismatch += _OTHER_DEFAULT
            self.strangers[rank], self.mismatches[rank] = theirs, mismatch
            return False
        if rank not in self.heard or self.heard[rank].life != theirs.life:
            self.reached.discard(rank)
            self._failing_since.pop(rank, None)
        elif theirs.serial < self.heard[rank].serial:  # its own call has overtaken its answer
            theirs = self.heard[rank]
        self.strangers.pop(rank, None)
        self.mismatches.pop(rank, None)
        self.heard[rank], self._told[rank] = theirs, told
        return True


async def _greet(address: Address, key: bytes, own: Greeting, patience: int) -> Greeting:
    """A machine that takes the call has `patience` times as long for its answer."""
    async with asyncio.timeout(timeout_s := _TIMEOUT * own.known.stretch) as deadline:
        reader, writer = await asyncio.open_connection(*address)
        try:
            deadline.reschedule(asyncio.get_running_loop().time() + patience * timeout_s)
            await writer.start_tls(tls.context(key, False), server_hostname="")
            writer.write(LENGTH.pack(len(body := msgpack.encode(own))) + body)
            (size,) = LENGTH.unpack(await reader.readexactly(LENGTH.size))
            return msgpack.decode(await reader.readexactly(size), type=Greeting)
        finally:
            writer.transport.abort()


def _mismatch(own: Greeting, rank: int, theirs: Greeting) -> str:
    """A run that goes back, is not at work, and has neither a checkpoint nor a result, gives way to any other."""
    pairs = {what: (ours, theirs.identity.get(what)) for what, ours in own.identity.items()}
    pairs["rank"] = str(rank), str(theirs.rank)
    firm = all(
        not (map := one.known).rewinds or one.in_touch or map.kept or map.summary for one in (own, theirs)
    )
    for what, (ours, its) in pairs.items():
        if its != ours:
            return f"has another {what} ({its}, and this machine has {ours})"
    if own.is_forgotten_by(theirs):
        return _HAS_FORGOTTEN
    run, their_run = own.known.history, theirs.known.history
    if firm and not (run.startswith(their_run) or their_run.startswith(run)):
        return f"has the folder of another run ({their_run}, and this machine has {run})"
    if firm and own.has_parted_from(theirs):
        return _RESTORED if theirs.known.restored else PARTED
    return ""
