"""The `host-N` folders of a run on several machines, as far as they lie in one folder, and how they are read as one."""

import re
from pathlib import Path
from typing import Final

from msgspec import Struct

from swapchain.errors import BadInput
from swapchain.files.durable import read_json
from swapchain.formats.folder import RunFolder

_OF_THE_END: Final = "engine.json", "summary.json"


class _Plan(Struct):
    audited_by: list[int] = []


class _Votes(Struct):
    plan: _Plan | None = None


class _Takeovers(Struct):
    takeovers: list[object] = []


def _takeovers(host: Path) -> int:
    file = host / "takeovers.json"
    return len(read_json(file, _Takeovers).takeovers) if file.exists() else 0


def host_folders(path: Path) -> dict[int, Path]:
    """By rank, in order."""
    homes = (file.parent for file in path.glob("host-*/run.json"))
    found = {int(home.name[5:]): home for home in homes if re.fullmatch("host-(0|[1-9][0-9]*)", home.name)}
    return dict(sorted(found.items()))


def audited_by(host: Path) -> list[int]:
    """The ranks whose files the summary in this host's folder is of."""
    return _agreed(host) or (
        sorted(set(read_json(file, list[int]))) if (file := host / "placement.json").exists() else [0]
    )


def _agreed(host: Path) -> list[int]:
    file = host / "generation.json"
    plan = read_json(file, _Votes).plan if file.exists() and (host / "summary.json").exists() else None
    return plan.audited_by if plan else []


def _in_the_end(hosts: dict[int, Path]) -> list[Path]:
    """Without the machines that a run has left behind, whose files are outdated."""
    ranks = next(filter(None, map(_agreed, hosts.values())), [])
    return [host for rank, host in hosts.items() if rank in ranks] or [*hosts.values()]


class MergedFolder(RunFolder):
    """The folder of a host that took part in the audit, and so has the whole run's facts and faults.

    Each node's own files come from whichever host has them.
    """

    def __init__(self, by_rank: dict[int, Path]) -> None:
        hosts = _in_the_end(by_rank)
        runs = {RunFolder(host).run_id(): host for host in hosts if RunFolder(host).run_id()}
        if len(runs) > 1:
            raise BadInput(f"{' and '.join(map(str, runs.values()))}: are the folders of different runs")
        # A machine whose nodes were taken over still has their old files, and a spare has only the summary.
        hosts = sorted(hosts, key=_takeovers, reverse=True)
        super().__init__(
            max(hosts, key=lambda host: (_takeovers(host), *((host / name).exists() for name in _OF_THE_END)))
        )
        self.homes = hosts
        self._homes = {trace.stem: host for host in hosts[::-1] for trace in host.glob("traces/*.trace")}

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
    hosts, folder, has_own = host_folders(path), RunFolder(path), any(path.glob("traces/*.trace"))
    # A run that began on one machine may have been resumed on several in vain, or been finished alone after all.
    ended_alone = (facts := folder.facts()) is not None and not facts.interrupted
    if hosts and not (has_own and (ended_alone or not any(path.glob("host-*/traces/*.trace")))):
        return MergedFolder(hosts)
    folder.header()
    if not has_own:
        raise BadInput(
            f"{path}: holds no traces; after a run on several machines, copy each one's host-N folder here"
        )
    return folder
