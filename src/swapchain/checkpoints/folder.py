"""A run folder's checkpoints, and how the folder is cut back to one.

`checkpoints/T/` is the run just before the time T: it has all that was stamped earlier, and nothing else. It holds the
saved nodes, and a manifest for each host, which is written last. `checkpoints/kept` names the newest that counts.
"""

import os
import re
import sqlite3
import sys
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from functools import cache
from hashlib import sha256
from pathlib import Path
from shutil import rmtree
from time import monotonic, sleep
from typing import Final
from zlib import crc32

from msgspec import Struct, json

from swapchain.audit.pipeline.checkpoint_file import SCRATCH
from swapchain.compiled import is_compiled
from swapchain.errors import BadInput
from swapchain.files import folder_lock
from swapchain.files.durable import sync, write_durably
from swapchain.files.presence import exists, is_file, matching
from swapchain.formats import fault_sums, trace_ends
from swapchain.formats.folder import EngineFacts, FaultEvent, RunFolder
from swapchain.formats.scenario_model import Scenario
from swapchain.formats.seal import shared_digest
from swapchain.formats.trace_sums import cut_sums
from swapchain.plugins.seals import edited_source
from swapchain.running_copy import own_sources
from swapchain.storage import write_log
from swapchain.storage.store import Store

_DYING: Final = 10.0  # wall seconds
_SEAL: Final = b',"checksum":'
_ADVICE: Final = ". If you delete"
_FIRST_FORMAT: Final = 5  # of run folders that can be resumed

_OF_THE_LAST_ATTEMPT: Final = (
    "summary.json",
    "engine.json",
    "host.json",
    "mark.json",
    "clock",
    trace_ends.FILE,
    fault_sums.FILE,
    "faults/*.jsonl",
)


class OfOtherCode(BadInput):
    """A checkpoint is sound, but only the code that made it could load it."""

    @property
    def finding(self) -> str:
        return str(self).rpartition(_ADVICE)[0]


class NodeFiles(Struct, omit_defaults=True):
    trace: int  # bytes
    writes: int | None = None  # on a site's disk, unless it was dead
    clients: bytes = b""  # the notes of a site's built-in clients
    trace_time: int | None = None  # of the trace's last record, under `run`

    def ends_in(self, trace: Path) -> bool:
        """Whether this is the trace that was saved, or has grown from it. A mapped one has room beyond its records."""
        if self.trace_time is None or not self.trace:
            return self.trace <= (trace.stat().st_size if exists(trace) else 0)
        return trace_ends.end_of(trace, self.trace) == (self.trace_time, self.trace)


class _Build(Struct):
    build: str


class Manifest(_Build):
    nodes: dict[int, NodeFiles]
    checksums: dict[str, int]  # of the saved files, by name. A dead node has none
    # The rest is for `run`.
    faults: list[FaultEvent] = []
    live_faults: bytes = b""
    counters: dict[int, int] = {}
    facts: EngineFacts | None = None


