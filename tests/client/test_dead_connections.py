"""A connection can die in silence, as when a firewall forgets it, while the site is in reach at the same address."""

import socket
import time
from contextlib import suppress
from itertools import takewhile
from threading import Thread

import pytest
from msgspec import json
from msgspec.structs import replace
from rigs.client.quiet_runs import (
    attach,
    serve,
)
from rigs.cluster.rig import until

from swapchain.client import Delivered
from swapchain.client_protocol.address import address_file, read_address


class Firewall:
    """It stands in the site's address file. The connections whose numbers are `forgotten` carry nothing."""

    def __init__(self, folder, site):
        self.forgotten, self.ends = set(), []
        self.held = []  # what the forgotten connections did not carry, and to where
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
                else:
                    self.held.append((target, data))


@pytest.fixture
def firewall(quiet):
    firewall = Firewall(quiet.out, "aspen")
    yield firewall
    for each in (firewall.server, *(end for ends in firewall.ends for end in ends)):
        with each, suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("forgotten", [{0}, {0, 1}], ids=["the connection", "and the first new one"])
def test_the_client_dials_the_same_address_again(quiet, firewall, forgotten):
    with attach(quiet.out) as site:
        request = serve(site, "beech", "k")[0].request
        firewall.forgotten |= forgotten
        assert site.ask("beech", "k").request == request


def test_no_event_comes_twice_if_the_old_connection_speaks_and_ends_just_then(quiet, firewall):
    with attach(quiet.out) as site, attach(quiet.out, "beech") as other:
        firewall.forgotten.add(0)
        request = other.submit("aspen", kind="measure", pairs=50)
        until(lambda: len(firewall.ends) > 1, "the client has dialled again")
        time.sleep(0.3)  # the new connection is welcomed
        old = firewall.ends[0][0]
        with suppress(OSError):  # on a slow machine the client has left it by now
            old.sendall(b"".join(data for target, data in firewall.held if target is old))
            old.shutdown(socket.SHUT_RDWR)
        list(other.follow(request))
        last = site.submit("beech", kind="measure").request
        events = list(takewhile(lambda event: event.request != last, site.events()))
        pairs = [event.pair for event in events if isinstance(event, Delivered)]
        assert len(pairs) == len(set(pairs)) == 50
