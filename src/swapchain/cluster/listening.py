"""What one `--listen` means on each machine."""

import socket
from pathlib import Path
from typing import Final, NamedTuple

from msgspec import json

from swapchain.client_protocol.remote import join_address, split_address
from swapchain.cluster.config import HostConfig, Machine
from swapchain.errors import BadInput
from swapchain.files.durable import read_json, write_durably
from swapchain.files.presence import exists

_EVERY_ADDRESS: Final = "0.0.0.0", "::"
_LAST: Final = "listen.json"  # in the folder that `up` was given

Listen = tuple[str, int]


class OwnAddress(NamedTuple):
    bound: str
    name: str  # that clients are told
    port: int


def own_address(config: HostConfig) -> OwnAddress:
    """Any machine's address stands for each one's own. A launcher's hosts on one machine take successive ports."""
    assert config.listen
    host, port = config.listen
    if config.alone:
        return OwnAddress(host, socket.gethostname() if host in _EVERY_ADDRESS else host, port)
    own = config.machines[config.rank].address
    if config.launched:
        port += sum(machine.address == own for machine in config.machines[: config.rank])
    if not _is_for_all(host, config.machines):
        return OwnAddress(host, host, port)
    return OwnAddress(host if host in _EVERY_ADDRESS and not own.startswith("127.") else own, own, port)


def check_for_all(listen: Listen, machines: tuple[Machine, ...]) -> None:
    if machines and not _is_for_all(listen[0], machines):
        raise BadInput(
            f"--listen: every machine listens, so give 0.0.0.0:{listen[1]} for all their addresses, "
            f"or {machines[0].address}:{listen[1]} for those in the hosts file"
        )


def _is_for_all(host: str, machines: tuple[Machine, ...]) -> bool:
    return host in (*_EVERY_ADDRESS, *(machine.address.lower() for machine in machines))


def read_last(path: Path) -> Listen | None:
    return split_address(read_json(path / _LAST, str)) if exists(path / _LAST) else None


def write_last(path: Path, listen: Listen | None) -> None:
    if listen:
        write_durably(path / _LAST, json.encode(join_address(*listen)))
    else:
        (path / _LAST).unlink(missing_ok=True)
