"""The hosts file, and a machine's place in it."""

import os
import re
import shlex
import socket
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Final

from msgspec import json

from swapchain.cluster.config import Machine
from swapchain.cluster.net.rpc import Address
from swapchain.errors import BadInput, RunFailed
from swapchain.files.durable import read_json, write_durably
from swapchain.files.presence import exists
from swapchain.files.space import succeeds

DEFAULT_PORT: Final = 7400
# MPI's come first: what `mpirun` starts inside a Slurm job inherits the job script's SLURM_PROCID.
_RANKS: Final = ("OMPI_COMM_WORLD_RANK", "PMIX_RANK", "PMI_RANK", "MV2_COMM_WORLD_RANK", "SLURM_PROCID")
_ADDRESSES: Final = "addresses.json"
_FORM: Final = "write ADDRESS[:PORT] [cores=N] [zone=NAME] [ssh=DESTINATION] [python=PATH]"


def read_machines(path: Path) -> tuple[Machine, ...]:
    try:
        lines = path.read_text("utf-8-sig").splitlines()
    except (OSError, UnicodeError) as error:
        raise BadInput(f"{path}: cannot be read: {error}") from None
    machines: list[Machine] = []
    for number, line in enumerate(lines, 1):
        try:
            if fields := shlex.split(line, comments=True):
                machine = _machine(fields)
                _check_ports(machine, (m for m in machines if m.address.lower() == machine.address.lower()))
                machines.append(machine)
        except ValueError as error:
            raise BadInput(f"{path}, line {number}: {error}") from None
    if not machines:
        raise BadInput(f"{path}: lists no machine; {_FORM}")
    if len({"cores=" in line.partition("#")[0] for line in lines if line.partition("#")[0].strip()}) > 1:
        raise BadInput(f"{path}: give cores= for every machine or for none")
    if len({bool(machine.zone) for machine in machines}) > 1:
        raise BadInput(f"{path}: give zone= for every machine or for none")
    return tuple(machines)


def refuse_aliases(machines: tuple[Machine, ...], rank: int) -> None:
    """For a host, since only there does it show which other names and addresses lead to its machine."""
    found, members = {}, [machine for machine in machines if not machine.drained]
    for machine in members:
        with suppress(RunFailed):
            found[machine] = resolve(machine)[0]
    own = found.pop(machines[rank], None)
    on_every_address = len(found) == len(members) - 1 and own and not _are_private([own, *found.values()])
    here = (m for m, address in found.items() if address == own or (on_every_address and _is_local(address)))
    try:
        _check_ports(machines[rank], here)
    except ValueError as error:
        raise BadInput(f"the hosts file names one machine in two ways: {error}") from None


def _is_local(address: str) -> bool:
    """Nothing is sent. The way to one of a machine's own addresses starts from that address."""
    with suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect((address, DEFAULT_PORT))
        return _are_private([address]) or probe.getsockname()[0] == address
    return False


def _are_private(addresses: Iterable[str]) -> bool:
    return all(address.startswith("127.") for address in addresses)


def _check_ports(machine: Machine, neighbours: Iterable[Machine]) -> None:
    for other in neighbours:
        if other.port == machine.port:
            clash = "is listed twice" if str(other) == str(machine) else f"clashes with {other}"
            raise ValueError(f"{machine} {clash}; two hosts on one machine need different ports")


def _machine(fields: list[str]) -> Machine:
    address, colon, port = fields[0].partition(":")
    if not address or address.startswith("-") or {"=", "@"} & set(address):
        raise ValueError(f"{fields[0]!r} is not an address; {_FORM}")
    if colon and not (port.isdecimal() and 0 < int(port) < 65535):
        raise ValueError(f"{port!r} is not a port")
    settings = {"cores": "1", "zone": "", "ssh": "", "python": ""}
    for field in fields[1:]:
        key, _, value = field.partition("=")
        if key not in settings or not value:
            raise ValueError(f"{field!r} is not understood; {_FORM}")
        settings[key] = value
    cores = settings["cores"]
    if not cores.replace(".", "", 1).isdecimal() or not float(cores):
        raise ValueError(f"cores={cores} is not a positive number")
    return Machine(
        address, int(port or DEFAULT_PORT), float(cores), settings["ssh"], settings["python"],
        zone=settings["zone"] and _zone(settings["zone"]),
    )  # fmt: skip


def _zone(name: str) -> str:
    if not re.fullmatch(r"\w[\w.:/-]*", name):
        raise ValueError(f"{name!r} is not a zone's name, which has letters, digits and . : / _ -")
    return name


def read_zone(text: str | None) -> str:
    try:
        return "" if text is None else _zone(text)
    except ValueError as error:
        raise BadInput(f"--zone: {error}") from None


def read_address(option: str, text: str) -> Machine:
    try:
        return _machine([text])
    except ValueError:
        raise BadInput(f"{option}: {text!r} is not of the form ADDRESS[:PORT]") from None


def find_rank(given: int | None, machines: tuple[Machine, ...]) -> int:
    variable = next((name for name in _RANKS if name in os.environ), None)
    if given is not None:
        source, text = "--rank", str(given)
    elif variable is not None:
        source, text = variable, os.environ[variable]
    else:
        raise BadInput(f"give --rank, or start this under Slurm or MPI, which set one of {', '.join(_RANKS)}")
    if not text.isdecimal() or int(text) >= len(machines):
        raise BadInput(f"{source} is {text}, but the hosts file has the ranks 0 to {len(machines) - 1}")
    return int(text)


def resolve(machine: Machine) -> Address:
    try:
        return socket.gethostbyname(machine.address), machine.port
    except (OSError, UnicodeError) as error:
        raise RunFailed(f"machine {machine.address} has no IPv4 address: {error}") from None


def resolve_all(machines: tuple[Machine, ...], folder: Path) -> list[Address]:
    """As `addresses_of`, and notes them in the folder."""
    addresses = addresses_of(machines, folder)
    named = {
        m.address: address
        for m, (address, _) in zip(machines, addresses, strict=True)
        if m.address != address
    }
    if named != _last_addresses(folder):
        succeeds(lambda: write_durably(folder / _ADDRESSES, json.encode(named)))
    return addresses


def addresses_of(machines: tuple[Machine, ...], folder: Path) -> list[Address]:
    """A lost machine's name may go with it. It then has the address that it last had, by this host's folder."""
    addresses, last = [], _last_addresses(folder)
    for machine in machines:
        try:
            addresses.append(resolve(machine))
        except RunFailed:
            if machine.address not in last and not machine.drained:
                raise
            addresses.append((last.get(machine.address, "127.0.0.1"), machine.port))
    return addresses


def _last_addresses(folder: Path) -> dict[str, str]:
    """By name. A damaged file counts as a lost one."""
    with suppress(BadInput):
        if exists(folder / _ADDRESSES):
            return read_json(folder / _ADDRESSES, dict[str, str])
    return {}


def take_port(hosts: list[Address], rank: int) -> socket.socket:
    """On loopback if all hosts are. Otherwise on every address: a machine may not know which the others use."""
    private = _are_private(address for address, _ in hosts)
    address, number = hosts[rank]
    try:
        return socket.create_server((address if private else "0.0.0.0", number), backlog=1024)
    except OSError as error:
        raise RunFailed(f"cannot take port {number}: {os.strerror(error.errno or 0)}") from None
