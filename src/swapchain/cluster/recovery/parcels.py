"""Packs a host's files into a parcel, and unpacks parcels into its folder.

A parcel refers to the blocks of the one before, and adds what is new. A disk can be rolled back, so a parcel has a log
of its packs instead.
"""

import struct
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from shutil import rmtree
from typing import Final, NamedTuple

from msgspec import DecodeError, json, msgpack

from swapchain.checkpoints.folder import Checkpoints, Manifest, NodeFiles, node_file
from swapchain.cluster.map import Saved
from swapchain.cluster.recovery import audit_share
from swapchain.cluster.recovery.bundles import Part, bundle, carried_over, expand
from swapchain.cluster.recovery.messages import Block, Extent, Files, Parcel
from swapchain.files.durable import sync
from swapchain.files.presence import exists, is_dir, is_file, matching
from swapchain.formats import trace_ends
from swapchain.formats.folder import RunFolder
from swapchain.formats.records import PAGE, RECORD, SEAL, SIZE
from swapchain.formats.trace_sums import add_sums, sound_pages, sums_file
from swapchain.storage import write_log
from swapchain.storage.packing import Write
from swapchain.storage.store import NumberedWrite, Packs, Store

_LENGTH: Final = struct.Struct("<Q")
_LOGS: Final = "writes"  # a folder that exists only while a parcel is unpacked

_Entry = tuple[Packs, list[Write]]  # of a disk's log, with the writes after those packs
Reader = Callable[[Parcel, list[Extent]], Iterator[bytes]]


class _InPlace(NamedTuple):
    """The history that the folder's files are of."""

    generation: int
    start: Saved | None


