"""A process in which a service carries clients' bytes, so that those never hold the host's council up."""

import subprocess
import sys
from contextlib import suppress
from time import monotonic
from typing import Final

from swapchain.cluster.config import HostConfig
from swapchain.failures import describe
from swapchain.files.space import log

_AGAIN_AFTER: Final = 1.0  # wall seconds


class SideProcess:
    """The module gets the host's folder, and the descriptors of that and of `files`. It ends with its input."""

    def __init__(self, module: str, config: HostConfig, *files: int) -> None:
        self._module, self._config, self._files = module, config, files
        self._process: subprocess.Popen[bytes] | None = None
        self._again_at = 0.0

    def keep_running(self) -> None:
        needed = self._process is None or self._process.poll() is not None
        if needed and self._config.held and monotonic() > self._again_at:
            self._again_at, files = monotonic() + _AGAIN_AFTER, (self._config.held[0], *self._files)
            command = sys.executable, "-P", "-m", self._module, self._config.folder
            try:
                self._process = subprocess.Popen(
                    [*command, *(str(file) for file in files)], stdin=subprocess.PIPE, pass_fds=files
                )
            except OSError as error:
                log(f"the {self._module.rpartition('.')[2]} cannot start just now: {describe(error)}")

    def kill(self) -> None:
        if self._process:
            self._process.kill()
            with suppress(subprocess.TimeoutExpired):  # a successor would never reap it
                self._process.wait(_AGAIN_AFTER)
