"""New work does not wait behind an application's history, which still comes whole to a program that reads it."""

import asyncio
from itertools import pairwise

import pytest
from rigs.client.lab_programs import drive

from swapchain.client import Accepted, Delivered, Ended, Opened, Refusal, aio
from swapchain.client.inbox import Inbox
from swapchain.client_protocol.messages import Ping, Pong

PAIRS = 1500
MEASURE = {"kind": "measure", "deadline_ms": 1e7}


@pytest.fixture
def lab(make_lab):
    """`aspen` has asked `beech` for many pairs in three requests. Its client has heard it all."""
    lab = make_lab()
    client = lab.connect("aspen")
    for key in "abc":
        client.send("submit", peer="beech", key=key, pairs=PAIRS // 3, **MEASURE)
    client.nth("ended", 3)
    return lab


@pytest.fixture
def verdicts_filed(monkeypatch):
    filed, usual = [], Inbox._file

    def file(inbox, event, *more):
        filed.extend([event] * isinstance(event, Delivered))
        return usual(inbox, event, *more)

    monkeypatch.setattr(Inbox, "_file", file)
    return filed


def play(lab, name, program, **options):
    """The site gets a few turns at a time, as a real one does."""

    async def attached():
        async with aio.connect(lab.path, name, reconnect_s=240, **options) as site:
            return await program(site)

    def exchange():
        for client in lab.clients:
            client.read()
        for node, gateway in lab.gateways.items():
            if lab.is_running(node):
                with lab.acting(node) as runtime:
                    gateway.serve(runtime.clock())

    lab.exchange = exchange
    return asyncio.run(asyncio.wait_for(drive(lab, attached(), 0.5), 240))


async def take(events, count):
    return [await anext(events) for _ in range(count)]


def cursors(events):
    return [event.cursor for event in events if not isinstance(event, Accepted | Opened)]


def test_a_new_request_is_followed_to_its_end_without_the_history(lab, verdicts_filed):
    async def program(site):
        return [event async for event in site.follow(await site.submit("beech", **MEASURE))]

    assert cursors(play(lab, "aspen", program)) == [PAIRS + 4, PAIRS + 5]
    assert len(verdicts_filed) < PAIRS / 3


def test_and_so_is_one_that_is_accepted_by_its_key(lab, verdicts_filed):
    async def program(site):
        waiting = asyncio.create_task(site.accept("aspen", "new"))
        await site.sleep(20)
        lab.clients[0].send("submit", peer="beech", key="new", **MEASURE)
        return [event async for event in site.follow(await waiting)]

    assert cursors(play(lab, "beech", program)) == [PAIRS + 4, PAIRS + 5]
    assert len(verdicts_filed) < PAIRS / 3


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("after", [0, 100])
def test_events_gives_all_in_order_with_a_request_that_spans_the_gap(lab, after, restarts):
    witness = lab.clients[0]
    witness.send("submit", peer="beech", key="long", pairs=200, **MEASURE)
    witness.nth("delivered", PAIRS + 5)

    async def program(site):
        await site.sleep(5)
        await site.submit("aspen", "new", pairs=3)
        seen, events = [], site.events()
        while sum(isinstance(each, Ended) for each in seen) < 5:
            seen.append(await anext(events))
            if restarts and len(seen) == 400:
                lab._kill(node := lab.network.names.index("beech"))
                lab._boot_all([node], lab.now + 1)
        return seen

    seen = play(lab, "beech", program, after={"aspen": after})
    witness.nth("ended", 5)
    told = [each for each in witness.all("delivered", "void", "ended") if each["cursor"] > after]
    verdicts = [each for each in seen if getattr(each, "history", "")]
    assert [(each.cursor, each.history) for each in verdicts] == [(e["cursor"], e["history"]) for e in told]
    for request in {each.request for each in seen}:
        first, *middle, last = (type(each) for each in seen if each.request == request)
        assert (first, last) == (Accepted, Ended) and not {Accepted, Ended} & {*middle}


def test_an_old_request_can_be_followed_and_its_events_come_only_once(lab):
    async def program(site):
        await site.sleep(5)
        old = [event async for event in site.follow(await site.ask("beech", "b"))]
        return old, await take(site.events(), 2 * (PAIRS // 3 + 2))

    old, rest = play(lab, "aspen", program)
    assert [type(each) for each in old] == [Accepted, *[Delivered] * (PAIRS // 3), Ended]
    assert sorted(cursors(old + rest)) == list(range(1, PAIRS + 4))
    assert all(a < b for events in (old, rest) for a, b in pairwise(cursors(events)))


@pytest.mark.parametrize("key", [None, "c"])
def test_accept_still_finds_the_oldest_request_or_the_named_one(lab, key):
    async def program(site):
        lab.clients[0].send("submit", peer="beech", key="new", pairs=100, **MEASURE)
        await site.sleep(30)
        request = await site.accept(key=key)
        return request.key, len([event async for event in site.follow(request)])

    assert play(lab, "beech", program) == (key or "a", PAIRS // 3 + 1)


def test_a_list_of_gates_of_any_length(make_lab):
    async def program(site):
        a, b = await site.qubit(), await site.qubit()
        await site.apply_all([("x", a), *[("ry", b, 3.141592653589793 / 1000)] * 1000, ("cnot", a, b)])
        for wrong in ("x",), ("rx", a, float("nan")), ("x", "a"), "x":
            with pytest.raises(Refusal, match="bad_command"):
                await site.apply_all([("x", a), wrong])
        return await site.measure(a), await site.measure(b)

    assert play(make_lab(), "aspen", program) == (1, 0)


def test_a_long_list_of_gates_that_is_refused_has_done_nothing(make_lab):
    async def program(site):
        gone, first, *others = [await site.qubit() for _ in range(18)]
        await site.measure(gone)
        for last, reason in (
            ([("cz", first, each) for each in others], "too_many_qubits"),
            ([("x", gone)], "used"),
            ([("cnot", first)], "bad_command"),
        ):
            with pytest.raises(Refusal, match=reason):
                await site.apply_all([("x", first), *[("z", first)] * 300, *last])
            assert await site.measure(first, keep=True) == 0

    play(make_lab(), "aspen", program)


def test_tasks_that_follow_old_requests_share_each_page(lab, monkeypatch):
    pages, usual = [], Inbox.add_page
    monkeypatch.setattr(Inbox, "add_page", lambda inbox, page: pages.append(page.after) or usual(inbox, page))

    async def follow(site, key):
        return len([event async for event in site.follow(await site.ask("beech", key))])

    async def program(site):
        await site.sleep(5)
        return await asyncio.gather(*(follow(site, key) for key in "abc"))

    assert play(lab, "aspen", program) == [PAIRS // 3 + 2] * 3
    assert len(pages) == len(set(pages)) > 3


def test_verdicts_come_though_there_is_always_a_newer_pair_to_take(lab):
    async def program(site):
        await site.sleep(5)
        request, opened = await site.submit("beech", pairs=100_000, deadline_ms=1e7), 0
        async for event in site.events():
            opened += isinstance(event, Opened)
            if opened > 300 or (isinstance(event, Delivered) and event.request == request.request):
                return type(event)
            while not site._inbox._events:  # as when the site opens pairs as fast as they are used
                await site.sleep(0)

    assert play(lab, "aspen", program) is Delivered


@pytest.mark.parametrize("call", ["events", "accept"])
def test_an_unread_history_with_a_silent_peer_holds_up_no_other_peer(make_lab, monkeypatch, call):
    monkeypatch.setattr("swapchain.client.connection._MOST_UNASKED", 2)
    lab = make_lab()
    senders = {name: lab.connect(name) for name in ("aspen", "fern")}
    for name, sender in senders.items():
        sender.send("submit", peer="beech", key=name, pairs=400, **MEASURE)
        sender.nth("ended")

    async def program(site):
        await site.sleep(5)
        silent, other = site._inbox.gaps
        lab._kill(lab.network.names.index(silent))
        lab._kill(node := lab.network.names.index("beech"))
        lab._boot_all([node], lab.now + 1)
        await site.ask(other, other, incoming=True)

        async def serve():
            if call == "accept":
                return await site.accept(key="new")
            return await anext(e async for e in site.events() if isinstance(e, Ended) and e.peer == other)

        served = asyncio.ensure_future(serve())
        await site.sleep(5)
        senders[other].send("submit", peer="beech", key="new", **MEASURE)
        await site.sleep(1000)
        return served.done() and served.result().peer == other

    assert play(lab, "beech", program)


def test_a_client_pings_ever_more_seldom_while_its_site_waits_for_a_peer(make_lab, monkeypatch):
    monkeypatch.setattr("swapchain.client.connection._UNUSED_S", 1e6)
    lab = make_lab()
    lab._kill(lab.network.names.index("fern"))
    lab._kill(0)
    lab._boot_all([0], lab.now + 1)
    lab.wait(200)

    async def program(site):
        link = site._link
        await link.until(lambda: link._to_come == {"fern"} or None)
        link._progressed_at -= 5
        await link.call(Ping(), Pong)
        return link._pause_s(0.0)

    assert play(lab, "aspen", program) >= 0.5
