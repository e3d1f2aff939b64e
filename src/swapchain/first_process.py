"""What a command owes to a container whose first process it is. This module is quick to load."""

import os
import signal
from typing import Final, NoReturn

_AWAITED: Final = {signal.SIGCHLD, signal.SIGHUP, signal.SIGINT, signal.SIGTERM}
_FROM_A_TERMINAL: Final = signal.SIGINT, 0x80  # Linux's SI_KERNEL


def leave_a_reaper_if_first() -> None:
    """The command then goes on in a child. Call it before any thread is started.

    The first process inherits every orphan, such as the nodes of a shard that has ended, and must wait for each.
    The command cannot do that itself, since it would take its own children's statuses from those who expect them.
    """
    if os.getpid() == 1:
        blocked = signal.pthread_sigmask(signal.SIG_BLOCK, _AWAITED)
        if command := os.fork():
            _reap_until(command)
        signal.pthread_sigmask(signal.SIG_SETMASK, blocked)


def _reap_until(command: int) -> NoReturn:
    """Passes signals on to it, but for a terminal's Ctrl-C, which it has had too. Ends with its status."""
    while True:
        got = signal.sigwaitinfo(_AWAITED)
        if got.si_signo != signal.SIGCHLD and (got.si_signo, got.si_code) != _FROM_A_TERMINAL:
            os.kill(command, got.si_signo)
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            if ended[0] == command:
                status = os.waitstatus_to_exitcode(ended[1])
                os._exit(status if status >= 0 else 128 - status)
