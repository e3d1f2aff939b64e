"""Where a site listens, and its token: `DIR/gateways/SITE.json`, which only its owner can read."""

import os
import socket
from pathlib import Path
from typing import Final

import msgspec
from msgspec import Struct

from swapchain.files.durable import write_durably

LOOPBACK: Final = "127.0.0.1"


class Address(Struct):
    host: str
    port: int
    token: str


def address_file(folder: Path, site: str) -> Path:
    name = os.fsencode(site.replace("%", "%25").replace("/", "%2F"))[:240]
    return folder / "gateways" / f"{os.fsdecode(name)}.json"


def read_address(folder: Path, site: str) -> Address:
    return msgspec.json.decode(address_file(folder, site).read_bytes(), type=Address)


def listen(folder: Path, site: str) -> tuple[socket.socket, str]:
    """A site's socket and token. They are the ones that it had before, unless its port has been taken."""
    try:
        address = read_address(folder, site)
        return socket.create_server((LOOPBACK, address.port)), address.token
    except (OSError, msgspec.DecodeError):
        # Whoever has the old port may have been sent the old token, so that changes too.
        server = socket.create_server((LOOPBACK, 0))
        address = Address(LOOPBACK, server.getsockname()[1], os.urandom(16).hex())
        file = address_file(folder, site)
        file.parent.mkdir(mode=0o700, exist_ok=True)
        write_durably(file, msgspec.json.encode(address) + b"\n", 0o600)
        return server, address.token
