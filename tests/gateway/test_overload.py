"""Outside clients under overload."""

import pytest

TERMS = {"peer": "beech", "pairs": 20, "deadline_ms": 600}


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
    client = lab.connect("aspen")
    refs = [
        client.send("submit", key=str(n), **TERMS | {"pairs": 2000, "deadline_ms": 60_000}) for n in range(9)
    ]
    lab.wait(100)
    assert client.answer(refs[0])["type"] == "status" and client.answer(refs[-1]) is None
    for gateway in lab.gateways.values():
        gateway.refuse_new_requests(int(lab.now_ms * 1000))
    assert lab.until(lambda: client.answer(refs[-1]))["reason"] == "unreachable"
