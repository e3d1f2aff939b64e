"""A message that is repeated comes once, and one that its program has given up is made known to its reader."""

import pytest
from rigs.gateway.mail import read_and_leave, send


def test_a_repeat_is_known_after_any_number_of_other_clients(lab, monkeypatch):
    monkeypatch.setattr("swapchain.gateway.clients._REMEMBERED", 4)
    monkeypatch.setattr("swapchain.gateway.senders._IN_MEMORY", 4)

    def visit(name, *messages, app="default"):
        client = lab.connect("aspen", client=name, app=app)
        answers = [client.call("send", peer="fern", data=data, number=number) for number, data in messages]
        client.close()
        return [each.get("reason", each["type"]) for each in answers]

    with monkeypatch.context() as patch:
        patch.setattr("swapchain.gateway.mail.MOST_MAIL", 0)
        assert visit("first", (1, "MA==")) == ["too_many_requests"]
    visit("first", (2, "MQ=="))
    for number in range(10):
        assert visit(str(number), (1, ""), app="other") == ["done"]
    assert visit("first", (1, "MA=="), (2, "MQ=="), (3, "Mg==")) == ["too_many_requests", "done", "done"]
    assert read_and_leave(lab, 2) == ["1", "2"]


@pytest.mark.parametrize("was_taken", [True, False])
def test_a_doubt_is_answered_only_once_its_note_would_outlast_the_machine(make_lab, was_taken):
    (lab := make_lab("hardware.disk_ms=10")).wait(100)
    client, fern = lab.connect("aspen", client="one"), lab.network.names.index("fern")
    if was_taken:
        client.send("send", peer="fern", data="MQ==", number=1)
    assert client.call("doubt", peer="fern", number=1)["type"] == "done"
    assert lab.runtime(0).summary(fern).mailing.apps == ("default",)


def test_a_doubt_counts_though_its_connection_broke_before_its_turn(lab):
    client, gateway = lab.connect("aspen", client="one"), lab.gateways[0]
    client.send("send", peer="fern", data="MQ==", number=1)
    client.send("doubt", peer="fern", number=1)
    for connection in gateway.subscriptions:
        connection.close()
    send(lab.connect("aspen"), "fern", 2)
    assert read_and_leave(lab, 2) == ["message_lost", "2"]
