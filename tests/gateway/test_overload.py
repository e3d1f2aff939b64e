"""Outside clients under overload."""

import pytest
from rigs.gateway.crowds import LARGE, TERMS, cancel_all, queue_up


class Worker:
    """Submits one request after another, and follows the retry hint."""

    def __init__(self, client, name, new_keys):
        self.client, self.name, self.new_keys = client, name, new_keys
        self.keys = self.next_ms = self.read = self.served = 0
        self.ref = self.request = None

    def step(self, now_ms):
        for message in self.client.heard[self.read :]:
            mine = self.ref is not None and message.get("ref") == self.ref
            if mine and message["type"] == "status":
                self.request = message["request"]
            elif mine:
                self.ref, self.next_ms = None, now_ms + message["retry_ms"]
                self.keys += self.new_keys
            elif message["type"] == "ended" and message["request"] == self.request:
                self.ref, self.keys = None, self.keys + 1
                self.served += message["outcome"] == "delivered"
        self.read = len(self.client.heard)
        if self.ref is None and now_ms >= self.next_ms:
            self.ref = self.client.send("submit", key=f"{self.name}-{self.keys}", **TERMS)


@pytest.mark.parametrize(("apps", "new_keys"), [(1, False), (16, False), (16, True)])
def test_clients_that_follow_the_hint_take_turns(make_lab, new_keys, apps):
    lab = make_lab("hardware.endpoint_memories=4")
    clients = [lab.connect("aspen", app=f"app{n}") for n in range(apps)]
    workers = [Worker(clients[n % apps], n, new_keys) for n in range(16)]
    while lab.now_ms < 8000:
        for worker in workers:
            worker.step(lab.now_ms)
        lab.wait(2)
    served = [worker.served for worker in workers]
    assert min(served) >= 1 and max(served) - min(served) <= 1, served
    assert lab.finish().summary.refused > sum(served)


def test_a_drain_refuses_the_requests_that_wait(lab):
    client, refs = queue_up(lab)
    for gateway in lab.gateways.values():
        gateway.refuse_new_requests(int(lab.now_ms * 1000))
    assert lab.until(lambda: client.answer(refs[-1]))["reason"] == "unreachable"


@pytest.mark.parametrize(("site", "peer"), [("aspen", "beech"), ("beech", "aspen")])
def test_a_cancel_ends_a_request_that_waits_and_its_key_does_not_revive_it(lab, site, peer):
    client, refs = queue_up(lab, site, peer)
    cancel = client.send("cancel", peer=peer, key="8")
    ended = lab.until(lambda: client.all("ended"), within_ms=500)[0]
    assert (ended["outcome"], ended["reason"]) == ("failed", "cancelled")
    lab.wait(10)
    assert client.answer(refs[-1])["request"] == client.answer(cancel)["request"] == ended["request"]
    assert not [pair for pair in client.all("delivered") if pair["request"] == ended["request"]]
    assert client.call("submit", key="8", **LARGE | {"peer": peer})["outcome"] == "failed"
    assert cancel_all(lab, client, peer).failed == 9


def test_a_request_that_waits_outlasts_its_connection_and_is_not_made_twice(lab):
    queue_up(lab)[0].close()
    client = lab.connect("aspen")
    again = client.send("submit", key="8", **LARGE)
    lab.wait(100)
    assert client.answer(again) is None
    summary = cancel_all(lab, client)
    assert client.answer(again)["type"] == "status" and (summary.failed, summary.refused) == (9, 0)


@pytest.mark.parametrize("do", ["kill", "wipe"])
@pytest.mark.parametrize("site", ["aspen", "beech"])
def test_requests_that_wait_are_answered_after_a_crash(make_lab, do, site):
    lab = make_lab(f'fault=[{{at_ms=150, do="{do}", nodes=["{site}"], for_ms=20}}]', "duration_ms=200")
    client, refs = queue_up(lab)
    lab.wait(300)
    assert client.closed == (site == "aspen")
    if client.closed:
        client = lab.connect("aspen")
        refs = [client.send("submit", key=str(n), **LARGE) for n in range(9)]
    lab.wait(100)
    assert client.answer(refs[-1]) is None
    summary = cancel_all(lab, client)
    assert all(client.answer(ref)["type"] == "status" for ref in refs) and summary.failed == 9
