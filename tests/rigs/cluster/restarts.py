"""A cluster that is taken down, and started again from its folder."""

from rigs.cluster.folders import SSH, machines
from rigs.cluster.lab import Lab


class RestartedLab(Lab):
    def __init__(self, path):
        super().__init__(path)
        self.words = "up", "--out", self.out, "--speed", 2, *SSH

    def begin(self, count):
        machines(self, count)
        self.do(*self.words, "scenario.toml", *("--hosts", "hosts") * (count > 1))
        self.ask(1)
        self.do("fault", self.out, "kill", "r", "--for-ms", 10)
        self.ask(1)

    def up(self):
        return self.do(*self.words)

    def down(self):
        assert "Traceback" not in self.do("down", self.out, status=None)
        self.kill_all()  # or a launcher's tunnel would be waited for
        return self.unchecked()
