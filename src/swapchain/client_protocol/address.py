"""Where a site listens, and its two secrets: `DIR/gateways/SITE.json`, which only its owner can read.

Any local user can take the port of a site that is down, and hear what a reconnecting client says. So the secrets are
good only for as long as the socket that they were made with is open.
"""

import os
import secrets
import socket
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Final

import msgspec
from msgspec import Struct

from swapchain.files.durable import boot_id, write_durably

LOOPBACK: Final = "127.0.0.1"
FORWARDED: Final = "forwarded"  # the folder, within a host's, for the sites of the other machines


class Address(Struct):
    host: str
    port: int
    token: str  # the client shows it to the site
    proof: str = ""  # the site shows it to the client
    boot_id: str = ""  # of the machine on whose loopback it is


def address_file(folder: Path, site: str) -> Path:
    name = os.fsencode(site.replace("%", "%25").replace("/", "%2F"))[:240]
    return folder / "gateways" / f"{os.fsdecode(name)}.json"


def read_address(folder: Path, site: str) -> Address:
    return msgspec.json.decode(address_file(folder, site).read_bytes(), type=Address)


def find_addresses(folder: Path, site: str) -> Iterator[tuple[Address, bool]]:
    """Every way to the site from this machine, the most direct first, and whether it is the folder's own.

    The run's other hosts may have their folders here too. On a shared file system, theirs are others' ports.
    """
    parent = folder.absolute().parent if folder.absolute().match("host-*") else folder
    for home in (folder, *sorted(set(parent.glob("host-*")) - {folder.absolute()})):
        for place in (home, home / FORWARDED):
            with suppress(OSError):
                address = read_address(place, site)
                if home is folder or address.boot_id == boot_id():
                    yield address, home is folder


def listen(folder: Path, site: str) -> tuple[socket.socket, Address]:
    """The port is new too, so a client that read the file just before finds no site there, and reads it again."""
    with ExitStack() as on_failure:
        server = on_failure.enter_context(socket.create_server((LOOPBACK, 0)))
        address = Address(
            LOOPBACK, server.getsockname()[1], secrets.token_hex(16), secrets.token_hex(16), boot_id()
        )
        file = address_file(folder, site)
        file.parent.mkdir(mode=0o700, exist_ok=True)
        write_durably(file, msgspec.json.encode(address) + b"\n", 0o600)
        on_failure.pop_all()
    return server, address
