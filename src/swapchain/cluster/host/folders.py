"""The folders that a host holds: its own, and those of machines that a resumed run no longer has."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from shutil import rmtree

from msgspec import Struct, json

from swapchain.checkpoints.folder import Checkpoints, OfOtherCode
from swapchain.cluster.admission import MAP, State, lock_folder, occupy, refuse_going_back, state_of
from swapchain.cluster.config import HostConfig
from swapchain.cluster.council.store import read_state
from swapchain.cluster.decisions.decide import FOLLOWING
from swapchain.cluster.founding.inventory import Inventory
from swapchain.cluster.given_disks import take_their_run
from swapchain.cluster.host.inventory import take_inventory
from swapchain.cluster.host.revocations import note_revocations
from swapchain.cluster.map import FORMAT, Map, Saved
from swapchain.cluster.recovery.audit_share import read_checkpoint
from swapchain.cluster.recovery.copies import Copies
from swapchain.cluster.recovery.parcels import Packer
from swapchain.cluster.run_dir import fingerprint, is_used, read_cluster_info
from swapchain.conversion import remove_old_files
from swapchain.conversion.run_identity import known_part
from swapchain.errors import BadInput
from swapchain.files.durable import read_json, write_durably
from swapchain.files.held_folder import hold, reach
from swapchain.files.presence import exists, matching
from swapchain.formats.folder import RunFolder
from swapchain.formats.hosts_folders import audited_by, host_folders


class _Plan(Struct):
    summary: bytes = b""


class _Stored(Struct):
    format: int = 0
    plan: _Plan | None = None  # of releases that had no council


def _stored(folder: Path) -> _Stored:
    return read_json(folder / MAP, _Stored) if exists(folder / MAP) else _Stored()


def read_map(folder: Path) -> Map:
    """The last that its host has known, which outlasts the council. An earlier release stored none."""
    file, found = folder / MAP, _stored(folder).format
    if found > FORMAT:
        raise BadInput(f"{file}: has format {found}, from a later swapchain; upgrade")
    return read_json(file, Map) if found == FORMAT else Map()


class Folders:
    """They are held from now on.

    A machine that has missed the end of its run still has a checkpoint, whose build no longer matters. So one of other
    code is only noted as a `refusal`, and nothing is written until the other machines have been asked.
    """

    def __init__(self, config: HostConfig) -> None:
        self.refusal: OfOtherCode | None = None
        self._config = config
        retired = self._hold_retired() if config.resume_at is not None else {}
        with self._noting_other_code(Path(config.folder)):
            occupy(config)
        self.own = occupy(config)  # which is held by now
        self._by_rank: dict[int | None, RunFolder] = {config.rank: self.own} | retired
        self.known = max(map(self._map_of, self._by_rank.values()), key=Map.age)
        councils = (read_state(FOLLOWING, path) for path in matching(self.council(""), "*/"))
        decided = [state for state in councils if state and state.council]
        self.inventory = Inventory()
        if not config.rewinds:
            take_their_run(self.own, alone=not config.machines[1:])
            self.known = max(
                [self._taken_up(self.known), *(map for map in decided if not map.rewinds)], key=Map.age
            )
            self.inventory = take_inventory(self.own, config, self.known, read_map(self.own.path))
            if self.inventory.lineage.has_parted_from(self.known.lineage):
                self.known = Map(self.own.run_id(), rewinds=False)
        last = read_state(FOLLOWING, self.council(self.known.council), pending=True)
        self.logged = last.lineage.length if last else 0  # as in `Greeting`
        self.copies = [Copies(folder.path) for folder in self._by_rank.values()]  # its own come first

    def council(self, name: str) -> Path:
        return self.own.path / "council" / name

    def store(self, map: Map) -> None:
        """Before anything is done that only this map allows."""
        write_durably(self.own.path / MAP, json.encode(map), 0o600 if map.access.key else 0o644)
        note_revocations(self.own.path, map.access)
        self.known, self.logged = map, map.lineage.length
        for other in set(matching(self.council(""), "*")) - {self.council(map.council)}:
            rmtree(other, ignore_errors=True)
        if not map.rewinds and map.shards and map.is_whole():
            remove_old_files(self.own.path)

    def audited(self) -> list[RunFolder]:
        return [folder for rank, folder in self._by_rank.items() if rank in self.known.audited_by]

    def tidy(self) -> None:
        """Once the run has finished."""
        copies = self.copies[0].path
        Packer(self.own, copies).let_go(read_checkpoint(self.own)[0])
        for rank, folder in self._by_rank.items():
            if rank not in self.known.audited_by:  # its nodes have gone on elsewhere
                # The summary says that the run is finished.
                kept = ["summary.json"] * (folder is self.own)
                Packer(folder, copies).clear(kept.__contains__)
            for name in ("copies", "checkpoints", "council"):
                rmtree(folder.path / name, ignore_errors=True)

    @contextmanager
    def _noting_other_code(self, path: Path) -> Iterator[None]:
        try:
            yield
        except OfOtherCode as refusal:
            if not exists(path / MAP):
                raise
            self.refusal = refusal

    def _hold_retired(self) -> dict[int | None, RunFolder]:
        """This machine's share of those beside its own, by rank.

        The first also takes the folder of a run that began on one machine, which has no rank.
        """
        config = self._config
        own, count = Path(config.folder), len(config.machines)
        found: dict[int | None, Path] = {
            rank: path
            for rank, path in host_folders(own.parent).items()
            if rank >= count and rank % count == config.rank and state_of(path) is not State.NEW
        }
        if is_used(own.parent):
            refuse_going_back(own.parent)
            if not config.rank and (
                read_cluster_info(own.parent).alone or Checkpoints(RunFolder(own.parent)).kept()
            ):
                found[None] = own.parent
        run_id = RunFolder(own).run_id() if state_of(own) is not State.NEW else config.run_id
        for path in found.values():
            folder = RunFolder(path)
            lock_folder(path)
            refuse_going_back(path)
            # A run that starts again from nothing is named anew.
            another = run_id and folder.run_id() not in ("", run_id) and state_of(path) is not State.UNSAVED
            if another or fingerprint(folder.scenario()) != fingerprint(config.scenario):
                raise BadInput(f"{path}: holds another run than {own}; move one of them away")
            if state_of(path) is State.RESUMABLE:
                with self._noting_other_code(path):
                    Checkpoints(folder).admit(config.scenario)
        return {rank: RunFolder(reach(hold(path), path)) for rank, path in found.items()}

    def _taken_up(self, map: Map) -> Map:
        """Of a finished run, a cluster that stays up keeps only the identity."""
        if self._config.options.stay_up and (map.rewinds or map.phase == "finished"):
            return Map(known_part(self.own), rewinds=False, lineage=map.lineage, generation=map.generation)
        return map if map.generation else Map(self.own.run_id(), rewinds=False)

    def _map_of(self, folder: RunFolder) -> Map:
        """If its run had no council, the map that one would have had: with its result, or else its checkpoint."""
        if (stored := read_map(folder.path)).generation:
            return stored
        history = folder.run_id()
        if folder.has_result():
            info = read_cluster_info(folder.path)
            if info.rank is None:  # a launcher's summary is of its hosts' files
                return stored
            plan, ranks = _stored(folder.path).plan or _Plan(), audited_by(folder.path)
            summary = plan.summary or (folder.path / "summary.json").read_bytes()
            return Map(history, phase="finished", generation=1, summary=summary, audited_by=ranks)
        if self.refusal or not (time := Checkpoints(folder).kept()):
            return stored
        Checkpoints(folder).manifests(time, self._config.scenario)
        copies, saved = Copies(folder.path), Saved(1, time, (0,))
        if (saved, 0) not in copies.held:
            copies.keep_only(lambda _: False)
            copies.add(Packer(folder, copies.path).pack(saved, 0))
        return Map(history, generation=1, kept=saved)
