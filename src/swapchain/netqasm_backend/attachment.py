"""A party's connection to its site, and the tasks that listen there.

The party's own thread runs the event loop, and only during `run`. So in lockstep no time passes while its code runs.
"""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import AsyncExitStack
from pathlib import Path
from typing import Final, TypeVar

from swapchain.client import Refusal, aio

T = TypeVar("T")
Listener = Callable[[aio.Site], Coroutine[None, None, None]]

# A long circuit needs a `sleep` now and then to keep its budget, and NetQASM has none.
_STEPS_BETWEEN_SLEEPS: Final = 50
_SLEEP_MS: Final = 0.001


class Attachment:
    """If the application uses up its budget, it goes on outside lockstep with all that time cannot change."""

    def __init__(self, folder: Path, site: str, app: str, listeners: list[Listener]) -> None:
        self.loop = asyncio.new_event_loop()
        self.cursors: dict[str, int] = {}  # by peer, of the last event that has been dealt with
        self.out_of_time: Refusal | None = None
        self._address, self._listeners = (folder, site, app), listeners
        self._stack = AsyncExitStack()
        self._steps = 0
        self._connect()

    def run(self, work: Callable[[aio.Site], Awaitable[T]]) -> T:
        """For work whose result depends on when it is done. It also raises what has gone wrong with a listener."""
        if self.out_of_time:
            raise self.out_of_time
        self._steps += 1
        if self._steps % _STEPS_BETWEEN_SLEEPS == 0:
            self._run(lambda site: site.sleep(_SLEEP_MS))
        return self._run(work)

    def run_at_any_time(self, work: Callable[[aio.Site], Awaitable[T]]) -> T:
        """The work may be begun twice."""
        try:
            return self._run(work)
        except Refusal as refusal:
            if refusal.reason != "out_of_time":
                raise
            self.out_of_time = refusal
        self._disconnect()
        self._connect()
        return self._run(work)

    def close(self) -> None:
        self._disconnect()
        self.loop.run_until_complete(self.loop.shutdown_asyncgens())
        self.loop.close()

    def _run(self, work: Callable[[aio.Site], Awaitable[T]]) -> T:
        task = asyncio.ensure_future(work(self._site), loop=self.loop)
        self.loop.run_until_complete(asyncio.wait([task, *self._tasks], return_when=asyncio.FIRST_COMPLETED))
        if task.cancel():
            next(other for other in self._tasks if other.done()).result()
        return task.result()

    def _connect(self) -> None:
        connecting = aio.connect(*self._address, after=self.cursors, lockstep=not self.out_of_time)
        self._site = self.loop.run_until_complete(self._stack.enter_async_context(connecting))
        self._tasks = [self.loop.create_task(listen(self._site)) for listen in self._listeners]

    def _disconnect(self) -> None:
        for task in self._tasks:
            task.cancel()
        self.loop.run_until_complete(self._stack.aclose())
        left = {*self._tasks, *asyncio.all_tasks(self.loop)}
        self.loop.run_until_complete(asyncio.gather(*left, return_exceptions=True))
