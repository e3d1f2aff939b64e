"""Which applications have sent a peer messages that may be unread. The messages die with the site, and this must not.

It goes into the ledger's summary, which follows the site to other machines and into backups. That write takes simulated
time, which a program in lockstep does not give, so its note also goes into the site's `DurableNotes`. A disk can be
lost, so every note is in `traces/N.mailing` too. The latest of the three counts.
"""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec import DecodeError, msgpack
from msgspec.structs import replace

from swapchain.client_protocol.messages import MOST_HELD, MOST_MAILING, Refusal, team_of
from swapchain.files.space import is_no_room
from swapchain.formats.entries import Mailing
from swapchain.gateway.durable_notes import DurableNotes
from swapchain.protocol.interfaces import Runtime
from swapchain.protocol.nodes.endpoint import Endpoint
from swapchain.runtime.callback_timer import CallbackTimer


class MailNotes:
    def __init__(self, path: Path, endpoint: Endpoint, runtime: Runtime, durable: DurableNotes) -> None:
        self.by_peer: dict[int, Mailing] = {}
        self._path, self._endpoint, self._runtime, self._durable = path, endpoint, runtime, durable
        self._retry_ms = endpoint.network.base_timeout / 1000
        self._waiting: dict[int, list[Callable[[], None]]] = {}  # by peer, until its note is on the disk
        # The peers whose note the last incarnation did not get onto the disk.
        self._only_in_file: set[int] = set()
        self._timer = CallbackTimer(self._look)
        if not endpoint.boot:
            path.unlink(missing_ok=True)
        noted: dict[int, Mailing] = {}
        with suppress(OSError, DecodeError, UnicodeError):
            noted = msgpack.decode(path.read_bytes(), type=dict[int, Mailing])
        for state in endpoint.peer_states.values():
            on_disk = state.mailing, durable.stored.mailing.get(state.peer)
            if known := [each for each in (*on_disk, noted.get(state.peer)) if each]:
                state.mailing = self.by_peer[state.peer] = max(known, key=lambda each: each.time)
                if state.mailing not in on_disk:
                    self._only_in_file.add(state.peer)
        if self.by_peer != noted:  # as after a move
            with suppress(OSError):
                self._write(self.by_peer)

    def add(self, now: int, peer: int, app: str, at_once: bool = False) -> None:
        """Before a message is taken. The note is durable `at_once`, or else `when_stored` says so."""
        apps, team = self.by_peer.get(peer, Mailing()).apps, team_of(app)
        if len(self._waiting.get(peer, ())) >= MOST_HELD:
            raise Refusal("too_many_requests", f"{MOST_HELD} messages wait for the disk", self._retry_ms)
        if team and app not in apps and sum(team_of(each) == team for each in apps) >= MOST_MAILING:
            message = f"{MOST_MAILING} applications of a team may have unread messages for a peer"
            raise Refusal("too_many_requests", message, self._retry_ms)
        try:
            if app not in apps or peer in self._only_in_file:
                self._change(now, peer, apps if app in apps else (*apps, app))
            if at_once and self._durable.stored.mailing.get(peer) != self.by_peer[peer]:
                mailing = self._durable.latest.mailing | {peer: self.by_peer[peer]}
                self._durable.store(replace(self._durable.latest, mailing=mailing))
        except OSError as error:
            reason = "disk_full" if is_no_room(error) else "disk_error"
            raise Refusal(reason, "the run folder's disk takes no writes", 20 * self._retry_ms) from None

    def remove(self, now: int, peer: int, app: str) -> None:
        """A note that stays costs only a needless warning."""
        if app in (apps := self.by_peer.get(peer, Mailing()).apps):
            with suppress(OSError):
                self._change(now, peer, tuple(each for each in apps if each != app))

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
        self._only_in_file.discard(peer)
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
