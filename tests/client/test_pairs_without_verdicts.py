"""A site that loses its machine forgets which pairs opened there. The Python client remembers, and voids them."""

import msgspec
import pytest
from rigs.gateway.histories import fault, resume

from swapchain.client import Delivered, Ended, Event, Opened, Void
from swapchain.client.inbox import Inbox

PEER = {"aspen": "fern", "fern": "aspen"}


@pytest.mark.parametrize(("scheduler", "victims"), [("greedy", ["aspen"]), ("calendar", ["aspen", "fern"])])
def test_a_pair_that_no_site_knows_of_is_void_before_its_request_ends(make_lab, scheduler, victims):
    def start(*faults):
        lab = make_lab(
            f"protocol.scheduler={scheduler}", "protocol.commit=leased", f"fault=[{', '.join(faults)}]"
        )
        client = lab.connect("aspen")
        client.send("submit", peer="fern", key="k", pairs=20)
        return lab, client, client.nth("opened")["at_ms"]

    *_, opened = start()
    cut = f"{{at_ms={opened - 3}, do='partition', nodes=['fern'], for_ms=100}}"
    lab, client, _ = start(cut, fault("kill", *victims, at_ms=opened + 0.3))
    lab.until(lambda: client.closed)
    for notes in lab.path.glob("traces/*.shown"):
        notes.unlink()
    client = resume(lab, client, "aspen", "fern")
    client.nth("ended")
    lab.finish()
    named = {line["pair"] for line in client.all("delivered", "void")}
    assert {line["pair"] for line in client.all("opened")} - named

    inbox = Inbox({})
    for line in client.all("accepted", "opened", "delivered", "void", "ended"):
        inbox.add(msgspec.convert(line, Event))
    *events, last = iter(inbox.take, None)
    verdicts = [event.pair for event in events if isinstance(event, Delivered | Void)]
    assert isinstance(last, Ended) and len(verdicts) == len(set(verdicts))
    assert {event.pair for event in events if isinstance(event, Opened)} <= set(verdicts)
    pytest.xfail("only the Python client names the pair, and no site does")