class Packer:
    """`copies` is where the bundles are."""

    def __init__(self, folder: RunFolder, copies: Path) -> None:
        self._folder = folder
        self._copies = copies
        self._checkpoints = Checkpoints(folder)
        self._last = Parcel(Saved(0, 0, ()), 0)  # as far as it is of the folder's history
        self._traces: dict[int, NodeFiles] = {}  # by node, where its trace ends in that parcel
        self._dropped: dict[int, int] = {}  # by node, the bytes at its trace's start
        # Only what this process has put in place is known to be neither an old copy nor cut short by a power cut.
        self._in_place: _InPlace | None = None

    def newest(self, rank: int) -> int:
        """The time of the last checkpoint that this machine's host has saved."""
        while True:
            with suppress(FileNotFoundError):  # the host has deleted a folder while it was being listed
                files = matching(self._checkpoints.path, f"*/host-{rank}.json")
                return max((int(file.parent.name) for file in files), default=0)

    def pack(self, saved: Saved, rank: int) -> Parcel:
        folder, last, parcel, parts = self._folder, self._last, Parcel(saved, rank), list[Part]()

        def add(file: Path) -> str:
            name = self._name(file)
            blocks = parcel.files[name] = last.files.get(name, [])
            parts.append(Part(name, blocks[-1].end if blocks else 0, file.stat().st_size))
            return name

        parcel.rounds, audited = audit_share.for_parcel(folder)
        if len(audited) > 1:  # one machine's own audit has dropped the traces, where its host would have
            self._dropped = audit_share.dropped_alone(folder)
        manifest = json.decode((folder.path / add(self._manifest(parcel))).read_bytes(), type=Manifest)
        whole = self._whole_traces(manifest)
        logged = write_log.LogReader(folder.disks).read()
        for node, its in manifest.nodes.items():
            names = parcel.nodes[node] = []
            if its.trace:
                names.append(name := self._name(folder.trace(node)))
                parcel.files[name], part = self._trace_part(node, its, node in whole)
                parts.append(part)
            if node_file(node) in manifest.checksums:
                names.append(add(self._checkpoints.saved(saved.time, node_file(node))))
            if exists(folder.disk(node)):
                entry, parcel.writes[node] = self._log_entry(node, saved.time, logged.get(node, []))
                blocks = parcel.files[_log_of(node)] = last.files.get(_log_of(node), [])
                size = blocks[-1].end if blocks else 0
                parts.append(Part(_log_of(node), size, size + len(entry), entry))
                names += [_log_of(node), *map(add, self._asides(node, lambda until: until < saved.time))]
        parts += [Part(name, 0, len(content), content) for name, content in audited.items()]
        parcel.audit = [*map(add, audit_share.files(folder, parcel.rounds)), *[*audited][1:]]
        for name, blocks in bundle(folder.path, parts, self._copies, parcel.name()).items():
            parcel.files[name] = parcel.files.get(name, []) + blocks
        parcel.files = carried_over(parcel.files, self._copies, f"{parcel.name()}-kept")
        for name in {block.bundle for blocks in parcel.files.values() for block in blocks}:
            parcel.bundles[name] = (self._copies / name).stat().st_size
        if whole - self._whole_traces(manifest):
            raise FileNotFoundError("a trace was replaced while it was being copied")
        self._last, self._traces = parcel, manifest.nodes
        return parcel

    def _whole_traces(self, manifest: Manifest) -> set[int]:
        """The nodes whose traces have the record that they ended with at the checkpoint, on a sound page."""
        return {
            node
            for node, its in manifest.nodes.items()
            if its.trace
            and its.ends_in(trace := self._folder.trace(node))
            and any(sound_pages(trace, (its.trace - 1) // PAGE * PAGE, PAGE))
        }

    def _trace_part(self, node: int, files: NodeFiles, whole: bool) -> tuple[list[Block], Part]:
        """The last parcel's blocks that still hold, and what is new.

        If the trace is not `whole`, that is a blank record and a seal that says so, where the trace should have ended.
        """
        trace, before, end = self._folder.trace(node), self._traces.get(node, NodeFiles(0)), files.trace
        name, start = self._name(trace), min(self._dropped.get(node, 0), end - SIZE)
        blocks = [block for block in self._last.files.get(name, ()) if start < block.end <= end]
        if (before.trace, before.trace_time) == (end, files.trace_time):
            return blocks, Part(name, end, end)
        if not whole:
            gap = (bytes(SIZE) + RECORD.pack(files.trace_time or 0, 0, 0, 0, 0, 0, 1, SEAL))[-end:]
            return blocks, Part(name, end - len(gap), end, gap)
        if not before.ends_in(trace):  # its node has begun a new one
            self._dropped.pop(node, None)
            return [], Part(name, 0, end)
        return blocks, Part(name, blocks[-1].end if blocks else start, end)

    def let_go(self, rounds: int) -> None:
        """A checkpoint counts that has so many rounds of the live audit."""
        if rounds:
            self._dropped = audit_share.let_go(self._folder, rounds)

    def clear(self, keep: Callable[[str], bool] = lambda name: False) -> None:
        """Delete what the last generation left."""
        folder, self._in_place = self._folder, None
        for home in ("checkpoints", "audit", "results", _LOGS):
            for path in sorted([folder.path / home, *matching(folder.path, f"{home}/**/*")], reverse=True):
                if is_dir(path) and not any(path.iterdir()):
                    path.rmdir()
                elif is_file(path) and not keep(self._name(path)):
                    path.unlink()
        for pattern in (
            "traces/*",
            trace_ends.FILE,
            "faults/*.jsonl",
            "disks/*",
            "placement.json",
            "summary.json",
            "engine.json",
        ):
            for file in matching(folder.path, pattern):
                if not keep(self._name(file)):
                    file.unlink()

    def unpack(
        self, generation: int, parcels: list[Parcel], nodes: frozenset[int], shares: set[int], reader: Reader
    ) -> None:
        """Make the folder ready for these nodes. These ranks' `shares` of the audit come here too."""
        folder, start = self._folder, parcels[0].saved if parcels else None
        earliest = min(parcels, key=lambda parcel: parcel.rounds, default=None)
        wanted = [
            self._wanted(parcel, nodes, parcel.rank in shares, earliest or parcel) for parcel in parcels
        ]
        before = self._in_place
        goes_back = start and before and (start.generation == before.generation or start == before.start)
        disks = {node for node in nodes if goes_back and exists(folder.disk(node))}
        of_disks = tuple(f"disks/{site}." for site in disks)
        trusted = {name for files in wanted for name in files if goes_back}
        trusted -= {audit_share.CHECKPOINT, *(name for name in trusted if name.startswith("disks/"))}
        trusted -= self._changed_traces(parcels, trusted)
        trusted |= {str(sums_file(Path(name))) for name in trusted if name.endswith(".trace")}
        if disks:
            write_log.remove(folder.disks, folder.disk)
        self.clear(lambda name: name in trusted or name.startswith(of_disks))
        taken = {_log_of(site) for site in disks}
        jobs = []
        for parcel, files in zip(parcels, wanted, strict=True):
            lacking = {n: b for n, b in files.items() if n not in taken and not exists(folder.path / n)}
            jobs.append((parcel, lacking))
            taken.update(lacking)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda job: self._expand(job[0], job[1], reader), jobs))
            sites = [site for parcel in parcels for site in nodes & parcel.writes.keys() - disks]
            list(pool.map(self._replay_writes, sites))
        rmtree(folder.path / _LOGS, ignore_errors=True)
        sync(folder.disks)
        self._last, self._traces = Parcel(Saved(0, 0, ()), 0), {}
        self._in_place = _InPlace(generation, start)
        self._dropped = {
            node: blocks[0].start
            for files in wanted
            for node in nodes
            if (blocks := files.get(self._name(folder.trace(node))))
        }

    def _changed_traces(self, parcels: list[Parcel], trusted: set[str]) -> set[str]:
        """Those here that cannot be cut back to the checkpoint."""
        traces = {name for name in trusted if name.endswith(".trace")}
        for file in map(self._manifest, parcels):
            with suppress(FileNotFoundError, DecodeError):
                whole = self._whole_traces(json.decode(file.read_bytes(), type=Manifest))
                traces -= {self._name(self._folder.trace(node)) for node in whole}
        return traces

    def carry_on(self, parcel: Parcel, nodes: frozenset[int]) -> None:
        """After `unpack`: the next parcel may refer to this one's blocks, as far as their files are still here."""
        writes = {site: its for site, its in parcel.writes.items() if site in nodes}
        names = [name for name in parcel.files if exists(self._folder.path / name)]
        files = {name: parcel.files[name] for name in (*names, *map(_log_of, writes))}
        self._last = Parcel(parcel.saved, parcel.rank, files, writes=writes)
        self._traces = json.decode(self._manifest(parcel).read_bytes(), type=Manifest).nodes

    def _wanted(self, parcel: Parcel, nodes: frozenset[int], share: bool, earliest: Parcel) -> Files:
        names = [self._name(self._manifest(parcel))]
        names += [name for node in nodes & parcel.nodes.keys() for name in parcel.nodes[node]]
        names += [audit_share.CHECKPOINT] * (parcel is earliest and parcel.rounds > 0)
        for name in parcel.audit:
            if audit_share.round_of(Path(name)) < earliest.rounds and (
                share or audit_share.is_for_all(Path(name))
            ):
                names.append(name)
        return {name: parcel.files[name] for name in names}

    def _expand(self, parcel: Parcel, files: Files, reader: Reader) -> None:
        extents = [(block.bundle, block.offset, block.size) for blocks in files.values() for block in blocks]
        expand(self._folder.path, files, reader(parcel, extents))
        for name in files:
            if name.endswith(".trace"):  # which the host syncs
                add_sums(self._folder.path / name)
            elif name.startswith(("disks/", "audit/", "results/")):
                sync(self._folder.path / name)

    def _name(self, file: Path) -> str:
        return str(file).removeprefix(f"{self._folder.path}/")

    def _manifest(self, parcel: Parcel) -> Path:
        return self._checkpoints.saved(parcel.saved.time, f"host-{parcel.rank}.json")

    def _asides(self, site: int, wanted: Callable[[int], bool]) -> list[Path]:
        """What rollbacks have set aside, oldest first."""
        found = {
            int(f.name.rpartition("-")[2]): f for f in matching(self._folder.disks, f"{site}.until-*[0-9]")
        }
        return [found[until] for until in sorted(found) if wanted(until)]

    def _log_entry(self, site: int, time: int, logged: list[NumberedWrite]) -> tuple[bytes, tuple[int, int]]:
        """What brings a site's log up to its disk as it was at that time. With its last pack's number and time."""
        count, last = self._last.writes.get(site, (0, -1))

        def read(store: Store) -> _Entry:
            with closing(store):
                packs = store.packs_after(count, last, time - 1)
                rest = store.writes(packs.rows[-1][0] if packs.rows else packs.after, 1 << 62)
                return packs, [write for write in rest if write[0] < time]

        packs, writes = read(Store(self._folder.disk(site), logged=logged))
        for aside in self._asides(site, lambda until: until >= time)[:1]:  # it has been rolled back since
            packs, writes = read(Store(aside, read_only=True))
        entry = msgpack.encode((packs, writes))
        return _LENGTH.pack(len(entry)) + entry, packs.rows[-1][:2] if packs.rows else (packs.after, last)

    def _replay_writes(self, site: int) -> None:
        with (
            closing(Store(self._folder.disk(site))) as store,
            (self._folder.path / _log_of(site)).open("rb") as log,
        ):
            rest: list[Write] = []
            while head := log.read(_LENGTH.size):
                packs, rest = msgpack.decode(log.read(_LENGTH.unpack(head)[0]), type=_Entry)
                store.put_packs(packs)
            store.overwrite(store.last()[0], rest)


def _log_of(site: int) -> str:
    return f"{_LOGS}/{site}"
