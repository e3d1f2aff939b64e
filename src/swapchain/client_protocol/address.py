"""Where a site listens, and its two secrets: `DIR/gateways/SITE.json`, which only its owner can read.

Any local user can take the port of a site that is down, and hear what a reconnecting client says. So the secrets are
good only for as long as the socket that they were made with is open.
"""

import fcntl
import os
import re
import secrets
import select
import socket
import termios
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from glob import glob
from hashlib import sha256
from pathlib import Path
from threading import Thread
from time import sleep
from typing import Final

import msgspec
from msgspec import Struct

from swapchain.errors import BadInput
from swapchain.files.durable import boot_id, write_durably
from swapchain.files.place import Place
from swapchain.files.presence import exists, is_dir
from swapchain.formats.folder import RunFolder

LOOPBACK: Final = "127.0.0.1"
FROM_TUNNEL: Final = "127.0.0.2"  # a site knows forwarded clients by this source address
FORWARDED: Final = "forwarded"  # the folder, within a host's, for the sites of the other machines
_LONGEST_NAME: Final = 240  # bytes
_BACKLOG: Final = 2048  # all of a site's clients call at once when it has restarted
_LOOK_EVERY: Final = 1.0  # wall seconds
_ACKNOWLEDGED_EVERY: Final = 0.001
_HOST: Final = re.compile(r"host-\d+")


class Address(Struct):
    host: str
    port: int
    token: str  # the client shows it to the site
    proof: str = ""  # the site shows it to the client
    boot_id: str = ""  # of the machine on whose loopback it is
    place: Place | None = None  # of the folder that it was written in


def address_file(folder: Path, site: str) -> Path:
    name = site.replace("%", "%25").replace("/", "%2F")
    if len(os.fsencode(name)) > _LONGEST_NAME:
        name = f"%%{sha256(site.encode()).hexdigest()}"
    return folder / "gateways" / f"{name}.json"


def read_address(folder: Path, site: str) -> Address:
    return msgspec.json.decode(address_file(folder, site).read_bytes(), type=Address)


def find_addresses(folder: Path, site: str, run: str = "") -> Iterator[Address]:
    """Every way to the site from this machine, the most direct first. `run` is by default the folder's.

    The run's other hosts may have their folders here too. On a shared file system, theirs are others' ports.
    """
    folder = folder.absolute()
    yield from _addresses_in(folder, site)
    parent, run = folder.parent if _HOST.fullmatch(folder.name) else folder, run or _run_of(folder)
    names = glob("host-*", root_dir=parent)  # harmless if wrong
    for home in sorted({parent / name for name in names} - {folder}):
        # A folder that has been emptied names no run. Then only the hosts of a run on several machines count.
        if _HOST.fullmatch(home.name) and (_run_of(home) == run if run else is_dir(home / FORWARDED)):
            yield from (address for address in _addresses_in(home, site) if address.boot_id == boot_id())


def _addresses_in(home: Path, site: str) -> Iterator[Address]:
    """A copy of a run's folder has the original's addresses, until its own sites have started."""
    for folder in (home, home / FORWARDED):
        with suppress(OSError, msgspec.DecodeError):
            address, here = read_address(folder, site), Place.of(address_file(folder, site).parent)
            if not (address.place and _run_of(home)) or address.place.matches(here):
                yield address


def _run_of(folder: Path) -> str:
    with suppress(OSError, BadInput, msgspec.DecodeError):
        return RunFolder(folder).run_id()
    return ""


def has_hung_up(client: socket.socket) -> bool:
    """Whether a client has closed its end, though what it sent before may be unread."""
    poll = select.poll()
    poll.register(client, select.POLLRDHUP)
    return bool(poll.poll(0))


def has_heard(client: socket.socket) -> bool:
    """Whether its kernel has acknowledged all that it was sent."""
    return not any(fcntl.ioctl(client, termios.TIOCOUTQ, bytes(4)))


def stays_to_hear(client: socket.socket) -> bool:
    """Waits until the kernel of a client on this machine has acknowledged all that it was sent.

    A closed socket acknowledges nothing. So this shows that the client was still there, whatever it has left unsent.
    """
    while not has_hung_up(client):
        if has_heard(client):
            return True
        sleep(_ACKNOWLEDGED_EVERY)
    return False


def listen(folder: Path, site: str) -> tuple[socket.socket, Address]:
    """The port is new too, so a client that read the file just before finds no site there, and reads it again."""
    with ExitStack() as on_failure:
        server = on_failure.enter_context(socket.create_server((LOOPBACK, 0), backlog=_BACKLOG))
        token, proof = secrets.token_hex(16), secrets.token_hex(16)
        address = Address(LOOPBACK, server.getsockname()[1], token, proof, boot_id())
        _publish(address_file(folder, site), address)
        on_failure.pop_all()
    return server, address


def _publish(file: Path, address: Address) -> None:
    file.parent.mkdir(mode=0o700, exist_ok=True)
    address.place = Place.of(file.parent)
    write_durably(file, msgspec.json.encode(address) + b"\n", 0o600)


def keep_published(folder: Path, addresses: dict[str, Address], within: str = "") -> None:
    """From now on this process writes these sites' files again if they are deleted. Its sockets must stay open.

    `folder` is a held run folder. It may be in the midst of being deleted, so a file must be missed twice.
    """
    files = {address_file(folder / within, site): address for site, address in addresses.items()}

    def watch() -> None:
        while True:
            missed = [file for file in files if not os.path.lexists(file)]  # harmless if wrong
            sleep(_LOOK_EVERY)
            for file in missed:
                with suppress(OSError):
                    if not exists(file) and exists(folder / "scenario.json"):
                        (folder / within).mkdir(exist_ok=True)
                        _publish(file, files[file])

    Thread(target=watch, daemon=True).start()
