"""Keeps a process that is to stay up alive on a machine whose systemd ends all of a login's processes at logout.

That is `KillUserProcesses=yes` in logind.conf. It goes by control group, so a session of one's own does not help.
The process must move to a scope of the user's own systemd, which outlives the last login only if the user *lingers*.
"""

import getpass
import json
import os
import re
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Any, Final

_CONTROL_GROUPS: Final = Path("/proc/self/cgroup")
_TIMEOUT: Final = 10.0  # wall seconds
_LOGIND: Final = "org.freedesktop.login1"
_SYSTEMD: Final = "org.freedesktop.systemd1"


def outlast_the_login() -> str:
    """Call it before any child is started. Returns what the user must do, if a logout would still end this process."""
    if not _logout_kills():
        return ""
    unit = f"swapchain-{os.getpid()}.scope", "fail", "1", "PIDs", "au", "1", str(os.getpid()), "0"
    start = _SYSTEMD, "/org/freedesktop/systemd1", f"{_SYSTEMD}.Manager", "StartTransientUnit"
    moved = _busctl("--user", "call", *start, "ssa(sv)a(sa(sv))", *unit)
    lingers = _busctl(
        "get-property", _LOGIND, "/org/freedesktop/login1/user/self", f"{_LOGIND}.User", "Linger"
    )
    if moved and lingers == [True]:
        return ""
    remedy = (
        "start `swapchain host` as a service" if lingers == [True] else "give `loginctl enable-linger` there"
    )
    return f"this machine ends a user's processes at logout, by KillUserProcesses in logind.conf; {remedy}"


def _logout_kills() -> bool:
    with suppress(OSError, ValueError, KeyError):
        if re.search(r"/session-[^/]+\.scope$", _CONTROL_GROUPS.read_text(), re.MULTILINE):
            names = "KillUserProcesses", "KillOnlyUsers", "KillExcludeUsers"
            kills, only, excluded = _busctl(
                "get-property", _LOGIND, "/org/freedesktop/login1", f"{_LOGIND}.Manager", *names
            )
            user = getpass.getuser()
            return user not in (excluded or ["root"]) and bool(user in only if only else kills)
    return False


def _busctl(*words: str) -> list[Any]:
    """The value in each line of its answer. There are none if it fails."""
    with suppress(OSError, ValueError, subprocess.SubprocessError):
        command = "busctl", "--json=short", *words
        lines = subprocess.check_output(
            command, stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL, timeout=_TIMEOUT
        )
        return [json.loads(line)["data"] for line in lines.splitlines()]
    return []
