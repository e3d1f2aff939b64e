"""`swapchain restart`: checks every machine, asks the council for a restart, and waits until all serve again."""

from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from time import monotonic, sleep
from typing import Final, NamedTuple, TypeVar

from swapchain.cluster.control.api import GetInvitation, GetMap, GetStatus, HostStatus, Invitation
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.copies.owner import HOLDERS
from swapchain.cluster.map import Map
from swapchain.cluster.restart.messages import GetReadiness, Readiness, RestartAll
from swapchain.cluster.roster import as_in, members
from swapchain.errors import BadInput, RunFailed
from swapchain.files.presence import exists

# In wall seconds.
_LOOK_EVERY: Final = 0.3
_SILENT_FOR: Final = 2.0  # after which a machine is not just between two programs
_PROBES_WITHIN: Final = 300.0
_BEGINS_WITHIN: Final = 10.0  # by when the hosts have forgotten an order that the council has not taken up

_UNCHANGED: Final = "nothing was restarted"

_T = TypeVar("_T")


class Restarted(NamedTuple):
    machines: int
    time: int  # at which all stood, or 0 if they did not stop at one time
    before: set[str]  # the versions that the hosts ran
    version: str


class _Host(NamedTuple):
    readiness: Readiness
    status: HostStatus
    map: Map


def restart_cluster(control: ControlClient, without: Collection[int], wait_s: float) -> Restarted:
    """`without` has the ranks of machines that are away."""
    control.require_up("can be stopped, and resumed only by the same release")
    ranks = members(control.info.machines)
    if unknown := sorted({*without} - {*ranks}):
        raise BadInput(f"there is no machine {unknown[0]}; the ranks are {', '.join(map(str, ranks))}")
    if up := sorted({*without} & {*control.answered}):
        raise BadInput(f"machine {up[0]} answers, and --without is only for a machine that is away")
    restart = _Restart(control, without, wait_s)
    before, version = restart.check()
    restart.order(RestartAll(_latest_map(before).lives, _is_half_done(before)))
    after = restart.await_successors(before, version)
    decided = _latest_map(after).restart
    time = decided.time if decided.lives == _latest_map(before).lives else 0
    return Restarted(len(before), time, {host.readiness.version for host in before.values()}, version)


def _latest_map(hosts: dict[int, _Host]) -> Map:
    return max((host.map for host in hosts.values()), key=lambda map: map.lineage.length, default=Map())


def _is_among(earlier: dict[int, _Host], rank: int, host: _Host) -> bool:
    return rank in earlier and earlier[rank].readiness.process == host.readiness.process


def _is_half_done(hosts: dict[int, _Host]) -> bool:
    """Hosts of two versions are left from an upgrade that was cut short, and cannot become sound until it is over."""
    return len({host.readiness.version for host in hosts.values()}) > 1


def _lacking_copies(map: Map) -> Iterator[str]:
    """A successor that was slow to answer is left out as a holder for a while, and then has to be filled."""
    wanted = min(len(map.staying()), 1 + HOLDERS)
    if map.machines > 1 and any(len(shard.copies) < wanted for shard in map.shards if shard.is_live):
        yield "some ledgers have too few copies"


