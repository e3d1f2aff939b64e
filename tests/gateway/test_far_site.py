"""What a site has told its clients of its own entries, the far site knows too."""

import pytest

CHAINS = "protocol.scheduler=calendar"  # a request for a circuit never leaves early


def requests(client, event):
    return {each["request"] for each in client.all(event)}


@pytest.mark.parametrize("first, second", [("status", "accepted"), ("ended", "ended")])
def test_the_far_site_has_announced_a_request_or_its_end_by_the_time_that_its_author_does(
    make_lab, first, second
):
    """Otherwise `accept` could pass a request over for one that was submitted afterwards.

    The author's disk is slow, and the far site's own requests give its acknowledgements early rides.
    """
    lab = make_lab(CHAINS, "node.aspen.disk_ms=12")
    near, far = lab.connect("aspen"), lab.connect("beech")
    for step in range(1200):
        for client, peer, every in (near, "beech", 23), (far, "aspen", 11):
            if step % every == 0:
                client.send("submit", peer=peer, key=str(step), kind="measure")
        lab.wait(0.5)
        assert requests(near, first) <= requests(far, second)
    assert len(near.all(first)) > 30
    lab.finish()


@pytest.mark.parametrize("word", ["ask", "cancel"])
@pytest.mark.parametrize("do", ["partition", "kill"])
def test_a_command_about_a_request_that_has_come_waits_for_its_authors_word(make_lab, do, word):
    """The fault falls between the request's leaving and the end of its author's write."""
    lab = make_lab(
        CHAINS, "hardware.disk_ms=6", f"fault=[{{at_ms=105, do='{do}', nodes=['aspen'], for_ms=300}}]"
    )
    near, far = lab.connect("aspen"), lab.connect("beech")
    lab.wait(100)
    near.send("submit", peer="beech", key="k", kind="measure", pairs=1000)
    lab.wait(50)
    assert far.call(word, peer="aspen", key="other", incoming=True)["reason"] == "unknown_request"
    assert far.call(word, peer="aspen", key="k", incoming=True)["type"] == "status"
    assert far.nth("ended")["outcome"] == ("delivered" if word == "ask" else "failed")
    lab.finish()
