"""Reads what a machine's folder holds, whatever its map says."""

from collections.abc import Callable, Collection, Iterator
from contextlib import closing
from pathlib import Path
from shutil import rmtree

from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.clock.latest_time import latest_time
from swapchain.cluster.config import HostConfig
from swapchain.cluster.continuity import is_unproven, last_writes
from swapchain.cluster.copies.held import Held, adopt
from swapchain.cluster.copies.messages import Stamp
from swapchain.cluster.copies.sources import open_to_read, unless_damaged
from swapchain.cluster.founding.inventory import Inventory
from swapchain.cluster.given_disks import may_be_given, other_disks
from swapchain.cluster.host.put_back import is_mixed, is_put_back, logged_stamps
from swapchain.cluster.host.revocations import may_lack_a_revocation
from swapchain.cluster.map import Continuity, FolderKind, Map
from swapchain.cluster.shard.faults.fault_log import read_live_faults
from swapchain.conversion import has_old_files
from swapchain.conversion.mirrors import split_mirrors
from swapchain.conversion.records import OldRecords, read_records
from swapchain.conversion.waiting_faults import fully_logged
from swapchain.files.folder_lock import in_use
from swapchain.files.presence import exists, matching
from swapchain.formats.folder import RunFolder
from swapchain.formats.hosts_folders import host_folders
from swapchain.formats.lineage import Lineage
from swapchain.formats.trace_ends import end_of
from swapchain.storage.last_write import LastWrite
from swapchain.storage.stamps import noted_lineage, stamp_in
from swapchain.storage.witness import Witness, next_jump


def take_inventory(home: RunFolder, config: HostConfig, known: Map, stored: Map) -> Inventory:
    """A folder of an earlier release is converted. Its council's files may know more than its `stored` map."""
    folders = {config.rank: home} | {
        int(path.name): RunFolder(path) for path in matching(home.path, "shards/*/") if path.name.isdecimal()
    }
    found = Inventory(known.lineage)
    found.mixed = bool(config.machines[1:]) and is_mixed(home.path, folders.values(), stored.lineage)
    for number, folder in folders.items():
        if ends := _ends(folder, len(config.scenario.nodes)):
            found.ends[number] = ends
            for site in ends.keys() & _numbered(folder.path / "traces", ".written"):
                found.confirmed[site] = max(
                    LastWrite(folder.disk(site)).read()[1], found.confirmed.get(site, -1)
                )
            _add_faults(found, number, folder, config)
    for folder in folders.values():
        noted = noted_lineage(folder.disks)
        if noted and known.restored and known.lineage.restores_since(noted):
            raise other_disks(folder)  # no decision tells the two histories apart yet
        if noted and noted.has_parted_from(found.lineage):
            if config.machines[1:] or not may_be_given(folder):
                raise other_disks(folder)
            found.lineage = noted
        for stamp in _stamps(folder, noted):
            found.lineage = stamp if stamp.includes(found.lineage) else found.lineage
    if config.machines[1:] and found.lineage == known.lineage and known.lineage.length:
        _add_what_others_must_know(found, home, known, config.rank)
    if config.machines[1:] and not found.lineage.length and (found.ends or has_old_files(home.path)):
        found.old = _convert(home, config)
    is_used = bool(stored.lineage.length or found.ends)
    found.kind = _kind(home.path, folders.values(), known, config.rank, is_used)
    if is_used:
        found.continuity = _continuity(home, folders, config, known, found)
    return found


def _continuity(
    home: RunFolder, folders: dict[int, RunFolder], config: HostConfig, known: Map, found: Inventory
) -> Continuity:
    run, last_jump = home.run_id(), found.lineage.last_jump
    witness = Witness(run, last_jump, config.rank)
    everywhere = dict.fromkeys(folders, tuple(range(len(config.scenario.nodes))))
    own = {s.number: s.nodes for s in known.shards if s.rank == config.rank} if known.shards else everywhere
    unproven = any(is_unproven(folders[n], [*nodes], witness) for n, nodes in own.items() if n in folders)
    unproven |= found.continuity.unproven  # by its copies
    marks = [HighWaterMark(folder.path).time for folder in folders.values()]
    used = [*found.confirmed.values(), *(time for ends in found.ends.values() for time in ends.values())]
    used += [
        time for folder in folders.values() for time in last_writes(folder, _numbered(folder.disks, ".db"))
    ]
    marks += [latest_time(folder, (), used) + 1 for folder in folders.values()]
    jump = next_jump(run, last_jump, unproven or found.kind == "copy")
    return Continuity(unproven, max(found.continuity.unused, *marks), jump)


