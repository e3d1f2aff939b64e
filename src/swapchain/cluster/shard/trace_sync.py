"""Syncs a machine's traces in turn, so that a power cut loses only their last seconds."""

from contextlib import suppress
from functools import partial
from pathlib import Path
from time import monotonic, sleep
from typing import Final, NoReturn

from swapchain.files.durable import sync
from swapchain.files.space import when_it_works

_EVERY: Final = 5.0  # wall seconds


def keep_syncing(traces: list[Path]) -> NoReturn:
    """They are spread over the period, so that no sync of the write log queues behind much."""
    paths = [*traces, *{trace.parent for trace in traces}]
    while True:
        start = monotonic()
        for count, path in enumerate(paths):
            sleep(max(start + _EVERY * count / len(paths) - monotonic(), 0))
            with suppress(OSError):  # such as a missing trace, which shows as unchecked
                when_it_works(partial(sync, path))
        sleep(max(start + _EVERY - monotonic(), 0))
