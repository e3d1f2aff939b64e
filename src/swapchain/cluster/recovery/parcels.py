"""Packs a host's files into a parcel, and unpacks parcels into its folder.

Traces and saved nodes are hard links. A disk can be rolled back, so a parcel has a log of its packs instead.
"""

import os
import struct
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from pathlib import Path
from shutil import rmtree
from typing import Final

from msgspec import Struct, json, msgpack

from swapchain.checkpoints.folder import Checkpoints, Manifest, node_file
from swapchain.cluster.recovery import audit_share
from swapchain.cluster.recovery.messages import Parcel, Saved, Spans
from swapchain.files.durable import sync, write_durably
from swapchain.formats.folder import RunFolder
from swapchain.storage import write_log
from swapchain.storage.packing import Write
from swapchain.storage.store import NumberedWrite, Packs, Store

_LENGTH: Final = struct.Struct("<Q")

_Block = tuple[Packs, list[Write]]  # with the writes after those packs


class _InPlace(Struct):
    """`in-place.json`: the history that the folder's disks are of."""

    generation: int
    start: Saved | None


class Packer:
    """`copies` is where the parcels' files are."""

    def __init__(self, folder: RunFolder, copies: Path) -> None:
        self._folder = folder
        self._copies = copies
        self._checkpoints = Checkpoints(folder)
        self._marker = folder.path / "in-place.json"
        self._logs: dict[
            int, tuple[int, int, int]
        ] = {}  # by site: bytes, and its last pack's number and time
        self._dropped: dict[int, int] = {}  # by node, the bytes at its trace's start

    def newest(self, rank: int) -> int:
        """The time of the last checkpoint that this machine's host has made durable."""
        return max(
            (int(file.parent.name) for file in self._checkpoints.path.glob(f"*/host-{rank}.json")), default=0
        )

    def pack(self, saved: Saved, rank: int) -> Parcel:
        folder, file = self._folder, self._checkpoints.saved(saved.time, f"host-{rank}.json")
        manifest = json.decode(file.read_bytes(), type=Manifest)
        parcel, logged = (
            Parcel(saved, rank, self._link(file), {}, {}),
            write_log.LogReader(folder.disks).read(),
        )
        for node, files in manifest.nodes.items():
            span = self._dropped.get(node, 0), files.trace
            spans = parcel.nodes[node] = (
                dict.fromkeys(self._link(folder.trace(node)), span) if files.trace else {}
            )
            if node_file(node) in manifest.checksums:
                spans |= self._link(self._checkpoints.saved(saved.time, node_file(node)))
            if folder.disk(node).exists():
                size, count, time = self._log_writes(node, saved.time, logged.get(node, []))
                spans[_log_of(node)], parcel.writes[node] = (0, size), (count, time)
                for aside in self._asides(node, lambda until: until < saved.time):
                    spans |= self._link(aside)
        self._pack_audit(parcel)
        self._logs = {
            site: (parcel.nodes[site][_log_of(site)][1], *its) for site, its in parcel.writes.items()
        }
        return parcel

    def let_go(self, rounds: int) -> None:
        """A checkpoint counts that has so many rounds of the live audit."""
        if rounds:
            self._dropped = audit_share.let_go(self._folder, rounds)

    def clear(self, start: Saved | None = None, nodes: frozenset[int] = frozenset()) -> set[int]:
        """Delete what the last generation left, but for those of these nodes' disks that can go back to `start`."""
        folder, kept = self._folder, set[int]()
        if start and self._marker.exists():
            before = json.decode(self._marker.read_bytes(), type=_InPlace)
            if start.generation == before.generation or start == before.start:
                kept = {node for node in nodes if folder.disk(node).exists()}
        self._marker.unlink(missing_ok=True)
        sync(folder.path)
        if kept:
            write_log.remove(folder.disks, folder.disk)
        for file in (
            *folder.path.glob("traces/*"),
            *folder.path.glob("faults/*.jsonl"),
            *folder.disks.glob("*"),
        ):
            node = file.name.partition(".")[0]
            if not (file.parent == folder.disks and node.isdecimal() and int(node) in kept):
                file.unlink()
        for name in ("placement.json", "summary.json", "engine.json"):
            (folder.path / name).unlink(missing_ok=True)
        for name in ("checkpoints", "audit", "results"):
            rmtree(folder.path / name, ignore_errors=True)
        return kept

    def unpack(
        self, generation: int, parcels: list[Parcel], nodes: frozenset[int], kept: set[int], shares: set[int]
    ) -> None:
        """The disks that are `kept` are in place already. These ranks' `shares` of the audit come here."""
        folder, self._logs, self._dropped = self._folder, {}, {}
        self._unpack_audit(parcels, shares)
        for parcel in parcels:
            names = list(parcel.common)
            for node in nodes & parcel.nodes.keys():
                names += [name for name in parcel.nodes[node] if name != _log_of(node)]
                self._dropped[node] = parcel.nodes[node].get(
                    str(folder.trace(node).relative_to(folder.path)), (0, 0)
                )[0]
                if node in parcel.writes:
                    size = parcel.nodes[node][_log_of(node)][1]
                    self._logs[node] = size, *parcel.writes[node]
                    if node not in kept:
                        self._replay_writes(node, size)
            for name in names:
                _link(self._copies / name, folder.path / name)
        for made in (folder.disks, folder.trace(0).parent):
            sync(made)
        start = parcels[0].saved if parcels else None
        write_durably(self._marker, json.encode(_InPlace(generation, start)))

    def _link(self, file: Path, prefix: str = "") -> Spans:
        name = prefix + str(file.relative_to(self._folder.path))
        _link(file, self._copies / name)
        return {name: (0, file.stat().st_size)}

    def _pack_audit(self, parcel: Parcel) -> None:
        """Another generation may do a round again, so the files' names get a prefix."""
        parcel.rounds, content = audit_share.read_checkpoint(self._folder)
        if parcel.rounds:
            file = self._checkpoints.saved(parcel.saved.time, f"audit-{parcel.rank}")
            file.write_bytes(content)
            parcel.common |= self._link(file)
        for file in audit_share.files(self._folder, parcel.rounds):
            parcel.audit |= self._link(file, f"{parcel.saved.generation}/")

    def _unpack_audit(self, parcels: list[Parcel], shares: set[int]) -> None:
        earliest = min(parcels, key=lambda parcel: parcel.rounds, default=None)
        if earliest is None or not earliest.rounds:
            return
        for parcel in parcels:
            for name in audit_of(parcel, parcel.rank in shares):
                if audit_share.round_of(path := Path(name.partition("/")[2])) < earliest.rounds:
                    _link(self._copies / name, self._folder.path / path)
        file = self._checkpoints.saved(earliest.saved.time, f"audit-{earliest.rank}")
        _link(self._copies / file.relative_to(self._folder.path), self._folder.path / audit_share.CHECKPOINT)

    def _asides(self, site: int, wanted: Callable[[int], bool]) -> list[Path]:
        """What rollbacks have set aside, oldest first."""
        found = {int(f.name.rpartition("-")[2]): f for f in self._folder.disks.glob(f"{site}.until-*[0-9]")}
        return [found[until] for until in sorted(found) if wanted(until)]

    def _log_writes(self, site: int, time: int, logged: list[NumberedWrite]) -> tuple[int, int, int]:
        """Bring a site's log up to its disk as it was at that time."""
        size, count, last = self._logs.get(site, (0, 0, -1))

        def read(store: Store) -> _Block:
            with closing(store):
                packs = store.packs_after(count, last, time - 1)
                rest = store.writes(packs.rows[-1][0] if packs.rows else packs.after, 1 << 62)
                return packs, [write for write in rest if write[0] < time]

        packs, writes = read(Store(self._folder.disk(site), logged=logged))
        for aside in self._asides(site, lambda until: until >= time)[:1]:  # it has been rolled back since
            packs, writes = read(Store(aside, read_only=True))
        count, last = packs.rows[-1][:2] if packs.rows else (packs.after, last)
        (path := self._copies / _log_of(site)).parent.mkdir(parents=True, exist_ok=True)
        with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o644), "wb") as log:
            log.seek(size)
            block = msgpack.encode((packs, writes))
            log.write(_LENGTH.pack(len(block)) + block)
            return log.tell(), count, last

    def _replay_writes(self, site: int, size: int) -> None:
        with closing(Store(self._folder.disk(site))) as store:
            rest: list[Write] = []
            for packs, writes in _blocks(self._copies / _log_of(site), size):
                store.put_packs(packs)
                rest = writes
            store.overwrite(store.last()[0], rest)


def audit_of(parcel: Parcel, whole: bool) -> Spans:
    """Its `whole` share of the audit, or what every host needs of it."""
    return {name: span for name, span in parcel.audit.items() if whole or audit_share.is_for_all(Path(name))}


def _log_of(site: int) -> str:
    return f"writes/{site}"


def _blocks(path: Path, size: int) -> Iterator[_Block]:
    with path.open("rb") as log:
        while log.tell() < size:
            block = log.read(_LENGTH.unpack(log.read(_LENGTH.size))[0])
            yield msgpack.decode(block, type=_Block)


def _link(file: Path, link: Path) -> None:
    with suppress(FileNotFoundError):
        if link.samefile(file):
            return
    link.parent.mkdir(parents=True, exist_ok=True)
    (draft := link.with_name(f"{link.name}.new")).unlink(missing_ok=True)
    os.link(file, draft)
    draft.replace(link)
