"""`status` says how many of a node's memories have lately been in use."""


def test_a_relay_shows_its_memories_in_use_only_while_it_has_work(lab):
    lab.up()
    with lab.site("a") as site:
        request = site.submit("b", kind="measure", pairs=10**6, deadline_ms=1e7)
        lab.wait_for(lambda status: status["nodes"]["r"]["memories_in_use"] > 1, "the relay is busy")
        site.cancel(request)
    idle_from_ms = lab.status()["time_ms"]
    status = lab.wait_for(lambda status: status["time_ms"] > idle_from_ms + 1000, "a second has passed")
    assert status["nodes"]["r"]["memories_in_use"] == 0
