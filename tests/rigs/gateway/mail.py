"""Sends and reads messages between programs."""

from base64 import b64decode, b64encode


def send(client, peer, text):
    return client.call("send", peer=peer, data=b64encode(str(text).encode()).decode())


def receive(client, peer):
    answer = client.call("receive", peer=peer)
    return answer.get("reason") or b64decode(answer["data"]).decode()


def strike(do, *nodes, at_ms=600):
    return f"{{at_ms={at_ms}, do='{do}', nodes={list(nodes)}, for_ms=50}}"


def read_and_leave(lab, count):
    reader = lab.connect("fern")
    got = [receive(reader, "aspen") for _ in range(count)]
    reader.call("withdraw", peer="aspen")
    reader.close()
    return got
