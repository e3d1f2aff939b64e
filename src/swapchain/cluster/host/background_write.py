"""A write that a host's loop does not wait for, so that a disk that hangs cannot keep it from saying so."""

import asyncio
from collections.abc import Callable


class BackgroundWrite:
    """For the loop."""

    def __init__(self) -> None:
        self._task: asyncio.Task[object] | None = None

    def start(self, write: Callable[[], object]) -> None:
        """Unless the last is still under way. Raises what that one has raised."""
        if self._task and not self._task.done():
            return
        if self._task:
            self._task.result()
        self._task = asyncio.create_task(asyncio.to_thread(write))

    async def finished(self) -> None:
        if self._task:
            await self._task
