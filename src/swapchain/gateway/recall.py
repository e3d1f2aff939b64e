"""After a restart, tells the site once more what a reconciled ledger holds of outside requests.

Some of that was settled while the node was down, so no life has been told it. It goes through the site, like
live news, so that it is in the trace before any client can hear it.
"""

import os
from collections.abc import Container
from pathlib import Path

from swapchain.engines.site import Site
from swapchain.formats.entries import DELIVERED, Delivered, Ended, Entry, Request, Void
from swapchain.gateway.feed import Feed
from swapchain.protocol.account import Account
from swapchain.storage.space import extend


class Bookmarks:
    """For each peer, the last outside pair whose delivery is in the trace. Like that, it is no part of the disk."""

    def __init__(self, path: Path, nodes: int) -> None:
        self._file = os.open(path, os.O_RDWR | os.O_CREAT, 0o644)
        extend(self._file, 8 * nodes)  # so that no bookmark meets a full disk

    def get(self, peer: int) -> int:
        return int.from_bytes(os.pread(self._file, 8, 8 * peer))

    def set(self, peer: int, chain: int) -> None:
        os.pwrite(self._file, chain.to_bytes(8), 8 * peer)

    def close(self) -> None:
        os.close(self._file)


def recall(now: int, account: Account, site: Site, feed: Feed, bookmark: int) -> None:
    """Call this when the account has just `caught_up`: its whole ledger is then in memory."""
    peer, ledger = account.peer, account.ledger
    streams = {s.number: s.between(0, s.told) for s in (ledger.own, ledger.copy)}
    requests = {entry.id: entry for entry in streams[0] + streams[1] if isinstance(entry, Request)}
    owed = {identity: request.pairs for identity, request in requests.items() if not request.serial}
    if not owed:
        return
    for identity in sorted(owed):
        site.accepted(now, peer, requests[identity])
    delivered_in_this_life, position = site.delivered_requests, 0
    untold = _first_untold(streams[0], owed, bookmark)
    for entry in streams[0]:
        if isinstance(entry, Delivered):
            # A site hears of pairs without a gap, so from there on it is told of the built-in clients' too.
            if position >= untold and entry.request in requests:
                site.delivered(now, peer, requests[entry.request], entry, position)
            elif entry.request in owed:
                feed.delivered(entry, position, account.kit.me > peer)
            position += 1
            if entry.request in owed:
                owed[entry.request] -= 1
                if not owed[entry.request]:
                    del owed[entry.request]
                    site.ended(now, peer, requests[entry.request], DELIVERED, 0)
        elif isinstance(entry, Void) and entry.request in owed:
            site.voided(now, peer, entry.request, entry.chain)
        elif isinstance(entry, Ended) and entry.request in owed:
            del owed[entry.request]
            site.ended(now, peer, requests[entry.request], entry.outcome, entry.reason)
    site.delivered_requests = delivered_in_this_life


def _first_untold(verdicts: list[Entry], outside: Container[int], bookmark: int) -> int:
    """The position of the first outside pair after the bookmark."""
    pairs = [entry for entry in verdicts if isinstance(entry, Delivered)]
    told = next((position + 1 for position, pair in enumerate(pairs) if pair.chain == bookmark), 0)
    return next((at for at in range(told, len(pairs)) if pairs[at].request in outside), len(pairs))
