"""The layout of a run folder."""

import os
import secrets
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Literal
from zlib import crc32

import msgspec
from msgspec import UNSET, Struct
from msgspec.structs import astuple, replace

from swapchain import __version__
from swapchain.errors import BadInput
from swapchain.files.durable import append_lines, decoding, read_json, sync, whole_lines, write_durably
from swapchain.files.presence import exists, is_dir, is_file, matching
from swapchain.formats.scenario_model import Action, Scenario
from swapchain.formats.seal import Seal

FORMAT = 9
SEALS = "sealed-code.json"
_EVIDENCE = (".db", ".db-wal", ".jsonl")

InputSums = dict[
    str, tuple[int, int]
]  # by a file's name, its length and its CRC-32. A log may have grown since.


class Header(Struct, omit_defaults=True):
    """`run.json`: written before any node starts."""

    format: int
    version: str
    engine: Literal["run", "sim"]
    first_format: int | None = None  # if the run began with an older one, and has been resumed since
    # The run's identity, the same in the folders of all its hosts. It is empty until those have agreed on it, which
    # is before any node starts. A folder from an older swapchain has None until it is used again.
    run_id: str | None = None

    @property
    def oldest(self) -> int:
        """The format of the run's first records, whose rules the audit must allow for."""
        return self.first_format or self.format


def new_run_id() -> str:
    return secrets.token_hex(8)


class FaultEvent(Struct):
    """A line of a fault log: a fault took hold of, or let go of, some nodes or directed links."""

    time: int  # microseconds
    # Its place in the scenario. Faults given to a live cluster count on from there.
    # It is negative for a real crash or stop, which nobody injected.
    fault: int
    do: Action
    undone: bool
    nodes: tuple[int, ...] = ()
    links: tuple[tuple[int, int], ...] = ()


def merged_faults(logs: Iterable[list[FaultEvent]]) -> list[FaultEvent]:
    """In order of time. An event that several logs have counts once."""
    events: list[FaultEvent] = []
    seen: set[object] = set()
    for log in logs:
        events += [event for event in log if astuple(event) not in seen]
        seen.update(map(astuple, log))
    return sorted(events, key=lambda event: event.time)


def _read_log(log: Path) -> list[FaultEvent]:
    with decoding(log):
        return msgspec.json.Decoder(FaultEvent).decode_lines(whole_lines(log))


class Setback(Struct):
    """What it cost to start a run's nodes anew, in wall seconds."""

    cause: Literal["recovery", "move"]
    stopped: float  # time stood still for so long
    redone: float


class SeenSetback(Setback):
    """As one machine saw it, between two generations in which its nodes ran."""

    after: int = 0
    until: int = 0


def joined_setbacks(by_machine: list[list[SeenSetback]]) -> list[SeenSetback]:
    """A machine that was left out of a generation has seen its own absence, and not what stopped the run."""
    seen = [setback for setbacks in by_machine for setback in setbacks]
    ran = {number for setback in seen for number in (setback.after, setback.until)}
    whole = {each.until: each for each in seen if ran.isdisjoint(range(each.after + 1, each.until))}
    return [whole[until] for until in sorted(whole)]


class DrainCounts(Struct):
    """The engines stop at different times, perhaps amid some last messages. These let both count to the same one."""

    answered: int | None = None  # when the built-in clients had their answers, and no fault was still to end
    messages: list[tuple[int, int]] = []  # times, and how many had been sent by then

    @classmethod
    def of_all(cls, parts: list["DrainCounts"]) -> "DrainCounts":
        """With only the count at the time when all were answered, if there is one."""
        times = [part.answered for part in parts if part.answered is not None]
        if len(times) < len(parts):
            return cls()
        counts = (max(count for time, count in part.messages if time <= max(times)) for part in parts)
        return cls(max(times), [(max(times), sum(counts))])


class EngineFacts(Struct):
    """`engine.json`: what only the engine can know. Written when the nodes have stopped."""

    processes: int
    speed: float
    end: int  # microseconds
    messages: int = 0  # message-hops sent
    late_messages: int = 0
    wall_s: float = 0.0
    startup_wall_s: float = 0.0
    cpu_s: float = 0.0
    peak_memory_mb: float = 0.0
    interrupted: bool = False  # stopped by the user before it had drained
    load_stopped: int | None = None  # when `down` stopped the load, which also ends the window
    refusal_notes: dict[str, str] = {}  # for each reason, one refusal's text
    node_crashes: int = 0  # deaths of node processes that no injected fault caused
    node_errors: list[str] = []  # for each node that failed with an error of its own, the first traceback
    policy_errors: int = 0  # of the scenario's own policy, routing rule and order
    first_policy_error: str | None = None
    machines: int = 1
    recoveries: int = 0  # times that the run went back to a checkpoint
    setbacks: list[SeenSetback] = []
    drain: DrainCounts = msgspec.field(default_factory=DrainCounts)
    losses: list[str] = []  # of ledgers whose two copies were both lost, in words
    disk_full: bool = False  # when the nodes were stopped
    compiled: bool | None = None  # the hot modules of the engine that ran; None if the folder does not say
    first_end: int | None = None  # on several machines, when the first of them stopped
    punctual_ends: list[int] = []  # of the folder's earlier uses that drained with no late message
    inputs: InputSums = {}  # of the scenario and each fault log
    lost_inputs: list[str] = []  # files of faults that some host has found missing or damaged, in any use
    earlier_policy_errors: int = 0  # that an earlier `down` has reported. They are not among `policy_errors`


