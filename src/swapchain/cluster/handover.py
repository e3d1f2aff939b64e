"""A host that takes up a takeover executes itself again, and hands its config over in a file with no name."""

import os
import sys
from time import sleep
from typing import Final, NoReturn

from swapchain.cluster.clock.shared import memory_file
from swapchain.cluster.config import HostConfig
from swapchain.errors import RunFailed
from swapchain.failures import describe
from swapchain.files.space import in_trouble, is_passing, log

_VARIABLE: Final = "SWAPCHAIN_HANDOVER"  # has the file's descriptor
_AGAIN_AFTER: Final = 1.0  # wall seconds


def hand_over(config: HostConfig) -> NoReturn:
    with open(memory_file(), "w+b") as file:
        file.write(config.encode())
        file.seek(0)
        os.set_inheritable(file.fileno(), True)
        environment = os.environ | {_VARIABLE: str(file.fileno())}
        os.execve(sys.executable, [sys.executable, *config.command], environment)


def outlasts(config: HostConfig, error: Exception) -> bool:
    """Whether a host that could not start is to try again. One that was up before a takeover waits for its disk."""
    if config.handover is None or not (is_passing(error) or (isinstance(error, RunFailed) and in_trouble())):
        return False
    log(f"this host cannot start again yet, and keeps trying: {describe(error)}")
    sleep(_AGAIN_AFTER)
    return True


def starts_again() -> bool:
    """Until `handed_over` is called."""
    return _VARIABLE in os.environ


def handed_over() -> HostConfig | None:
    if not starts_again():
        return None
    with open(int(os.environ.pop(_VARIABLE)), "rb") as file:
        return HostConfig.decode(file.read())
