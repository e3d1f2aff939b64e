"""Where a folder is, which tells it from a copy of it."""

import os
import socket
from pathlib import Path

from msgspec import Struct

from swapchain.files.durable import boot_id


class Place(Struct):
    machine: str
    path: bytes
    boot: str
    device: int
    inode: int

    @classmethod
    def of(cls, path: Path) -> "Place":
        found = path.stat()
        return cls(socket.gethostname(), os.fsencode(path.resolve()), boot_id(), found.st_dev, found.st_ino)

    def token(self) -> str:
        """No copy or snapshot has the same. Nor has this folder, once its machine has been rebooted."""
        return f"{self.boot} {self.device} {self.inode}"

    def is_same_file(self, other: "Place") -> bool:
        """A folder may be renamed, or mounted elsewhere. A device has its number only on one machine, for one boot."""
        return self.inode == other.inode and (self.device == other.device or self.boot != other.boot)

    def is_on_machine_of(self, other: "Place") -> bool:
        return self.machine == other.machine or self.boot == other.boot

    def matches(self, other: "Place") -> bool:
        """It may also have been restored under its name."""
        return self.is_same_file(other) or (self.machine, self.path) == (other.machine, other.path)
