"""Where a child of the host prints. A researcher's policy may print, and that must never fail."""

import io
import os
import sys
from contextlib import suppress
from typing import Any

from swapchain.cluster.shard_context import ShardContext


class _Forgiving(io.FileIO):
    """It drops what a closed terminal or a full disk does not take."""

    def write(self, data: Any) -> int:
        with suppress(OSError):
            return super().write(data)
        return len(data)


def redirect_output(context: ShardContext) -> None:
    """To `host.log` if a launcher started the host, since nobody may be reading its pipe."""
    if context.config.launched:
        with suppress(OSError):  # without `pathlib` and `io`, whose pages each node would copy
            log = os.open(f"{context.home.path}/host.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o666)
            os.dup2(log, 1)
            os.dup2(log, 2)
            os.close(log)


def forgive_printing() -> None:
    sys.stdout, sys.stderr = (
        io.TextIOWrapper(_Forgiving(file, "w", closefd=False), errors="backslashreplace", line_buffering=True)
        for file in (1, 2)
    )
