"""How `host --join` gets the config that the other hosts have from their command and their hosts file."""

import socket
import sys
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from time import monotonic, sleep
from typing import Any, Final

from msgspec import DecodeError, json
from msgspec.structs import replace

from swapchain import __version__
from swapchain.cluster import roster
from swapchain.cluster.admission import State, state_of
from swapchain.cluster.config import HostConfig, Machine
from swapchain.cluster.control.api import Drain, GetInvitation, GetMap, Invitation, Join
from swapchain.cluster.founding.greeting import how_to_upgrade
from swapchain.cluster.hosts_file import DEFAULT_PORT, read_address, refuse_aliases, resolve, take_port
from swapchain.cluster.map import Map
from swapchain.cluster.net.rpc import RpcConnection, WrongKey, ask, connect
from swapchain.cluster.own_code import of_this_build
from swapchain.cluster.run_dir import is_used, read_cluster_info
from swapchain.errors import BadInput, RunFailed
from swapchain.files.folder_lock import in_use
from swapchain.files.place import Place
from swapchain.formats.folder import RunFolder
from swapchain.formats.hosts_folders import host_folders
from swapchain.formats.scenario_model import Scenario

_PORTS: Final = 100  # that are tried, from the default one on
# In wall seconds.
_CALL_EVERY: Final = 0.5
_CONNECTS_WITHIN: Final = 2.0


@contextmanager
def join(
    through: str, own: str | None, key: bytes, out: Path, wait_s: float, zone: str = ""
) -> Iterator[HostConfig]:
    """The block is the host's life. If that fails before the cluster has heard it, a new rank is given back.

    A machine that has joined before goes on from its folder, and needs nobody to be up.
    """
    contact, given = read_address("--join", through), read_address("--address", own) if own else None
    for rank, path in reversed(host_folders(out).items()):  # an older one may not know that it was drained
        if _is_ours(path, rank, given) and not _is_done_with(
            path, rank, _try_for_map(contact, key, GetMap(), wait_s)
        ):
            info, scenario = read_cluster_info(path), RunFolder(path).scenario()
            _refuse_a_move(info.machines[rank], zone)
            yield HostConfig(
                str(path), scenario, info.options, key, info.machines, rank, wait_s, takes_options=True
            )
            return
    invitation: Invitation = _ask(contact, key, GetInvitation(), Invitation, wait_s)
    if invitation.version != __version__:
        raise BadInput(
            f"{contact}: has swapchain {invitation.version}, and this machine has {__version__}. "
            + how_to_upgrade(invitation.version)
        )
    if not (invitation.options.stay_up and invitation.machines[1:]):
        raise BadInput(
            f"{contact}: only a cluster that is up on several machines can be joined. "
            "One that is up on one machine can be backed up, and restored on several"
        )
    out.mkdir(parents=True, exist_ok=True)
    machines = invitation.machines
    known = {str(machines[rank]): rank for rank in roster.members(machines)}
    address, port = _own_address(given, [machines[rank] for rank in known.values()])
    machine = Machine(address, port, python=sys.executable, joined_in=str(out.absolute()), zone=zone)
    scenario = of_this_build(json.decode(invitation.scenario, type=Scenario))
    config = HostConfig("", scenario, invitation.options, key, machines, 0, wait_s, takes_options=True)
    if (found := known.get(str(machine))) is not None:  # it takes the place of one that is silent
        _refuse_a_move(machines[found], zone)
        yield replace(config, folder=str(out / f"host-{found}"), rank=found)
        return
    if not zone and (zones := sorted({machines[rank].zone for rank in known.values()} - {""})):
        raise BadInput(f"{contact}: its machines are in zones, so give --zone. It has {', '.join(zones)}")
    refuse_aliases((*machines, machine), len(machines))
    map: Map = _ask(contact, key, Join(machine), Map, wait_s)
    found = map.rank_at(machine)
    assert found is not None
    path = out / f"host-{found}"
    try:
        yield replace(config, folder=str(path), machines=roster.as_in(map, machines), rank=found)
    except BaseException:
        if not _has_taken_part(path, map):
            _give_back(found, contact, key, wait_s)
        raise


