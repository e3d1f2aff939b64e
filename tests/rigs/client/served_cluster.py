"""A live cluster with a site for a client to call."""

import subprocess

from rigs.cluster.rig import Rig


class ServedCluster(Rig):
    """A cluster that stays up, and the programs that attach to it."""

    def up(self, *arguments):
        self.do("up", *arguments, "--out", self.out)

    def fault(self, action, node, for_ms):
        self.do("fault", self.out, action, node, "--for-ms", for_ms)

    def down(self):
        """The audit's summary. The command fails unless every promise held."""
        self.do("down", self.out)
        return self.summary()

    def attach(self, *command):
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        self._started.append(
            subprocess.Popen(list(map(str, command)), text=True, env=self.environment, **pipes)
        )
        return self._started[-1]