class Checkpoints:
    def __init__(self, folder: RunFolder) -> None:
        self.path = folder.path / "checkpoints"
        self._folder = folder

    def kept(self) -> int:
        """0 if there is none, so that the run would start again."""
        return self._number("kept")

    def exist(self) -> bool:
        return exists(self.path / "kept")

    def resumes(self) -> int:
        """How often `--resume` has gone back, on one machine."""
        return self._number("resumes")

    def count_resume(self) -> None:
        self.path.mkdir(exist_ok=True)
        write_durably(self.path / "resumes", b"%d" % (self.resumes() + 1))

    def saved(self, time: int, name: str) -> Path:
        return self.path / str(time) / name

    def begin(self, time: int) -> None:
        self.discard(time)
        (self.path / str(time)).mkdir(parents=True)

    def write(self, time: int, name: str, saved: bytes) -> int:
        """Returns its checksum. The file counts for nothing until a manifest names it.

        No `Path` has the time in it, since interning that would copy a shared page into each node.
        """
        with open(f"{self.path}/{time}/{name}", "wb") as file:
            file.write(saved)
        return crc32(saved)

    def finish(self, time: int, rank: int, manifest: Manifest, others: Iterable[Path] = ()) -> None:
        """Once this returns, the checkpoint outlasts a power cut, with the traces and these other files."""
        files = [self.saved(time, name) for name in manifest.checksums]
        files += [self._folder.trace(node) for node, its in manifest.nodes.items() if its.trace]
        files += [*others, self.path]
        for path in (*files, *{file.parent for file in files}):
            sync(path)
        self.write_manifest(time, rank, manifest)

    def write_manifest(self, time: int, rank: int, manifest: Manifest) -> None:
        write_durably(self.saved(time, f"host-{rank}.json"), _sealed(json.encode(manifest)[:-1], time))

    def keep(self, time: int) -> None:
        """From now on this one counts, and older ones go."""
        write_durably(self.path / "kept", str(time).encode())
        for other in self._times():
            if other < time:
                self.discard(other)

    def discard(self, time: int) -> None:
        rmtree(self.path / str(time), ignore_errors=True)

    def give_up(self) -> None:
        """The run would now start again, so the audit may drop any trace."""
        (self.path / "kept").unlink(missing_ok=True)
        sync(self.path)
        for time in self._times():
            self.discard(time)

    def remove(self) -> None:
        (self.path / "kept").unlink(missing_ok=True)
        rmtree(self.path, ignore_errors=True)

    def admit(self, scenario: Scenario) -> None:
        """For a command that is to go on from here. Within a run, an edit to the user's files is no matter."""
        if not self._check_build(scenario):
            return
        for file in filter(None, map(edited_source, scenario.seals or ())):
            raise self.unusable(
                f"was made before an edit to {file}, which is the scenario's own code", OfOtherCode
            )

    def _check_build(self, scenario: Scenario) -> bool:
        """Of every manifest that is here, and not damaged. Returns whether there is any."""
        found = False
        for time in self._times():
            for text in map(Path.read_bytes, matching(self.path / str(time), "host-*.json")):
                from_before_seals = _SEAL not in text and text.endswith(b"}")
                if not (from_before_seals or _is_intact(text, time)):
                    continue
                if from_before_seals or json.decode(text, type=_Build).build != build_of(scenario):
                    raise self.unusable(
                        "is from another build of swapchain, or of the scenario's own code", OfOtherCode
                    )
                found = True
        return found

    def manifests(self, time: int, scenario: Scenario) -> list[Manifest]:
        """Those of all hosts. They cover every node, and are of this very build."""
        texts = [file.read_bytes() for file in matching(self.path / str(time), "host-*.json")]
        if not all(_is_intact(text, time) for text in texts):
            raise self.unusable("is damaged, or from another build of swapchain")
        self._check_build(scenario)
        manifests = [json.decode(text, type=Manifest) for text in texts]
        if time and sum(len(manifest.nodes) for manifest in manifests) != len(scenario.nodes):
            raise self.unusable("lacks some of the nodes")
        return manifests

    def read(self, time: int, manifests: list[Manifest], name: str) -> bytes:
        file, checksums = self.saved(time, name), [each.checksums.get(name) for each in manifests]
        if not is_file(file) or crc32(saved := file.read_bytes()) not in checksums:
            raise self.unusable(f"has a missing or damaged {name}")
        return saved

    def go_back(
        self, time: int, manifests: list[Manifest], nodes: Iterable[int], names: Iterable[str],
        share_out: Callable[[list[int], Callable[[list[int]], None]], None] = lambda nodes, cut: cut(nodes),
    ) -> None:  # fmt: skip
        """Check these saved files, and cut these nodes' own files back. It may be stopped, and done again.

        `share_out` must have each node cut at least once, which it may leave to other processes.
        """
        folder, known = self._folder, {node: its for each in manifests for node, its in each.nodes.items()}
        files = {node: known.get(node, NodeFiles(0)) for node in nodes}
        self.resumes()
        for name in {name for each in manifests for name in each.checksums}.intersection(names):
            self.read(time, manifests, name)
        for node, its in files.items():
            if not its.ends_in(folder.trace(node)):
                raise self.unusable(f"needs more of {folder.trace(node)} than there is")
        for pattern in _OF_THE_LAST_ATTEMPT:
            for file in matching(folder.path, pattern):
                file.unlink()
        for scratch in matching(folder.path, f"{SCRATCH}*"):
            rmtree(scratch, ignore_errors=True)
        if not time:  # no live audit passes a checkpoint, but one may have begun without any
            for name in ("audit", "results"):
                rmtree(folder.path / name, ignore_errors=True)
            for file in [*matching(folder.path, "traces/*"), *matching(folder.disks, "*")]:
                file.unlink()
        sync(folder.path)
        for later in [other for other in self._times() if other > time]:
            self.discard(later)
        write_log.remove(folder.disks, folder.disk)

        def cut(node: int) -> None:
            try:
                self._cut(time, node, files[node])
            except sqlite3.DatabaseError as error:
                if isinstance(error, sqlite3.OperationalError):  # such as a full disk
                    raise
                raise self.unusable(f"needs {folder.disk(node)}, which is damaged") from error

        def cut_all(nodes: list[int]) -> None:
            with ThreadPoolExecutor(8) as pool:  # each ledger waits for several syncs
                list(pool.map(cut, nodes))

        share_out(list(files), cut_all)

    def _cut(self, time: int, node: int, files: NodeFiles) -> None:
        folder = self._folder
        cut_sums(folder.trace(node), files.trace)
        with suppress(FileNotFoundError):
            os.truncate(folder.trace(node), files.trace)
        folder.clients(node).unlink(missing_ok=True)
        if files.clients:
            folder.clients(node).write_bytes(files.clients)
        if files.writes or exists(folder.disk(node)):
            with closing(Store(folder.disk(node))) as store:
                store.go_back(time - 1)
                if files.writes is not None:
                    if store.last()[0] < files.writes:
                        raise self.unusable(f"needs more of {folder.disk(node)} than there is")
                    store.overwrite(files.writes, [])

    def _number(self, name: str) -> int:
        try:
            text = (self.path / name).read_bytes()
        except FileNotFoundError:
            return 0
        if not re.fullmatch(rb"[1-9][0-9]{0,18}", text):
            raise self.unusable(f"has a damaged `{name}`")
        return int(text)

    def _times(self) -> list[int]:
        return [int(entry.name) for entry in matching(self.path, "*") if entry.name.isdecimal()]

    def unusable(self, why: str, kind: type[BadInput] = BadInput) -> BadInput:
        copied = exists(self._folder.path / "generation.json")
        what = "every machine's host-N folder" if copied else "this folder"
        return kind(f"{self.path}: the checkpoint {why}{_ADVICE} {what}, the run starts again")


