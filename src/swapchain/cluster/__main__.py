"""The entry point of a host that a launcher starts, on its own machine or through ssh.

Its config is the first line of standard input, and a second line interrupts it. It announces on standard output.
Either may close at any time: the run does not depend on its launcher.
"""

import os
import signal
import sys
from contextlib import suppress
from importlib import import_module
from pathlib import Path
from threading import Thread

from msgspec import json

from swapchain import __version__
from swapchain.cluster.config import Drained, Failed, HostConfig, HostEvent, Listening
from swapchain.cluster.host.start import host_for
from swapchain.cluster.own_code import of_this_build
from swapchain.cluster.restart.successor import Restarting, become_successor, inherited_config
from swapchain.errors import BadInput
from swapchain.failures import describe, is_bad_input
from swapchain.files.space import log
from swapchain.hashes import fix_hashes_of_children
from swapchain.logout import outlast_the_login
from swapchain.running_copy import run_from_a_copy


class _LaunchedHost:
    def __init__(self) -> None:
        self._logging = False  # whether standard error is host.log

    def run(self) -> int:
        try:
            self._config = inherited_config() or self._read_config()
            self._logging = self._config.is_successor
            self._config.scenario = of_this_build(self._config.scenario)
            self._config.launched = True
            self._host = host_for(self._config, self._announce)
            Thread(target=self._await_interrupt, daemon=True).start()
            try:
                self._host.run()
            except Restarting as restart:
                become_successor(restart.config)
        except Exception as error:
            self._announce(Failed(describe(error), is_bad_input(error), drained=isinstance(error, Drained)))
            return 1
        return 0

    def _read_config(self) -> HostConfig:
        import_module(
            "swapchain.cluster.shard.kinds"
        )  # for a `run`, whose launcher is still reading its options
        if sys.argv[1:] != [__version__]:
            raise BadInput(f"has swapchain {__version__}, and the launcher has {' '.join(sys.argv[1:])}")
        config = HostConfig.decode(sys.stdin.buffer.readline())
        if (remedy := outlast_the_login()) and config.options.stay_up and config.machines:
            raise BadInput(remedy)  # since its login ends with the command
        return config

    def _await_interrupt(self) -> None:
        if sys.stdin.buffer.read(1):
            self._host.interrupt()

    def _announce(self, event: HostEvent) -> None:
        with suppress(OSError):
            if isinstance(event, Listening) and not self._logging:
                file = Path(self._config.folder) / "host.log"
                os.dup2(os.open(file, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND, 0o644), 2)
                self._logging = True
            elif isinstance(event, Failed) and self._logging:
                log(event.message)
        with suppress(OSError), open(1, "wb", closefd=False) as out:
            # A login's greeting may have left its last line unfinished.
            out.write(b"\n" + json.format(json.encode(event), indent=-1) + b"\n")


fix_hashes_of_children()
run_from_a_copy()
signal.signal(signal.SIGHUP, signal.SIG_IGN)
signal.signal(signal.SIGCHLD, signal.SIG_DFL)
os._exit(_LaunchedHost().run())  # an orderly exit would trip over the thread that is reading standard input
