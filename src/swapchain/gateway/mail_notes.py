"""Which applications have sent a peer messages that may be unread. The messages die with the site, and this must not.

It goes into the ledger's summary, which follows the site to other machines and into backups. A write takes simulated
time, and a disk can be lost, so it is also in `traces/N.mailing`. The later of the two counts.
"""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec import DecodeError, msgpack

from swapchain.client_protocol.messages import MOST_HELD, MOST_MAILING, Refusal, team_of
from swapchain.files.space import is_no_room
from swapchain.formats.entries import Mailing
from swapchain.protocol.interfaces import Runtime
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.runtime.callback_timer import CallbackTimer


class MailNotes:
    def __init__(self, path: Path, endpoint: Endpoint, runtime: Runtime) -> None:
        self.by_peer: dict[int, Mailing] = {}
        self._path, self._endpoint, self._runtime = path, endpoint, runtime
        self._retry_ms = endpoint.network.base_timeout / 1000
        self._waiting: dict[int, list[Callable[[], None]]] = {}  # by peer, until its note is on the disk
        self._timer = CallbackTimer(self._look)
        if not endpoint.boot:
            path.unlink(missing_ok=True)
        noted: dict[int, Mailing] = {}
        with suppress(OSError, DecodeError, UnicodeError):
            noted = msgpack.decode(path.read_bytes(), type=dict[int, Mailing])
        for state in endpoint.peer_states.values():
            if known := [each for each in (state.mailing, noted.get(state.peer)) if each]:
                state.mailing = self.by_peer[state.peer] = max(known, key=lambda each: each.time)
        if self.by_peer != noted:  # as after a move
            with suppress(OSError):
                self._write(self.by_peer)

    def add(self, now: int, peer: int, app: str) -> None:
        """Before a message is taken."""
        apps, team = self.by_peer.get(peer, Mailing()).apps, team_of(app)
        if len(self._waiting.get(peer, ())) >= MOST_HELD:
            raise Refusal("too_many_requests", f"{MOST_HELD} messages wait for the disk", self._retry_ms)
        if app in apps:
            return
        if team and sum(team_of(each) == team for each in apps) >= MOST_MAILING:
            message = f"{MOST_MAILING} applications of a team may have unread messages for a peer"
            raise Refusal("too_many_requests", message, self._retry_ms)
        try:
            self._change(now, peer, (*apps, app))
        except OSError as error:
            reason = "disk_full" if is_no_room(error) else "disk_error"
            raise Refusal(reason, "the run folder's disk takes no writes", 20 * self._retry_ms) from None

    def remove(self, now: int, peer: int, app: str) -> None:
        """A note that stays costs only a needless warning."""
        if app in (apps := self.by_peer.get(peer, Mailing()).apps):
            with suppress(OSError):
                self._change(now, peer, tuple(each for each in apps if each != app))

    def is_stored(self, peer: int) -> bool:
        return peer not in self._waiting

    def when_stored(self, peer: int, then: Callable[[], None]) -> None:
        if peer in self._waiting:
            self._waiting[peer].append(then)
        else:
            then()

    def _change(self, now: int, peer: int, apps: tuple[str, ...]) -> None:
        mailing = Mailing(max(now, self.by_peer.get(peer, Mailing()).time + 1), apps)
        self._write(self.by_peer | {peer: mailing})
        self.by_peer[peer] = mailing
        self._endpoint.peer_state(peer).store_mailing(mailing)
        self._waiting.setdefault(peer, [])
        self._look_later(now)

    def _write(self, by_peer: dict[int, Mailing]) -> None:
        draft = self._path.with_name(f"{self._path.name}.new")
        draft.write_bytes(msgpack.encode(by_peer))
        draft.replace(self._path)

    def _look_later(self, now: int) -> None:
        self._runtime.set_timer_by(self._timer, now + max(self._endpoint.network.disk, 100) + 1)

    def _look(self, now: int) -> None:
        for peer in list(self._waiting):
            if self._endpoint.peer_states[peer].summary_pending():
                self._look_later(now)
            else:
                for then in self._waiting.pop(peer):
                    then()
