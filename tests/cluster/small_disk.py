"""A rig whose commands see a small file system of their own, which a test can really fill."""

import os
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from cluster.rig import SWAPCHAIN, Rig


class SmallDiskRig(Rig):
    """The commands find the disk at `disk`, in a mount namespace. The test finds a path of theirs at `seen(path)`."""

    def __init__(self, path):
        super().__init__(path)
        self.disk = path / "disk"
        self.out = self.disk / "out"
        self.disk.mkdir()
        mount = 'mount -t tmpfs -o size=96m small "$0" && echo mounted && exec cat'
        self._holder = subprocess.Popen(
            ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, self.disk],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
        )  # fmt: skip
        if (words := self._holder.stdout.readline()) != "mounted\n":
            self._holder.communicate()
            pytest.skip(f"this machine allows no tmpfs of a test's own: {words}")

    def start(self, *arguments, **environment):
        enter = ["nsenter", f"--target={self._holder.pid}", "--user", "--mount", "--preserve-credentials"]
        process = subprocess.Popen(
            [*enter, *SWAPCHAIN, *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
            text=True, env=self.environment | environment,
        )  # fmt: skip
        self._started.append(process)
        return process

    def seen(self, path):
        return Path(f"/proc/{self._holder.pid}/root{path}")

    def summary(self, folder=None):
        return super().summary(self.seen(folder or self.out))

    def log(self):
        return self.seen(self.out / "host.log").read_text()

    def fill(self, leaving=0):
        with self.seen(self.disk / "filler").open("ab", buffering=0) as file:
            with suppress(OSError):
                while True:
                    file.write(bytes(1 << 16))
            file.truncate(os.fstat(file.fileno()).st_size - leaving)

    def make_room(self):
        self.seen(self.disk / "filler").unlink()

    def dismantle(self):
        super().dismantle()
        self._holder.communicate()
