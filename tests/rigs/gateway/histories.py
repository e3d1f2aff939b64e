"""Gives a site a history of events, and resumes a client from it."""

from contextlib import closing

from rigs.gateway.lab import VERDICTS

from swapchain.client_protocol.messages import Void
from swapchain.formats.entries import Summary
from swapchain.gateway.request_index import RequestIndex, Topic

TOPIC = Topic("app", "beech")


def extend(path, first, last, *owner):
    with closing(RequestIndex(path, first > 1, *owner)) as index:
        for cursor in range(first, last + 1):
            index.add_verdict(TOPIC, Void("1", "beech", cursor, f"{cursor:0100}"))
        index.save("beech", Summary())
    return path.read_bytes()


def fault(do, *sites, at_ms=300, more=""):
    return f"{{at_ms={at_ms}, do='{do}', nodes={list(sites)}, for_ms=100{more}}}"


def resume(lab, client, site, peer):
    """Wait until the site is back, and go on from the last verdict that the client heard."""
    lab.until(lambda: client.closed)
    lab.wait(100.5)
    verdicts = client.all(*VERDICTS)
    again = lab.connect(site, after={peer: verdicts[-1]["cursor"]} if verdicts else {})
    again.heard[:0], again._refs = client.heard, client._refs  # or an old answer would pass for a new one
    return again


def history(client):
    return [(e["cursor"], e["type"], e.get("pair"), e.get("position")) for e in client.all(*VERDICTS)]