def _sealed(fields: bytes, time: int) -> bytes:
    """A manifest's last field is the checksum of all before it, and of its time."""
    return fields + _SEAL + b"%d}" % crc32(b"%d" % time + fields)


def _is_intact(manifest: bytes, time: int) -> bool:
    return manifest == _sealed(manifest.rpartition(_SEAL)[0], time)


def node_file(node: int) -> str:
    return f"{node}.node"


def open_to_resume(path: Path, engine: str) -> RunFolder:
    header = (folder := RunFolder(path)).header()
    if header.engine != engine:
        raise BadInput(f"{path}: was made by `swapchain {header.engine}`, and only that can resume it")
    if header.oldest < _FIRST_FORMAT:
        raise BadInput(f"{path}: was made by a swapchain that saved no checkpoints")
    return folder


@contextmanager
def occupied(folder: RunFolder) -> Iterator[None]:
    """Keeps other runs out, and tells `check` that this one is live. A killed run's last processes are waited for."""
    with (folder.path / "scenario.json").open("rb+") as lock:
        deadline = monotonic() + _DYING
        while not folder_lock.take(folder.path, lock.fileno()):
            if monotonic() > deadline:
                raise BadInput(f"{folder.path}: is in use by a run that is still going")
            sleep(0.05)
        yield


def is_finished(folder: RunFolder) -> bool:
    """Whether its nodes ran to the end. The audit may still be to do."""
    facts = folder.facts()
    return facts is not None and not facts.interrupted


def build_of(scenario: Scenario) -> str:
    """Saved objects fit only the very code that made them."""
    return sha256(_source() + shared_digest(scenario.seals or ()).encode()).hexdigest()[:16]


@cache
def _source() -> bytes:
    kind = f"{sys.version_info[:2]} {is_compiled()}".encode()
    return sha256(b"".join([kind, *own_sources()])).digest()
