"""A run on several machines, whose `host-N` folders have been copied into one folder, read as one."""

from pathlib import Path

from msgspec import Struct, json

from swapchain.errors import BadInput
from swapchain.formats.folder import RunFolder


class _Plan(Struct):
    audited_by: list[int] = []


class _Votes(Struct):
    plan: _Plan | None = None


def _in_the_end(hosts: list[Path]) -> list[Path]:
    """Without the machines that a run has left behind, whose files are outdated."""
    for file in (host / "generation.json" for host in hosts if (host / "summary.json").exists()):
        if file.exists() and (plan := json.decode(file.read_bytes(), type=_Votes).plan) and plan.audited_by:
            return [
                host for host in hosts if host.name in {f"host-{rank}" for rank in plan.audited_by}
            ] or hosts
    return hosts


class MergedFolder(RunFolder):
    """The folder of a host that took part in the audit, and so has the whole run's facts and faults.

    Each node's own files come from whichever host has them.
    """

    def __init__(self, hosts: list[Path]) -> None:
        hosts = _in_the_end(hosts)
        super().__init__(next((host for host in hosts if (host / "summary.json").exists()), hosts[0]))
        self.homes = hosts
        self._homes = {trace.stem: host for host in hosts for trace in host.glob("traces/*.trace")}

    def trace(self, node: int) -> Path:
        return self._home(node).trace(node)

    def disk(self, node: int) -> Path:
        return self._home(node).disk(node)

    def _home(self, node: int) -> RunFolder:
        return RunFolder(self._homes.get(str(node), self.path))


def open_run(path: Path) -> RunFolder:
    if hosts := sorted(file.parent for file in path.glob("host-*/run.json")):
        return MergedFolder(hosts)
    folder = RunFolder(path)
    folder.header()
    if not any(path.glob("traces/*.trace")):
        raise BadInput(
            f"{path}: holds no traces; after a run on several machines, copy each one's host-N folder here"
        )
    return folder