class _Restart:
    """Machines may join or be drained at any time."""

    def __init__(self, control: ControlClient, without: Collection[int], wait_s: float) -> None:
        self._control, self._without, self._wait_s = control, without, wait_s

    @property
    def _ranks(self) -> list[int]:
        """As of the last survey."""
        return [rank for rank in members(self._control.info.machines) if rank not in self._without]

    def check(self) -> tuple[dict[int, _Host], str]:
        """Returns the hosts, and the version that all have installed.

        A probe takes seconds, in which an earlier command's restart may replace the hosts. It then checks those.
        """
        hosts, deadline = self._await_readiness(), monotonic() + self._wait_s
        while True:
            version, probed = self._probe(), hosts
            hosts = self._await_readiness()
            if version and all(_is_among(probed, rank, its) for rank, its in hosts.items()):
                return hosts, version
            if monotonic() > deadline:
                raise RunFailed(f"{_UNCHANGED}, since some host did not last until it had been checked")

    def _await_readiness(self) -> dict[int, _Host]:
        """What passes by itself, such as a start or the filling of a copy, is waited for."""
        began = all_answered_at = monotonic()
        while True:
            hosts = self._survey()
            silent = [rank for rank in self._ranks if rank not in hosts]
            all_answered_at = all_answered_at if silent else monotonic()
            if silent and monotonic() > all_answered_at + _SILENT_FOR:
                raise RunFailed(f"{_UNCHANGED}, since {self._why_silent(silent)}")
            hindrances = [] if _is_half_done(hosts) else [*self._hindrances(hosts)]
            if not silent and not hindrances:
                return hosts
            if not silent and monotonic() > began + self._wait_s:
                raise RunFailed(f"{_UNCHANGED}, since after {self._wait_s:g} s {'; '.join(hindrances)}")
            sleep(_LOOK_EVERY)

    def _probe(self) -> str:
        """Returns the version that all machines have installed, or nothing if a host has gone meanwhile."""
        request = GetReadiness(probe=True)
        found: dict[int, Readiness] = self._of_all(
            lambda rank: self._control.ask(rank, request, Readiness, _PROBES_WITHIN)
        )
        if len(found) < len(self._ranks):
            return ""
        for rank in (rank for rank, its in found.items() if not its.installed):
            raise RunFailed(
                f"{_UNCHANGED}, since the package on {self._name(rank)} would not start: {found[rank].failure}"
            )
        first_with = {its.installed: rank for rank, its in reversed(found.items())}
        if len(first_with) > 1:
            have = (f"{self._name(rank)} has {version}" for version, rank in reversed(first_with.items()))
            raise RunFailed(f"{_UNCHANGED}. Install one version on every machine: {', and '.join(have)}")
        return next(iter(first_with))

    def order(self, request: RestartAll) -> None:
        """One host that has heard it is enough."""
        self._of_all(lambda rank: self._control.ask(rank, request, None))

    def await_successors(self, before: dict[int, _Host], version: str) -> dict[int, _Host]:
        began, summary = monotonic(), self._control.path / "summary.json"
        is_stale = exists(summary)  # as in a launcher's folder, if its hosts were started again by hand
        while True:
            sleep(_LOOK_EVERY)
            hosts = self._survey()
            old = [r for r, its in hosts.items() if _is_among(before, r, its)]
            if _is_half_done(before):
                old = [rank for rank in old if hosts[rank].readiness.version != version]
            if not hosts and not is_stale and exists(summary):
                raise RunFailed("the cluster has been taken down meanwhile, and its audit is in summary.json")
            awaited = sorted(before.keys() & self._ranks - hosts.keys())
            lacking = [f"{self._name(rank)} does not answer" for rank in awaited]
            lacking += [f"{self._name(rank)} has not restarted" for rank in old]
            if not (lacking := lacking or [*self._hindrances(hosts), *_lacking_copies(_latest_map(hosts))]):
                return hosts
            goes_on_as_before = len(old) == len(hosts) and all(
                host.readiness.has_leader and not host.map.is_restarting for host in hosts.values()
            )
            if hosts and goes_on_as_before and monotonic() > began + _BEGINS_WITHIN:
                raise RunFailed(
                    f"{_UNCHANGED}, since a machine came or went meanwhile; see `swapchain status`"
                )
            if monotonic() > began + max(self._wait_s, _BEGINS_WITHIN):
                raise RunFailed(
                    f"the restart is not over after {monotonic() - began:.0f} s: {'; '.join(lacking)}. Nothing is "
                    "lost. Start any host that has ended, and give this command again if one has the old version"
                )

    def _survey(self) -> dict[int, _Host]:
        while True:
            hosts, info = self._ask_all(), self._control.info
            machines = as_in(_latest_map(hosts), info.machines)
            if machines == info.machines:
                return hosts
            info.machines = machines

    def _ask_all(self) -> dict[int, _Host]:
        ask = self._control.ask
        return self._of_all(
            lambda rank: _Host(
                ask(rank, GetReadiness(), Readiness),
                ask(rank, GetStatus(), HostStatus),
                ask(rank, GetMap(), Map),
            )
        )

    def _of_all(self, fetch: Callable[[int], _T]) -> dict[int, _T]:
        return self._control.of_all(fetch, self._ranks)

    def _hindrances(self, hosts: dict[int, _Host]) -> Iterator[str]:
        map = _latest_map(hosts)
        for rank, (readiness, status, _) in hosts.items():
            if not readiness.has_leader or rank not in map.lives:
                yield f"{self._name(rank)} is out of touch with the council"
            elif status.stuck or status.disk_full or status.disk_error or not map.health_of(rank).is_fit:
                yield f"{self._name(rank)} is not sound, as `swapchain status` shows"
            elif status.phase != "running":
                yield f"{self._name(rank)} is {status.phase}, not running"
            elif status.filling:
                yield f"{self._name(rank)} is still being given copies or nodes"
        for rank in map.lives.keys() - hosts.keys():
            yield f"the council still hears {self._name(rank)}"
        if not map.is_at_rest or map.is_restarting:
            yield "nodes are being moved or stopped"

    def _why_silent(self, ranks: list[int]) -> str:
        with suppress(OSError):
            version = self._control.ask(ranks[0], GetInvitation(), Invitation).version
            if version.startswith(("0.4.", "0.5.")):
                return f"{self._name(ranks[0])} runs swapchain {version}, which has no restart. Give down, and then up"
        names = " and ".join(map(self._name, ranks))
        options = " ".join(f"--without {rank}" for rank in ranks)
        return f"there is no answer from {names.rstrip(',')}. Start what is missing, or else give {options}"

    def _name(self, rank: int) -> str:
        return f"machine {rank}, {self._control.info.machines[rank]},"