class _Result(Struct):
    """Of `summary.json`, which may also say why there is none."""

    interrupted: bool = True


class RunFolder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.disks = path / "disks"
        self._traces = path / "traces"
        self.homes = [path]  # and those of the run's other machines, if they are read together

    @classmethod
    def create(
        cls, path: Path, scenario: Scenario, engine: Literal["run", "sim"], run_id: str | None = None
    ) -> "RunFolder":
        """By default it is of a new run."""
        if exists(path) and (not is_dir(path) or any(path.iterdir())):
            raise BadInput(f"{path}: is not an empty folder, and is never overwritten; choose another --out")
        for part in ("traces", "disks", "faults"):
            (path / part).mkdir(parents=True)
        (path / "scenario.json").write_bytes(msgspec.json.encode(replace(scenario, seals=UNSET)))
        cls(path).keep_seals(scenario)
        header = Header(FORMAT, __version__, engine, run_id=new_run_id() if run_id is None else run_id)
        (path / "run.json").write_bytes(msgspec.json.encode(header))
        return cls(path)

    def header(self) -> Header:
        file = self.path / "run.json"
        if not is_file(file):
            raise BadInput(f"{self.path}: is not a run folder: it has no run.json")
        header = read_json(file, Header)
        if header.format > FORMAT:
            raise BadInput(f"{file}: has format {header.format}, from swapchain {header.version}; upgrade")
        return header

    def run_id(self) -> str:
        """Empty if the folder does not say. A folder in which nodes are running always does."""
        return self.header().run_id or ""

    def set_run_id(self, run_id: str) -> None:
        if (header := self.header()).run_id != run_id:
            write_durably(self.path / "run.json", msgspec.json.encode(replace(header, run_id=run_id)))

    def raise_format(self) -> None:
        """Before an older folder is used again."""
        if (header := self.header()).format < FORMAT:
            raised = replace(header, format=FORMAT, version=__version__, first_format=header.oldest)
            write_durably(self.path / "run.json", msgspec.json.encode(raised))

    def note_first_format(self, first: int) -> None:
        """That of another machine's folder, whose records this one may be given."""
        if first < (header := self.header()).oldest:
            write_durably(self.path / "run.json", msgspec.json.encode(replace(header, first_format=first)))

    def scenario(self) -> Scenario:
        self.header()
        if not is_file(file := self.path / "scenario.json"):
            raise BadInput(f"{file}: is missing, and the run cannot be read without it")
        return read_json(file, Scenario)

    def seals(self) -> tuple[Seal, ...]:
        """Reading them runs nothing. A folder of an earlier release has none."""
        if not exists(file := self.path / SEALS):
            return ()
        seals = read_json(file, tuple[Seal, ...])
        if any(seal.identify() != seal.identity for seal in seals):
            raise BadInput(f"{file}: is damaged. If you delete it, your files are sealed anew")
        return seals

    def sealed_scenario(self) -> Scenario:
        """For running it."""
        return replace(self.scenario(), seals=self.seals() or UNSET)

    def keep_seals(self, scenario: Scenario) -> None:
        file, seals = self.path / SEALS, msgspec.json.encode(scenario.seals or ())
        if not scenario.seals:
            file.unlink(missing_ok=True)
        elif not exists(file) or file.read_bytes() != seals:
            write_durably(file, seals)

    def trace(self, node: int) -> Path:
        return self._traces / f"{node}.trace"

    def clients(self, node: int) -> Path:
        """Where a site's built-in clients note their open requests. Like a trace, it is no part of the disk."""
        return self.path / "traces" / f"{node}.clients"

    def disk(self, node: int) -> Path:
        return self.disks / f"{node}.db"

    def fault_log(self, host: int) -> Path:
        return self.path / "faults" / f"{host}.jsonl"

    def log_faults(self, events: Iterable[FaultEvent], host: int = 0) -> None:
        self.fault_log(host).parent.mkdir(exist_ok=True)
        append_lines(self.fault_log(host), msgspec.json.Encoder().encode_lines(events))

    def faults(self, host: int | None = None) -> list[FaultEvent]:
        """By default all that are known here. Only the last audit gives one folder those of every machine."""
        pattern = f"faults/{'*' if host is None else host}.jsonl"
        logs = matching(self.path, pattern) if self.has_ended() else self.glob(pattern)
        return merged_faults(map(_read_log, logs))

    def learn_faults(self, events: list[FaultEvent]) -> None:
        """Adds the new ones to `faults/others.jsonl`. That only grows, and so outlasts the logs that they are from."""
        known, file = set(map(astuple, self.faults())), self.path / "faults" / "others.jsonl"
        if new := [event for event in events if astuple(event) not in known]:
            append_lines(file, msgspec.json.Encoder().encode_lines(new))
            sync(file)
            sync(file.parent)

    def audit_rows(self, scratch: Path, table: str, bucket: int, rounds: list[int]) -> list[bytes]:
        """The files of one bucket that these rounds of the live audit have left or, with none, that `scratch` has."""
        homes = [f"{home}/audit/{number}" for number in rounds for home in self.homes] or [str(scratch)]
        folders = [Path(folder) for home in homes if is_dir(folder := f"{home}/{table}/{bucket}")]
        return [file.read_bytes() for folder in folders for file in sorted(folder.iterdir())]

    def audit_index(self, scratch: Path) -> list[tuple[int, str, list[int]]]:
        """Each round, table and the buckets that have files. The round of `scratch` is -1."""

        def within(folder: Path) -> list[str]:
            try:
                return os.listdir(folder)
            except (FileNotFoundError, NotADirectoryError):  # what is needless is deleted at any time
                return []

        audit = self.path / "audit"
        homes = {int(name): audit / name for name in within(audit) if name.isdecimal()} | {-1: scratch}
        return [
            (number, table, [int(bucket) for bucket in within(home / table) if bucket.isdecimal()])
            for number, home in homes.items()
            for table in within(home)
        ]

    def glob(self, pattern: str) -> list[Path]:
        return sorted(file for home in self.homes for file in matching(home, pattern))

    def write_facts(self, facts: EngineFacts) -> None:
        inputs = self.input_sums(
            sorted([self.path / "scenario.json", *matching(self.path, "faults/*.jsonl")])
        )
        write_durably(self.path / "engine.json", msgspec.json.encode(replace(facts, inputs=inputs)))

    def input_sums(self, files: list[Path]) -> InputSums:
        """Of those that exist, and of `faults/live.json`. That may yet be rewritten, so it only has to be there."""
        contents = {
            str(file.relative_to(self.path)): whole_lines(file)
            if file.suffix == ".jsonl"
            else file.read_bytes()
            for file in filter(exists, files)
        }
        if exists(self.path / "faults/live.json"):
            contents["faults/live.json"] = b""
        return {name: (len(content), crc32(content)) for name, content in contents.items()}

    def changed_inputs(self, facts: EngineFacts | None) -> list[str]:
        """Since the nodes stopped. Raises if the scenario is among them, since every record depends on it."""
        changed = self.changed_since(facts.inputs) if facts else []
        if "scenario.json" in changed:
            raise BadInput(f"{self.path / 'scenario.json'}: is damaged, or has been edited since the run")
        return changed

    def changed_since(self, sums: InputSums) -> list[str]:
        """Those files that are missing or damaged."""
        return [
            name
            for name, (length, crc) in sums.items()
            if not is_file(file := self.path / name) or crc32(file.read_bytes()[:length]) != crc
        ]

    def facts(self) -> EngineFacts | None:
        file = self.path / "engine.json"
        return read_json(file, EngineFacts) if exists(file) else None

    def has_ended(self) -> bool:
        """Whether its nodes have been stopped in order."""
        return exists(self.path / "engine.json")

    def has_result(self) -> bool:
        """Whether its run has come to its end, and has been audited."""
        with suppress(FileNotFoundError, BadInput):
            return not read_json(self.path / "summary.json", _Result).interrupted
        return False

    def sync_header(self) -> None:
        """With the folders that lead to it, which may be as new."""
        for name in ("scenario.json", "run.json", "."):
            sync(self.path / name)
        for parent in (path := self.path.resolve()).parents:
            if parent.stat().st_dev == path.stat().st_dev:
                with suppress(PermissionError):  # a folder that cannot be listed cannot be synced either
                    sync(parent)

    def sync_evidence(self, with_traces: bool = True) -> None:
        """Once the nodes have stopped, and before `write_facts` says so: from then on no checkpoint is needed."""
        homes = [self.path / name for name in ("traces", "disks", "faults")]
        for home in homes:
            home.mkdir(exist_ok=True)  # what it held is missed by the audit
        kinds = (*_EVIDENCE, ".trace") if with_traces else _EVIDENCE
        files = [home / name for home in homes for name in os.listdir(home) if name.endswith(kinds)]
        logs = {file for file in files if file.suffix == ".db-wal"}

        def sync_if_there(file: Path) -> None:
            with suppress(FileNotFoundError):
                sync(file)

        with ThreadPoolExecutor(16) as pool:
            # A host that closes a disk moves its log into it, so the logs come first.
            for paths in (logs, [*set(files) - logs, *homes]):
                list(pool.map(sync_if_there, paths))
