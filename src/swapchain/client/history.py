"""Fetches the histories that a site has deferred: one page at a time for each peer, however many calls wait for it."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable

from swapchain.client.inbox import Inbox
from swapchain.client.waiters import Waiters, arrival_of
from swapchain.client_protocol.messages import Accepted, Deferred, History, Page


class HistoryReader:
    """`enter` sends a command, and again after a break. A refused one is sent again after `pause_s`."""

    def __init__(
        self, inbox: Inbox, waiters: Waiters, enter: Callable[[History], int], pause_s: float
    ) -> None:
        self._inbox, self._waiters, self._enter, self._pause_s = inbox, waiters, enter, pause_s
        self._loop = asyncio.get_running_loop()
        self._asked: set[str] = set()  # the peers of whom a page is on its way
        self._awaited = Counter[str]()  # by peer, the calls that wait for its history

    async def read_until(self, peer: str, news: Awaitable[None]) -> None:
        self._awaited[peer] += 1
        try:
            self.fetch(peer)
            await news
        finally:
            self._awaited[peer] -= 1

    def keep_up(self, peer: str) -> None:
        """For a program that always has newer events to take, whose verdicts would wait behind the gap for ever."""
        if self._inbox.is_past_page(peer):
            self.fetch(peer)

    def fetch(self, peer: str) -> None:
        if peer not in self._asked and (gap := self._inbox.gaps.get(peer)):
            self._asked.add(peer)
            self._enter(History(peer, int(gap.after), gap.until))

    def on_deferred(self, deferred: Deferred) -> None:
        self._inbox.defer(deferred)
        self._waiters.wake_arrivals()
        for request in deferred.spanning:
            self._waiters.wake(request)

    def on_page(self, page: Page) -> None:
        gap = self._inbox.gaps.get(page.peer)
        self._asked.discard(page.peer)
        self._inbox.add_page(page)
        news = {each.request for each in page.events}
        news.update(arrival_of(each.key) for each in page.events if isinstance(each, Accepted))
        if gap and page.peer not in self._inbox.gaps:
            news |= gap.spanning
            self._waiters.wake_arrivals()
        for each in news:
            self._waiters.wake(each)
        self._loop.call_soon(self._go_on, page.peer)  # behind the calls that this has woken

    def on_refused(self, peer: str) -> None:
        """The site has restarted, and waits for that peer."""
        self._loop.call_later(self._pause_s, self._try_again, peer)

    def _try_again(self, peer: str) -> None:
        self._asked.discard(peer)
        self._go_on(peer)

    def _go_on(self, peer: str) -> None:
        if self._awaited[peer]:
            self.fetch(peer)
