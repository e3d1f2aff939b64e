"""Fills a site's queues with the requests of clients and teams."""

TERMS = {"peer": "beech", "pairs": 20, "deadline_ms": 600}
LARGE = TERMS | {"kind": "measure", "pairs": 2000, "deadline_ms": 60_000}


def queue_up(lab, site="aspen", peer="beech"):
    """Returns a client whose first request is accepted and whose last, with the key 8, waits."""
    client = lab.connect(site)
    refs = [client.send("submit", key=str(n), **LARGE | {"peer": peer}) for n in range(9)]
    lab.wait(100)
    assert client.answer(refs[0])["type"] == "status" and client.answer(refs[-1]) is None
    return client, refs


def cancel_all(lab, client, peer="beech"):
    for n in range(9):
        client.send("cancel", peer=peer, key=str(n))
    lab.wait(500)
    return lab.finish().summary


def member(lab, app, site="aspen", priority=1, connections=2, **fields):
    return lab.connect(site, app=app, limits={"priority": priority, "connections": connections}, **fields)