def _refuse_a_move(machine: Machine, zone: str) -> None:
    """A launcher that starts this machine again would give it the zone that it joined with."""
    if zone and zone != machine.zone:
        has = f"is in zone {machine.zone}" if machine.zone else "has no zone"
        raise BadInput(f"--zone: machine {machine} {has}. To change that, drain it and let it join again")


def _try_for_map(contact: Machine, key: bytes, request: object, wait_s: float) -> Map:
    """Blank if there is no answer. A machine that takes the call may be busy, and has longer."""
    with suppress(OSError, RunFailed, DecodeError), connect(resolve(contact), _CONNECTS_WITHIN) as call:
        call.settimeout(patience := max(wait_s / 4, _CONNECTS_WITHIN))
        with closing(RpcConnection(call, key, calling=True)) as host:
            host.timeout = patience
            map: Map = host.ask(request, Map)
            return map
    return Map()


def _has_taken_part(path: Path, map: Map) -> bool:
    with suppress(BadInput, OSError):
        return RunFolder(path).run_id() == map.history
    return False


def _is_done_with(path: Path, rank: int, map: Map) -> bool:
    """Whether the cluster has drained the folder's machine, and wants no traces from it."""
    is_out = rank in map.drained and not map.needs(rank)
    return is_out and (state_of(path) is State.NEW or _has_taken_part(path, map))


def _give_back(rank: int, contact: Machine, key: bytes, wait_s: float) -> None:
    """Returns once its address may join again. It keeps a rank for which the leader has heard some host."""
    deadline, map = monotonic() + wait_s, _try_for_map(contact, key, GetMap(), wait_s)
    while map.shards and rank not in (*map.last_lives, *map.drained) and monotonic() < deadline:
        sleep(_CALL_EVERY * (rank in map.draining))
        map = _try_for_map(contact, key, Drain(rank), wait_s)


def _is_ours(path: Path, rank: int, given: Machine | None) -> bool:
    """Many machines may share the folder that it lies in."""
    if not is_used(path) or (info := read_cluster_info(path)).rank != rank or info.machines[rank].drained:
        return False
    if given:
        return str(given) == str(info.machines[rank])
    here = info.place is not None and info.place.is_on_machine_of(Place.of(path))
    return bool(info.machines[rank].joined_in) and here and not in_use([path])


def _own_address(given: Machine | None, others: list[Machine]) -> tuple[str, int]:
    """By default that from which the others are reached, and the first port that is free."""
    addresses = []
    for machine in others:
        with suppress(RunFailed):
            addresses.append(resolve(machine))
    if given:
        take_port([resolve(given), *addresses], 0).close()
        return given.address, given.port
    with socket.socket(type=socket.SOCK_DGRAM) as probe:  # which sends nothing
        probe.connect(max(addresses or [resolve(others[0])], key=lambda its: not its[0].startswith("127.")))
        address = probe.getsockname()[0]
    for port in range(DEFAULT_PORT, DEFAULT_PORT + _PORTS):
        with suppress(OSError, RunFailed), socket.socket(socket.AF_UNIX) as token:
            token.bind(f"\0swapchain-{address}-{port}")  # keeps off another that joins from here just now
            take_port([(address, port), *addresses], 0).close()
            token.detach()
            return address, port
    raise RunFailed(f"no port from {DEFAULT_PORT} on is free; give --address")


def _ask(contact: Machine, key: bytes, request: object, kind: Any, wait_s: float) -> Any:
    deadline = monotonic() + wait_s
    while True:
        try:
            return ask(resolve(contact), key, request, kind, max(wait_s, _CALL_EVERY))
        except WrongKey:
            raise BadInput(
                f"{contact}: has another key; the cluster's is in `key` in any of its folders"
            ) from None
        except OSError as error:
            if monotonic() > deadline:
                raise RunFailed(
                    f"after {wait_s:g} s, {contact} has not let this machine join: {error}"
                ) from None
        sleep(_CALL_EVERY)
