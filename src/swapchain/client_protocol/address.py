"""Where a site listens, and its two secrets: `DIR/gateways/SITE.json`, which only its owner can read.

Any local user can take the port of a site that is down, and hear what a reconnecting client says. So the secrets are
good only for as long as the socket that they were made with is open.
"""

import os
import secrets
import socket
from contextlib import ExitStack
from pathlib import Path
from typing import Final

import msgspec
from msgspec import Struct

from swapchain.files.durable import write_durably

LOOPBACK: Final = "127.0.0.1"


class Address(Struct):
    host: str
    port: int
    token: str  # the client shows it to the site
    proof: str = ""  # the site shows it to the client


def address_file(folder: Path, site: str) -> Path:
    name = os.fsencode(site.replace("%", "%25").replace("/", "%2F"))[:240]
    return folder / "gateways" / f"{os.fsdecode(name)}.json"


def read_address(folder: Path, site: str) -> Address:
    return msgspec.json.decode(address_file(folder, site).read_bytes(), type=Address)


def listen(folder: Path, site: str) -> tuple[socket.socket, Address]:
    """The port is new too, so a client that read the file just before finds no site there, and reads it again."""
    with ExitStack() as on_failure:
        server = on_failure.enter_context(socket.create_server((LOOPBACK, 0)))
        address = Address(LOOPBACK, server.getsockname()[1], secrets.token_hex(16), secrets.token_hex(16))
        file = address_file(folder, site)
        file.parent.mkdir(mode=0o700, exist_ok=True)
        write_durably(file, msgspec.json.encode(address) + b"\n", 0o600)
        on_failure.pop_all()
    return server, address
