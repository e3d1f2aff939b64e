"""Fills a site's disk with entries, and reads them back."""

from contextlib import closing
from random import Random

from swapchain.formats.entries import Frame, Void
from swapchain.storage.store import Store


def fill(path, first=0, end=60):
    with closing(Store(path, durable=False)) as store:
        for time in range(first, end):
            entries = [Void(Random(40 * time + at).getrandbits(60), 0) for at in range(40)]
            store.append(time, [Frame(1 + time % 2, 0, time // 2 * 40, entries)])


def content(path):
    with closing(Store(path)) as store:
        return store.writes(0, 1 << 30)
