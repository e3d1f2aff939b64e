"""Breaks the wires between hosts on loopback. Their calls go through this process, which holds back what is cut."""

import socket
from contextlib import suppress
from itertools import permutations
from threading import Thread
from time import sleep

_DETOUR = """
import os, socket

_own = int(os.environ.get("SLURM_PROCID", -1))
_ranks = {{(address, 7400): rank for rank, address in enumerate({addresses!r}) if -1 < _own != rank}}

def connect(self, address, usual=socket.socket.connect):
    return usual(self, (address[0], 7500 + _own) if address in _ranks else address)

def sendto(self, data, address, usual=socket.socket.sendto):
    cut = os.path.exists(f"{path}/cut-{{_own}}-{{_ranks.get(address)}}")
    return len(data) if cut else usual(self, data, address)

socket.socket.connect, socket.socket.sendto = connect, sendto
"""


class Wires:
    """Make it before the fleet's hosts start."""

    def __init__(self, fleet):
        self._path = fleet.rig.path
        fleet.rig.run_first(_DETOUR.format(path=self._path, addresses=fleet.addresses))
        for caller, callee in permutations(range(len(fleet.addresses)), 2):
            listener = socket.create_server((fleet.addresses[callee], 7500 + caller))
            Thread(target=self._accept, args=(listener, caller, callee), daemon=True).start()

    def cut(self, *wires):
        """Each is a sender and a receiver."""
        for wire in wires:
            self._file(*wire).touch()

    def mend(self):
        for file in self._path.glob("cut-*"):
            file.unlink()

    def _file(self, sender, receiver):
        return self._path / f"cut-{sender}-{receiver}"

    def _accept(self, listener, caller, callee):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection((listener.getsockname()[0], 7400))
            except OSError:
                near.close()
                continue
            Thread(target=self._carry, args=(near, far, self._file(caller, callee)), daemon=True).start()
            Thread(target=self._carry, args=(far, near, self._file(callee, caller)), daemon=True).start()

    def _carry(self, source, sink, cut):
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                while cut.exists():
                    sleep(0.05)
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
