"""Live runs with no built-in load, and a stranger who takes a site's port."""

import socket

import pytest
from rigs.cluster.rig import HANG_TIMEOUT, until

from swapchain.client import connect

QUIET = ("--set", "fault=[]", "--set", "duration_ms=1", "--set", "warmup_ms=0", "--speed", "auto")
FEW_CLIENTS = 64
TAKE_FEW_CLIENTS = f"from swapchain.client_protocol import messages\nmessages.MOST_CLIENTS = {FEW_CLIENTS}"


def attach(folder, site="aspen", **options):
    return connect(folder, site, **{"timeout_s": HANG_TIMEOUT, "reconnect_s": HANG_TIMEOUT} | options)


def serve(site, peer, key=None, pairs=1):
    return list(site.follow(site.submit(peer, key, kind="measure", pairs=pairs)))


@pytest.fixture
def quiet(cluster):
    cluster.up(*QUIET)
    return cluster


def take_port(address):
    def attempt():
        try:
            return socket.create_server((address.host, address.port))
        except OSError:
            return None

    server = until(attempt, "the site's port is free")
    server.settimeout(HANG_TIMEOUT)
    return server
