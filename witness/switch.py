"""Gives each host a network namespace of its own, on one switch, so that real packets can be lost between them.

This process first moves into a user and network namespace of its own. So it needs no privileges, and it changes
nothing of the machine's network.
"""

import ctypes
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

NEW_USER, NEW_NETWORK = 0x10000000, 0x40000000
NOBODY = "02:00:00:00:00:ff"  # an Ethernet address at which packets vanish


class Switch:
    def __init__(self, hosts: int) -> None:
        """Must come before this process has a second thread."""
        maps = {"setgroups": "deny", "uid_map": f"0 {os.getuid()} 1", "gid_map": f"0 {os.getgid()} 1"}
        _libc("unshare", NEW_USER | NEW_NETWORK)
        for name, text in maps.items():
            Path("/proc/self", name).write_text(text)
        self.home = _namespace()
        self.addresses = [f"10.0.0.{rank + 1}" for rank in range(hosts)]
        self.namespaces: list[int] = []
        _ip("link add name switch up type bridge")
        for rank, address in enumerate(self.addresses):
            _libc("unshare", NEW_NETWORK)
            self.namespaces.append(_namespace())
            _ip(
                f"link add name wire type veth peer name port{rank} netns /proc/{os.getpid()}/fd/{self.home}",
                f"address add {address}/24 dev wire",
                "link set dev wire up",
                "link set dev lo up",
            )
            _libc("setns", self.home, NEW_NETWORK)
            _ip(f"link set dev port{rank} master switch up")

    @contextmanager
    def inside(self, rank: int) -> Iterator[None]:
        """Sockets and processes that this thread makes meanwhile are on that machine. Nothing may be awaited."""
        _libc("setns", self.namespaces[rank], NEW_NETWORK)
        try:
            yield
        finally:
            _libc("setns", self.home, NEW_NETWORK)

    def cut(self, losing: set[tuple[int, int]]) -> None:
        """From now on, exactly these senders' packets to these receivers are lost."""
        for rank in range(len(self.addresses)):
            lost = [self.addresses[to] for sender, to in losing if sender == rank]
            with self.inside(rank):
                _ip(
                    "neighbour flush dev wire nud permanent",
                    *(f"neighbour replace {to} lladdr {NOBODY} dev wire nud permanent" for to in lost),
                )


def _libc(name: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments):
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")


def _namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def _ip(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)
