"""The `host-N` folders of a run on several machines, as far as they lie in one folder, and how they are read as one."""

import re
from contextlib import suppress
from pathlib import Path
from typing import Final

from msgspec import Struct

from swapchain.errors import BadInput
from swapchain.files.durable import read_json
from swapchain.files.presence import exists, matching
from swapchain.formats.folder import EngineFacts, RunFolder
from swapchain.formats.trace_ends import end_of

_OF_THE_END: Final = "engine.json", "summary.json"


class _Map(Struct):
    audited_by: list[int] = []
    plan: "_Map | None" = None  # where releases without a council have that


def host_folders(path: Path) -> dict[int, Path]:
    """By rank, in order."""
    homes = (file.parent for file in matching(path, "host-*/run.json"))
    found = {int(home.name[5:]): home for home in homes if re.fullmatch("host-(0|[1-9][0-9]*)", home.name)}
    return dict(sorted(found.items()))


def audited_by(host: Path) -> list[int]:
    """The ranks whose files the summary in this host's folder is of."""
    return _agreed(host) or (
        sorted(set(read_json(file, list[int]))) if exists(file := host / "placement.json") else [0]
    )


def _agreed(host: Path) -> list[int]:
    file = host / "generation.json"
    map = read_json(file, _Map) if exists(file) and exists(host / "summary.json") else _Map()
    return (map.plan or map).audited_by


def _end(host: Path) -> int:
    """Of the last use that this folder has seen end, or -1."""
    with suppress(BadInput):
        if facts := RunFolder(host).facts():
            return facts.end
    return -1


class MergedFolder(RunFolder):
    """The folder of a shard that took part in the latest audit, and so has the whole run's facts and faults.

    Each node's own files come from the shard in which its trace ends latest. A machine may still have those of nodes
    that have left it, and any folder may be a copy from an earlier use.
    """

    def __init__(self, by_rank: dict[int, Path]) -> None:
        rank_of = {
            folder: rank
            for rank, host in by_rank.items()
            for folder in (host, *(file.parent for file in matching(host, "shards/*/run.json")))
        }
        ends = {host: _end(host) for host in rank_of}
        last = max(ends, key=lambda host: (ends[host], *(exists(host / name) for name in _OF_THE_END)))
        ranks = _agreed(last) or by_rank  # a machine that a run has left behind has files of another history
        hosts = [host for host, rank in rank_of.items() if rank in ranks or ends[host] == ends[last]]
        runs = {RunFolder(host).run_id(): host for host in hosts if RunFolder(host).run_id()}
        if len(runs) > 1:
            raise BadInput(f"{' and '.join(map(str, runs.values()))}: are the folders of different runs")
        traces = sorted(
            (end_of(trace).time, ends[host], trace.stem, host)
            for host in hosts
            for trace in matching(host, "traces/*.trace")
        )
        self._homes = {node: host for _, _, node, host in traces}
        self._reached = traces[-1][0] if traces else 0
        super().__init__(traces[-1][3] if traces and ends[last] < self._reached else last)
        self.homes = hosts

    def facts(self) -> EngineFacts | None:
        """None if some node has gone on since."""
        facts = super().facts()
        return facts if facts and facts.end >= self._reached else None

    def has_ended(self) -> bool:
        return _end(self.path) >= self._reached

    def trace(self, node: int) -> Path:
        return self._home(node).trace(node)

    def disk(self, node: int) -> Path:
        return self._home(node).disk(node)

    def _home(self, node: int) -> RunFolder:
        return RunFolder(self._homes.get(str(node), self.path))


def finished_hosts(path: Path) -> MergedFolder | None:
    """The folder's run on several machines, if that is over and the folders of all that finished it are here."""
    hosts = host_folders(path)
    ranks = next((audited_by(host) for host in hosts.values() if RunFolder(host).has_result()), None)
    return MergedFolder(hosts) if ranks and hosts.keys() >= set(ranks) else None


def open_run(path: Path) -> RunFolder:
    hosts, folder, has_own = host_folders(path), RunFolder(path), any(matching(path, "traces/*.trace"))
    # A run that began on one machine may have been resumed on several in vain, or been finished alone after all.
    ended_alone = hosts and (facts := folder.facts()) is not None and not facts.interrupted
    if hosts and not (has_own and (ended_alone or not any(matching(path, "host-*/traces/*.trace")))):
        return MergedFolder(hosts)
    folder.header()
    if not (has_own or exists(path / "engine.json")):
        raise BadInput(
            f"{path}: holds no traces; after a run on several machines, copy each one's host-N folder here"
        )
    return folder
