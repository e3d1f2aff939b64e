"""In lockstep, tells the site when the program waits, so that simulated time goes on."""

import asyncio
from collections.abc import Callable
from typing import Final

# Rounds of the event loop with no news, after which the program has done all that the last message led to. A result
# needs two to get through each `gather`, `shield` or task that lies between a call and the code that acts on it.
_QUIET_ROUNDS: Final = 12


class Turns:
    """The program waits while any of its calls is in `with turns`. Outside lockstep, there is nothing to `say_wait`."""

    def __init__(self, say_wait: Callable[[], None] | None) -> None:
        self._say_wait = say_wait
        self._calls = 0  # that wait
        self._rounds_left = 0

    def __enter__(self) -> None:
        self._calls += 1
        if self._say_wait:
            self.look_again()

    def __exit__(self, *_: object) -> None:
        self._calls -= 1
        if self._say_wait:
            self.look_again()

    def look_again(self) -> None:
        if self._say_wait:
            if not self._rounds_left:
                asyncio.get_running_loop().call_soon(self._count_down, self._say_wait)
            self._rounds_left = _QUIET_ROUNDS

    def _count_down(self, say_wait: Callable[[], None]) -> None:
        self._rounds_left = self._rounds_left - 1 if self._calls else 0
        if self._rounds_left:
            asyncio.get_running_loop().call_soon(self._count_down, say_wait)
        elif self._calls:
            say_wait()
