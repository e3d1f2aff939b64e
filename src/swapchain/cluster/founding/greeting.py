"""What hosts tell each other in the roll call, and why two of them may not belong together."""

from hashlib import sha256
from typing import Final

from msgspec import Struct, field, json

from swapchain import __version__
from swapchain.cluster import roster
from swapchain.cluster.config import HostConfig
from swapchain.cluster.founding.inventory import Inventory
from swapchain.cluster.map import Map
from swapchain.cluster.run_dir import fingerprint
from swapchain.formats.folder import FORMAT
from swapchain.formats.lineage import Lineage

VERSION: Final = "version of swapchain"  # in an `identity`
RESTORED: Final = (
    "has a restored backup, which gives up this machine's folder. To go on from the backup, move this folder away. "
    "To keep what was confirmed after the backup, move the restored one away instead"
)
PARTED: Final = (
    "has a folder from another history of this run than this machine's. The cluster has been restored from a backup, "
    "and one of the two folders is from a history that this gave up. Move away the one that was put back last"
)
HAS_FORGOTTEN: Final = "has started from an old or empty folder, without the machines that had joined"


class Greeting(Struct, tag=True, frozen=True):
    """A host that is called answers with its own."""

    rank: int
    identity: dict[str, str]
    life: int  # drawn anew by each host's process
    known: Map  # the last map that the host has stored, without its shards if the run rewinds
    in_touch: bool = False  # the leader of that map's council has lately given it a right to serve
    earlier: bool = False  # its run had finished before the command that resumes it
    whole: list[int] | None = None  # of such a run, the nodes whose files it has, once it has looked
    logged: int = 0  # the number of the last decision in its files of that map's council
    inventory: Inventory = field(default_factory=Inventory)  # blank once it has been in touch
    first_format: int = FORMAT  # of the run, by its own folder or any other host's greeting
    serial: int = 0  # rises with each change in one life
    ended_by: int | None = None  # while it ends with the result in `known`, the rank that first had that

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

    def is_outlived_by(self, map: Map) -> bool:
        """Whether that later map has gone on without the shards whose audit this host is ending with."""
        audited = [s for s in self.known.shards if s.rank == self.ended_by and s.state != "away"]
        present = (map.in_force(shard.number, shard.epoch) for shard in audited)
        are_gone = bool(audited) and all(shard is None or shard.state == "away" for shard in present)
        return are_gone and map.lineage.length > self.known.lineage.length


def identity(config: HostConfig) -> dict[str, str]:
    """All that the hosts of a run must share."""
    founders = () if config.alone else roster.founders(config.machines)
    return {
        VERSION: __version__,
        "scenario": fingerprint(config.scenario).hex(),
        "hosts file": sha256(json.encode([(each.port, each.cores) for each in founders])).hexdigest()[:8],
        "set of options": json.encode(config.options).decode(),
    }


def mismatch(own: Greeting, rank: int, theirs: Greeting) -> str:
    """What keeps the host that was called as `rank` out of this host's cluster, or nothing."""
    pairs = {what: (ours, theirs.identity.get(what)) for what, ours in own.identity.items()}
    pairs["rank"] = str(rank), str(theirs.rank)
    for what, (ours, its) in pairs.items():
        if its != ours:
            return f"has another {what} ({its}, and this machine has {ours})"
    if own.is_forgotten_by(theirs):
        return HAS_FORGOTTEN
    if _has_nothing_to_lose(own) or _has_nothing_to_lose(theirs):
        return ""
    run, their_run = own.known.history, theirs.known.history
    if not (run.startswith(their_run) or their_run.startswith(run)):
        return f"has the folder of another run ({their_run}, and this machine has {run})"
    if own.has_parted_from(theirs):
        return RESTORED if theirs.known.restored else PARTED
    return ""


def how_to_upgrade(cluster: str, away: int | None = None) -> str:
    """For a host whose cluster runs another version. It gives its rank if it has been turned `away`."""
    restart = "swapchain restart DIR" if away is None else f"swapchain restart DIR --without {away}"
    return (
        f"Install {cluster} here. Or else, to upgrade the cluster, install {__version__} on every machine, "
        f"give `{restart}` on one that is up, and start this host again if it has ended"
    )


def _has_nothing_to_lose(one: Greeting) -> bool:
    """Such a run gives way to any other."""
    return one.known.rewinds and not (one.in_touch or one.known.kept or one.known.summary)
