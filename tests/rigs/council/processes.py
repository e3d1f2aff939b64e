"""Starts, kills and watches the processes of `real_host.py`."""

import json
import secrets
import subprocess
import sys
from threading import Thread

from rigs import TESTS
from rigs.cluster.rig import Rig, until

PORT = 7400


class Hosts:
    def __init__(self, path, count):
        self.path, self.ranks = path, range(count)
        self.rig = Rig(path)
        self.addresses = self.rig.write_hosts(count)
        self.key = secrets.token_hex(16)
        self.processes, self.shown = {}, {}
        self._wishes = 0

    def folder(self, rank):
        return self.path / f"host-{rank}"

    def start(self, *ranks, key=None):
        for rank in ranks:
            arguments = rank, self.folder(rank), key or self.key, PORT, *self.addresses
            with (self.path / f"errors-{rank}").open("a") as errors:
                process = self.processes[rank] = subprocess.Popen(
                    [sys.executable, "-m", "rigs.council.real_host", *map(str, arguments)], cwd=TESTS,
                    stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors, text=True,
                )  # fmt: skip
            shown = self.shown[rank] = {}
            Thread(target=self._watch, args=(process, shown), daemon=True).start()

    def kill(self, *ranks):
        for rank in ranks:
            self.processes[rank].kill()
        for rank in ranks:
            process = self.processes.pop(rank)
            process.wait()
            process.stdin.close()

    def until(self, ranks=None, **expected):
        def holds():
            return all(expected.items() <= self.shown[rank].items() for rank in ranks or self.processes)

        until(holds, f"{ranks or 'all'} showed {expected}")

    def wish(self, rank, ballast=0, ranks=None):
        """Returns once all have the leader's decision on it."""
        self._wishes += 1
        print(self._wishes, ballast, file=self.processes[rank].stdin, flush=True)
        for each in ranks or self.processes:
            until(
                lambda each=each: self.shown[each].get("granted", {}).get(str(rank)) == self._wishes,
                "it was granted",
            )
        return self.shown[rank]["granted"]

    def leader(self):
        return until(
            lambda: [r for r in self.processes if self.shown[r].get("leader") == r],
            "one led",
        )[0]

    def errors(self, rank):
        return (self.path / f"errors-{rank}").read_text()

    @staticmethod
    def _watch(process, shown):
        with process.stdout:
            for line in process.stdout:
                if line.endswith("\n"):
                    shown.update(json.loads(line))
