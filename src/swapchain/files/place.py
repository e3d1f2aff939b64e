"""Where a folder is, which tells it from a copy of it."""

import os
import socket
from contextlib import suppress
from functools import cache
from pathlib import Path

from msgspec import Struct

from swapchain.files.durable import boot_id
from swapchain.files.presence import exists, matching


class Place(Struct):
    machine: str
    path: bytes
    boot: str
    device: int
    inode: int
    cards: frozenset[str] = frozenset()  # the machine's network cards, by their permanent addresses

    @classmethod
    def of(cls, path: Path) -> "Place":
        found = path.stat()
        machine, name = socket.gethostname(), os.fsencode(path.resolve())
        return cls(machine, name, boot_id(), found.st_dev, found.st_ino, _network_cards())

    def token(self) -> str:
        """No copy or snapshot has the same. Nor has this folder, once its machine has been rebooted."""
        return f"{self.boot} {self.device} {self.inode}"

    def is_same_file(self, other: "Place") -> bool:
        """A folder may be renamed, or mounted elsewhere. A device has its number only on one machine, for one boot."""
        return self.inode == other.inode and (self.device == other.device or self.boot != other.boot)

    def is_on_machine_of(self, other: "Place") -> bool:
        """A clone has its original's name, but needs a network card of its own."""
        has_a_card = not self.cards or not self.cards.isdisjoint(other.cards)
        return self.boot == other.boot or (self.machine == other.machine and has_a_card)

    def matches(self, other: "Place") -> bool:
        """It may also have been restored under its name."""
        return self.is_same_file(other) or (self.machine, self.path) == (other.machine, other.path)


@cache
def _network_cards() -> frozenset[str]:
    """Without the interfaces that are only software, or that draw an address at each boot."""
    addresses = set()
    for card in matching(Path("/sys/class/net"), "*", skip_forbidden=True):
        with suppress(OSError):
            if exists(card / "device") and int((card / "addr_assign_type").read_text()) == 0:
                addresses.add((card / "address").read_text().strip())
    return frozenset(addresses)