def unused_folders(config: HostConfig) -> Callable[[int], str]:
    """As `Doubts` takes it. Only folders that have ledgers by now count."""
    several = config.options.stay_up and config.machines[1:]
    beside = host_folders(Path(config.folder).parent) if several else {}
    beside = {rank: path for rank, path in beside.items() if _has_ledgers(path)}

    def unused_folder(rank: int) -> str:
        path = beside.get(rank)
        return str(path) if path and _has_ledgers(path) and not in_use([path]) else ""

    return unused_folder


def _has_ledgers(path: Path) -> bool:
    return any(matching(path, f"{folder}/*.db") for folder in ("disks", "held", "shards/*/disks"))


def _kind(home: Path, folders: Collection[RunFolder], known: Map, rank: int, is_used: bool) -> FolderKind:
    """A host stores no map before its review, so the council's files alone do not make up for an empty folder."""
    if may_lack_a_revocation(home, known.access, is_put_back(home, folders, known, rank)):
        return "copy"
    if not (known.lineage.length and is_used):
        return "empty"
    is_original = not may_lack_a_revocation(home, known.access, looks_put_back=True)
    return "sound" if is_original or rank in known.ranks else "unproven"


def _add_what_others_must_know(found: Inventory, home: RunFolder, known: Map, rank: int) -> None:
    """A serving node's times were reserved on the holders, and a write that another has followed was confirmed."""
    for shard in known.shards:
        if shard.served == shard.epoch:
            found.acted |= found.ends.get(shard.number, {})
    copies, mark = Held(home.path).load(), 0
    for site, copy in copies.items():
        if copy.stamp.epoch and known.lineage.has(copy.stamp.tip):
            found.confirmed[site] = max(copy.writes[-1].before[1], found.confirmed.get(site, -1))
            mark = max(mark, copy.stamp.mark)
    noted = Witness(known.history, known.lineage.last_jump, rank, of_copies=True).times([*copies])
    found.continuity = Continuity(any(copies[site].writes[-1].time < noted[site] for site in noted), mark)


def _stamps(folder: RunFolder, noted: Lineage | None) -> Iterator[Lineage]:
    """A ledger file may be a stray one, so it counts only without the note. A log outlasts a restore in place."""
    if noted:
        yield noted
    for site, disk in () if noted else _numbered(folder.disks, ".db").items():
        with unless_damaged(), closing(open_to_read(disk)) as store:
            yield stamp_in(store, site)
    yield from logged_stamps(folder)


def _ends(folder: RunFolder, nodes: int) -> dict[int, int]:
    traces = {node: end_of(trace) for node, trace in _numbered(folder.path / "traces", ".trace").items()}
    ends = {node: end.time for node, end in traces.items() if end.length}
    for site, disk in _numbered(folder.disks, ".db").items():
        if site not in ends:
            with unless_damaged(), closing(open_to_read(disk)) as store:
                ends[site] = store.last()[1]
    return {node: time for node, time in ends.items() if node < nodes}


def _numbered(folder: Path, suffix: str) -> dict[int, Path]:
    return {int(file.stem): file for file in matching(folder, f"*{suffix}") if file.stem.isdecimal()}


def _add_faults(found: Inventory, number: int, folder: RunFolder, config: HostConfig) -> None:
    live = read_live_faults(folder)
    waiting = {
        n for n, fault in (dict(enumerate(config.scenario.faults)) | live.faults).items() if fault.when
    }
    found.faults = found.faults.merged(live)
    events = (event for event in folder.faults() if event.fault in waiting and not event.undone)
    found.fired += [(event.fault, node, event.time) for event in events for node in event.nodes]
    if not HighWaterMark(folder.path).copied:
        found.logged[number] = fully_logged(folder, waiting, alone=not config.machines[1:])


def _convert(home: RunFolder, config: HostConfig) -> OldRecords | None:
    """Its mirrors become copies that are older than any epoch's. None if it holds later ones already."""
    held, machines = Held(home.path), len(config.machines)
    if any(copy.stamp.epoch for copy in held.load().values()):
        return None
    (records := read_records(home, machines)).rank = config.rank
    if exists(held.path):
        held.tips.unlink(missing_ok=True)
        rmtree(held.path)
    if not split_mirrors(home.path, held.path):
        records.in_doubt += [rank for rank in range(machines) if rank != config.rank]
    adopt(
        home.path,
        Stamp(),
        [site for site in _numbered(held.path, ".db") if site < len(config.scenario.nodes)],
    )
    return records
