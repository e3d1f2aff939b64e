"""The command that starts a host. This module is quick to load, so that a host can load its own in the meantime."""

import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Final

from swapchain import __version__

HOST_ARGUMENTS: Final = ("-P", "-m", "swapchain.cluster", __version__)  # for Python
_ahead: Final[list[subprocess.Popen[bytes]]] = []


def start_host(command: Sequence[str] = (sys.executable, *HOST_ARGUMENTS)) -> subprocess.Popen[bytes]:
    """It does nothing until it has its config. It has its own session, so Ctrl-C and a closed terminal miss it."""
    return subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
        start_new_session=True,
    )  # fmt: skip


@contextmanager
def host_ahead(may_be_wanted: bool) -> Iterator[None]:
    """One for `early_host` to take. A host loads its modules while the command loads its own."""
    if may_be_wanted and not _ahead:
        with suppress(OSError):  # `early_host` meets it too
            _ahead.append(start_host())
    try:
        yield
    finally:
        _end(_ahead)


def _end(hosts: list[subprocess.Popen[bytes]]) -> None:
    while hosts:
        with hosts.pop() as process:
            process.kill()


@contextmanager
def early_host(wanted: bool) -> Iterator[subprocess.Popen[bytes] | None]:
    """A host on this machine, for a launcher that is yet to be made. It is ended if the block fails."""
    process = (_ahead.pop() if _ahead else start_host()) if wanted else None
    _end(_ahead)
    try:
        yield process
    except BaseException:
        _end([process] if process else [])
        raise
