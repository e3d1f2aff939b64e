"""Whether the outcome of a blocking call has reached the program. Ctrl-C can come between the two threads."""

import asyncio
from collections.abc import Callable
from contextvars import ContextVar
from typing import Final


class Receipt:
    def __init__(self) -> None:
        # The caller's thread assigns this, since Ctrl-C could interrupt a call. So it has to be polled.
        self.reached: bool | None = None
        self.undo: Callable[[], None] = lambda: None  # for the loop's thread, if it has not


# Of the call that this task works for. With asyncio there is none, and what a coroutine returns has arrived.
RECEIPT: Final = ContextVar[Receipt | None]("receipt", default=None)


def when_known(receipt: Receipt | None, then: Callable[[bool], None]) -> None:
    """`then` is told whether the outcome has reached the program, before the program's next call begins."""
    reached = receipt.reached if receipt else True
    if reached is None:
        asyncio.get_running_loop().call_soon(when_known, receipt, then)
    else:
        then(reached)
