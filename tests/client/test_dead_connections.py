"""A connection can die in silence, as when a firewall forgets it, while the site is in reach at the same address."""

import socket
from contextlib import suppress
from threading import Thread

import pytest
from client.test_staying_with_a_run import attach, quiet, serve  # noqa: F401
from msgspec import json
from msgspec.structs import replace

from swapchain.client_protocol.address import address_file, read_address


class Firewall:
    """It stands in the site's address file. The connections whose numbers are `forgotten` carry nothing."""

    def __init__(self, folder, site):
        self.forgotten, self.ends = set(), []
        self._site, self.server = read_address(folder, site), socket.create_server(("127.0.0.1", 0))
        address_file(folder, site).write_bytes(
            json.encode(replace(self._site, port=self.server.getsockname()[1]))
        )
        Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        with suppress(OSError):
            while True:
                ends = self.server.accept()[0], socket.create_connection((self._site.host, self._site.port))
                for way in (ends, ends[::-1]):
                    Thread(target=self._carry, args=(len(self.ends), *way), daemon=True).start()
                self.ends.append(ends)

    def _carry(self, number, source, target):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if number not in self.forgotten:
                    target.sendall(data)


@pytest.fixture
def firewall(quiet):  # noqa: F811
    firewall = Firewall(quiet.out, "aspen")
    yield firewall
    for each in (firewall.server, *(end for ends in firewall.ends for end in ends)):
        with each, suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("forgotten", [{0}, {0, 1}], ids=["the connection", "and the first new one"])
def test_the_client_dials_the_same_address_again(quiet, firewall, forgotten):  # noqa: F811
    with attach(quiet.out) as site:
        request = serve(site, "beech", "k")[0].request
        firewall.forgotten |= forgotten
        assert site.ask("beech", "k").request == request
