"""The limit on a connection's unanswered commands, at a real site."""

from collections import Counter

from rigs.client.bare import Bare
from rigs.client.quiet_runs import QUIET, attach

from swapchain.client_protocol.messages import MOST_WAITING


def test_past_the_limit_each_command_is_still_answered_once(cluster):
    cluster.up(*QUIET)
    with Bare(cluster.out, "aspen") as client:
        terms = {"peer": "fern", "key": "k", "kind": "measure"}
        request = client.call("submit", **terms)["request"]
    cluster.do("fault", cluster.out, "kill", "fern")
    cluster.fault("kill", "aspen", 10)
    with attach(cluster.out) as site:  # which waits for the restart
        site.submit("beech", kind="measure")
    with Bare(cluster.out, "aspen") as client:
        asks = [{"type": "ask", "peer": "fern", "key": "k", "ref": ref} for ref in range(MOST_WAITING + 10)]
        client.send(*asks, {"type": "submit", "ref": len(asks)} | terms, {"type": "ping", "ref": 10**6})
        client.find(ref=10**6)
        refused = [each for each in client.heard if each["type"] == "refused"]
        assert [each["ref"] for each in refused] == list(range(MOST_WAITING, len(asks)))
        assert all(each["reason"] == "too_many_requests" and each["retry_ms"] for each in refused)
        cluster.do("fault", cluster.out, "heal")
        client.find(ref=len(asks))
        client.send(asks[0] | {"ref": len(asks) + 1})
        client.find(ref=len(asks) + 1)
    answers = [each for each in client.heard if each["type"] in ("status", "refused")]
    assert sorted(each["ref"] for each in answers) == list(range(len(asks) + 2))
    assert Counter(each.get("request") for each in answers) == {request: MOST_WAITING + 2, None: 10}
