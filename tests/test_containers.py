"""The containers that stand in for `dict` and `heapq` on the hot path, against those, and the allocator beneath."""

import random
from heapq import heappop, heappush

import pytest

from swapchain.compiled import is_compiled
from swapchain.protocol.identity_map import IdentityMap
from swapchain.protocol.interfaces import NEVER
from swapchain.protocol.messages import Ping
from swapchain.runtime._allocator import give_back, keep_together
from swapchain.runtime.event_queue import EventQueue


@pytest.mark.parametrize("count", [12, 300])
def test_an_identity_map_acts_as_a_dict(count):
    draw, ours, model = random.Random(1), IdentityMap(), {}
    keys = [0, *(draw.getrandbits(draw.choice((8, 40, 61))) for _ in range(count))]
    for step in range(5000):
        key = draw.choice(keys)
        assert (key in ours, ours.get(key), len(ours)) == (key in model, model.get(key), len(model))
        if draw.random() < 0.5:
            ours[key] = model[key] = step
        elif key in model:
            assert ours[key] == model.pop(key)
            del ours[key]
        else:
            with pytest.raises(KeyError):
                del ours[key]
    assert ours.values() == [model[key] for key in sorted(model)]
    assert sorted(ours.unordered()) == sorted(model.values())


def test_an_agenda_gives_events_by_time_then_sender_then_arrival():
    draw, events, model, slots = random.Random(2), EventQueue(), [], {}
    for step in range(8000):
        if draw.random() < (0.6 if step % 2000 < 1000 else 0.3):
            due, sender = draw.randrange(20), draw.randrange(-1, 3)
            slots[step] = events.add(due, sender, Ping(step, False))
            heappush(model, (due, sender, step))
        elif slots and draw.random() < 0.1:
            events.cancel(slots.pop(draw.choice(list(slots))))
        elif model:
            _, sender, added = heappop(model)
            event = events.take()
            assert events.sender == sender
            assert event is None if slots.pop(added, None) is None else event.sent == added
        assert events.next_due == (model[0][0] if model else NEVER)


def test_objects_keep_their_contents_as_they_move_between_allocators():
    draw, buffers = random.Random(3), [bytearray([n]) for n in range(100)]
    try:
        for step in range(4000):
            assert keep_together(step % 500 < 400) == (is_compiled() and step % 500 < 400)
            n, size = draw.randrange(100), draw.randrange(1, 2 << draw.randrange(16))
            assert set(buffers[n]) == {n} and not any(bytes(size))
            if step % 50 == 0:
                give_back()
            if step % 3:
                buffers[n][1:] = bytes([n]) * size
            else:
                buffers[n] = bytearray([n]) * size
    finally:
        keep_together(False)


def test_objects_keep_their_contents_while_the_pages_between_them_are_given_back():
    draw, kept = random.Random(4), []
    keep_together(True)
    try:
        for _ in range(20):
            sizes = [draw.randrange(1, 2 << draw.randrange(15)) for _ in range(6000)]
            burst = [(size, bytes([size % 255 + 1]) * size) for size in sizes]
            kept = kept[::2] + draw.sample(burst, draw.choice((2, 100, 3000)))
            del burst
            give_back()
            assert all(each == bytes([size % 255 + 1]) * size for size, each in kept)
    finally:
        keep_together(False)


def test_cancelled_timers_make_room_for_others_and_the_rest_keep_their_order():
    draw, events, kept, slots = random.Random(5), EventQueue(), [], {}
    for step in range(30_000):
        due = draw.randrange(10**6)
        slots[step] = events.add(due, -1, Ping(step, False)), due
        if step % 20 == 0:
            kept.append((slots.pop(step)[1], step))
        if step >= 100 and step - 100 in slots:
            events.cancel(slots.pop(step - 100)[0])
        assert events.count() <= 2 * (len(kept) + len(slots)) + 1024
    kept += [(due, step) for step, (_, due) in slots.items()]
    taken = [events.take() for _ in range(events.count())]
    assert [event.sent for event in taken if event] == [step for _, step in sorted(kept)]
