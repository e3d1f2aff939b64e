"""A rig whose commands see a small file system of their own, which a test can really fill."""

import os
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from rigs.cluster.rig import SWAPCHAIN, Rig, until

ROOMY = 2 << 30  # bytes, which take no memory until they are written
LEFT_TO_FILL = 8 << 20


class SmallDiskRig(Rig):
    """The commands find the disk at `disk`, in a mount namespace. The test finds a path of theirs at `seen(path)`.

    The disk is roomy except from `fill` to `make_room`, so that a fast cluster does not fill it ahead of the test.
    """

    def __init__(self, path, kind="tmpfs"):
        super().__init__(path)
        self.disk = path / "disk"
        self.out = self.disk / "out"
        self.disk.mkdir()
        self._filler = self.disk / "filler"
        mount = f'mount -t {kind} -o size={ROOMY} small "$0" && echo mounted && exec cat'
        self._holder = subprocess.Popen(
            ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, self.disk],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
        )  # fmt: skip
        if (text := self._holder.stdout.readline()) != "mounted\n":
            self._holder.communicate()
            pytest.skip(f"this machine allows no {kind} of a test's own: {text}")
        self._enter = [
            "nsenter",
            f"--target={self._holder.pid}",
            "--user",
            "--mount",
            "--preserve-credentials",
        ]

    def start(self, *arguments, **environment):
        process = subprocess.Popen(
            [*self._enter, *SWAPCHAIN, *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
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
        disk, filler = self.seen(self.disk), self.seen(self._filler)
        if not filler.exists():
            until(lambda: self.resize(shutil.disk_usage(disk).used + LEFT_TO_FILL), "the disk has shrunk")
        with filler.open("ab", buffering=0) as file:
            with suppress(OSError):
                while True:
                    file.write(bytes(1 << 16))
            file.truncate(os.fstat(file.fileno()).st_size - leaving)

    def make_room(self):
        assert self.resize(ROOMY)
        self.seen(self._filler).unlink()

    def dismantle(self):
        super().dismantle()
        self._holder.communicate()

    def resize(self, size):
        """False if more than that is in use by now."""
        remount = ["mount", "--options-mode=ignore", "-o", f"remount,size={size}", self.disk]
        return subprocess.run([*self._enter, *remount]).returncode == 0
