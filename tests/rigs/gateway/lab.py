"""Gateways on real sockets, in a network whose time moves only when a test says so."""

import json
import socket
from select import select

import pytest

from swapchain.audit.check import audit_tables
from swapchain.client_protocol.address import listen, read_address
from swapchain.formats.folder import RunFolder
from swapchain.gateway.server import Gateway
from swapchain.gateway.sockets import Sockets
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.qubits.server import QubitServer
from swapchain.scenario.load import load_scenario
from swapchain.sim.simulation import Simulation

VERDICTS = ("delivered", "void", "ended")


class Lab(Simulation):
    def __init__(self, scenario, path):
        self.path = path
        self.gateways = {}
        self.clients = []
        self.qubit_server = QubitServer(0)
        super().__init__(Planner(Network(scenario)), RunFolder.create(path, scenario, "sim"))

    def on_boot(self, node):
        runtime = self.runtime(node)
        if runtime.site is not None:
            sockets = Sockets(*listen(self.path, self.network.names[node]))
            self.gateways[node] = Gateway(self.path, runtime, sockets, QubitLink(self, node))

    def on_kill(self, node):
        if node in self.gateways:
            self.gateways.pop(node).close()

    @property
    def now_ms(self):
        return self.now / 1000

    def is_up(self, site):
        return (node := self.network.names.index(site)) in self.gateways and self.is_running(node)

    def exchange(self):
        """Let clients and gateways talk, with the clock standing still."""
        for _ in range(200):
            heard = [client.read() for client in self.clients]
            awake = [gateway for node, gateway in self.gateways.items() if self.is_running(node)]
            ready = [gateway for gateway in awake if gateway.has_work()]
            if not ready and not any(heard):
                return
            for node, gateway in self.gateways.items():
                if gateway in ready:
                    with self.acting(node) as runtime:
                        gateway.serve(runtime.clock())

    def until(self, found, within_ms=20_000):
        end = self.now_ms + within_ms
        self.exchange()
        while not (result := found()):
            assert self.now_ms < end, "it never happened"
            self.run_until(self.now + 500, None)
            self.exchange()
        return result

    def wait(self, ms):
        end = self.now_ms + ms
        self.until(lambda: self.now_ms >= end, ms + 1)

    def connect(self, site, hello=True, **fields):
        client = Client(self, read_address(self.path, site))
        self.clients.append(client)
        if hello:
            client.send("hello", **{"token": client.address.token, **fields})
            self.until(lambda: client.heard)
        return client

    def finish(self):
        """Drain and audit. Every promise must have held."""
        self.drain()
        self.close()
        tables = audit_tables(self.folder, 1)
        assert not any(tables.summary.findings.values()), tables.summary.findings
        assert not tables.summary.unchecked
        return tables

    def dismantle(self):
        for closable in (*self.clients, *self.gateways.values()):
            closable.close()


class QubitLink:
    """All of a lab's sites are at one time, so none has to wait for another."""

    def __init__(self, lab, site):
        self.run = lambda steps: lab.qubit_server.run(site, steps)
        self.await_turn = lambda site: True


class Client:
    """Speaks the protocol by hand, and keeps all that it hears."""

    def __init__(self, lab, address):
        self.address = address
        self.heard = []
        self.closed = False
        self.reading = True
        self.sock = socket.create_connection((address.host, address.port))
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._lab = lab
        self._partial = b""
        self._refs = 0

    def read(self):
        if self.closed or not self.reading or not select([self.sock], [], [], 0)[0]:
            return False
        try:
            data = self.sock.recv(1 << 20)
        except ConnectionResetError:
            data = b""
        if not data:
            self.close()
        *lines, self._partial = (self._partial + data).split(b"\n")
        self.heard += map(json.loads, lines)
        return True

    def close(self):
        self.closed = True
        self.sock.close()

    def send(self, type, **fields):
        self._refs += 1
        self.sock.sendall(json.dumps({"type": type, "ref": self._refs, **fields}).encode() + b"\n")
        return self._refs

    def answer(self, ref):
        return next((message for message in reversed(self.heard) if message.get("ref") == ref), None)

    def call(self, type, **fields):
        ref = self.send(type, **fields)
        return self._lab.until(lambda: self.answer(ref))

    def all(self, *types):
        return [message for message in self.heard if message["type"] in types]

    def nth(self, type, number=1):
        self._lab.until(lambda: len(self.all(type)) >= number)
        return self.all(type)[number - 1]


PERFECT = ("hardware.link_fidelity=1", "hardware.coherence_ms=1e9")


@pytest.fixture
def make_lab(tmp_path):
    """The demo network. Its built-in clients ask for `duration_ms`, which is next to nothing unless set."""
    labs = []

    def make(*settings, scenario=None):
        settings = ["duration_ms=1", "warmup_ms=0", "fault=[]", *PERFECT, *settings]
        labs.append(Lab(load_scenario(scenario, settings), tmp_path / f"lab{len(labs)}"))
        return labs[-1]

    yield make
    for lab in labs:
        lab.dismantle()
