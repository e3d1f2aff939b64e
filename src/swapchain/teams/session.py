"""One client at a host's proxy: its token is checked, and its lines are carried to and from its site.

Only the hello and its answer are parsed. The limits are left to the site, which alone sees all of a team's connections.
"""

import asyncio
import socket
from collections import Counter
from collections.abc import Callable, Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any, Final

from msgspec import json
from msgspec.structs import asdict

from swapchain.client_protocol.address import (
    FORWARDED,
    FROM_TUNNEL,
    Address,
    has_heard,
    has_hung_up,
    read_address,
)
from swapchain.client_protocol.messages import (
    LONGEST_GREETING,
    LONGEST_LINE,
    MALFORMED,
    Hello,
    Limits,
    Refusal,
    Refused,
    Welcome,
    ref_of,
    room_for_cursors,
    team_of,
)
from swapchain.client_protocol.remote import RemoteHello, digest_of, pin_in
from swapchain.client_protocol.stream import Stream
from swapchain.cluster.access import Grant
from swapchain.cluster.map_feed import MapFeed
from swapchain.cluster.run_dir import read_cluster_info
from swapchain.formats.folder import RunFolder

BROKEN: Final = OSError, EOFError
# In wall seconds.
_LOOK_EVERY: Final = 0.2  # for the revocation of an idle connection's token
_RIGHT_EVERY: Final = 0.02
_HEARD_EVERY: Final = 0.002
_LAST_LINE_WITHIN: Final = 2.0
# A site that is out of reach is tried so often, which takes less than a client waits before it calls another host.
_TRY_EVERY: Final = 0.2
_TRIES: Final = 4

_SPARE: Final = 4  # connections of a team to a site beyond its limit. Tries pile up while a site is silent
_PONG: Final = b'{"type":"pong",'


class Cluster:
    """As one host knows it. `pin` is that of its certificate."""

    def __init__(self, path: Path, feed: MapFeed, pin: str) -> None:
        nodes = RunFolder(path).scenario().nodes
        self.sites = {node.name: number for number, node in enumerate(nodes) if node.endpoint}
        self.pin = pin
        self.longest_hello = LONGEST_LINE + room_for_cursors(self.sites)
        self.connections = Counter[tuple[str, str]]()  # through this host, by team and site
        self._path, self._feed, self._rank = path, feed, read_cluster_info(path).rank
        self._looking: asyncio.Task[None] | None = None

    def state(self) -> tuple[int, bool]:
        """It changes with the map, and with the right to serve."""
        return self._feed.version(), self.is_current()

    async def await_change(self, seen: tuple[int, bool]) -> None:
        """One task looks for it, on behalf of all connections."""

        async def look() -> None:
            while self.state() == seen:
                await asyncio.sleep(_LOOK_EVERY)

        while self.state() == seen:
            if self._looking is None or self._looking.done():
                self._looking = asyncio.create_task(look())
            await asyncio.shield(self._looking)

    def is_current(self) -> bool:
        """A host that is cut off may have missed a new token, or a revocation."""
        return bool(self._feed.current().access.key)

    def grant(self, digest: str) -> Grant:
        if (grant := self._feed.map().access.grants.get(digest)) is None:
            raise Refusal("bad_token", "this cluster has no such token")
        if grant.revoked:
            raise Refusal("revoked", "the token has been revoked")
        return grant

    def hosts(self, site: str) -> list[str]:
        """The site's own machine comes first, and those that are away come last."""
        map = self._feed.map()
        home = map.shard_of(self.sites[site]).rank
        return [
            map.listening[rank]
            for rank in sorted(map.listening, key=lambda r: (r not in map.lives, r != home))
        ]

    def address(self, site: str) -> Address:
        """Its own, or that of this host's tunnel to it."""
        shard = self._feed.map().shard_of(self.sites[site])
        if not shard.is_live:
            raise ConnectionRefusedError
        return read_address(self._path if shard.rank == self._rank else self._path / FORWARDED, site)


class Session:
    """If the site stays out of reach, the client hears nothing, and calls again."""

    def __init__(self, cluster: Cluster, client: Stream) -> None:
        self._cluster, self._client = cluster, client
        self._partial = b""  # the site's last line, until it is whole
        self._digest = self._site = ""
        self._is_answered = self._is_through = False
        self._hosts: list[str] = []  # as the client was last told

    async def run(self, line: bytes) -> None:
        if self._cluster.is_current():
            await self._serve(line)
            await asyncio.wait_for(self._stays_to_hear(), _LAST_LINE_WITHIN)  # or a reset could overtake it

    async def _serve(self, line: bytes) -> None:
        try:
            hello = self._for_site(line)
        except Refusal as refusal:
            return self._dismiss(refusal, ref_of(line))
        place = team_of(hello.app), self._site
        if hello.limits and self._cluster.connections[place] >= hello.limits.connections + _SPARE:
            return
        self._cluster.connections[place] += 1
        try:
            await _first_to_end(self._keep_trying(hello), self._watch())
        except Refusal as refusal:
            self._dismiss(refusal)
        finally:
            self._cluster.connections[place] -= 1

    def _for_site(self, line: bytes) -> Hello:
        try:
            theirs = json.decode(line, type=RemoteHello)
        except MALFORMED as error:
            raise Refusal("bad_command", f"the first line must be a hello: {str(error)[:200]}") from None
        cluster, self._site = self._cluster, theirs.site
        self._digest = digest_of(theirs.token) if pin_in(theirs.token) == cluster.pin else ""
        grant = cluster.grant(self._digest)
        if self._site not in cluster.sites:
            known = ", ".join([*cluster.sites][:10])
            raise Refusal("unknown_site", f"has no site {self._site[:200]!r}; its sites include {known}")
        if team_of(theirs.app) or theirs.limits:
            raise Refusal("bad_command", "the token names the team and its limits, so the hello must not")
        limits = Limits(grant.priority, grant.connections)
        fields: dict[str, Any] = asdict(theirs) | {"app": f"{grant.team}:{theirs.app}", "limits": limits}
        del fields["site"]
        return Hello(**fields)

    async def _keep_trying(self, hello: Hello) -> None:
        """A client that is sent away calls the next host at once, and after a loss such handshakes fill the cores."""
        for _ in range(_TRIES):
            try:
                await self._put_through(hello)
            except BROKEN:
                if self._is_answered:
                    raise
            if self._is_answered:
                return
            await asyncio.sleep(_TRY_EVERY)

    async def _put_through(self, hello: Hello) -> None:
        address = self._cluster.address(self._site)
        with socket.socket() as sock:
            site = Stream(sock)
            sock.bind((FROM_TUNNEL, 0))
            await asyncio.get_running_loop().sock_connect(sock, (address.host, address.port))
            hello.token = address.token
            site.write(json.encode(hello) + b"\n")
            await site.drain()
            if (
                await self._pass_answer(await site.read_line(LONGEST_GREETING), address.proof)
                and await self._stays_to_hear()
            ):
                self._is_through = True
                await _first_to_end(
                    self._carry(self._client, site, bytes), self._carry(site, self._client, self._whole_lines)
                )

    async def _pass_answer(self, line: bytes, proof: str) -> bool:
        """Whether it is a welcome. While a site is down, another program may have its port."""
        if proof.encode() not in line:
            return False
        answer: Welcome | Refused = json.decode(line, type=Welcome | Refused)
        answer.proof = self._cluster.pin
        if isinstance(answer, Welcome):
            answer.hosts = self._hosts = self._cluster.hosts(self._site)
        await self._check_token()
        self._is_answered = True
        self._client.write(json.encode(answer) + b"\n")
        return isinstance(answer, Welcome)

    async def _stays_to_hear(self) -> bool:
        """As in the tunnel: the site must have seen this connection before the client leaves it for another."""
        while not self._has_left():
            if self._client.write(b"") and has_heard(self._client.sock):
                return True
            await asyncio.sleep(_HEARD_EVERY)
        return False

    async def _carry(self, source: Stream, target: Stream, convert: Callable[[bytes], bytes]) -> None:
        """Until the source ends. It is not read while the target is full, or while the token cannot be checked."""
        held = b""

        def take(data: bytes) -> bool:
            nonlocal held
            if not self._cluster.is_current():
                held = convert(data)
                return False
            self._cluster.grant(self._digest)
            return target.write(convert(data))

        with suppress(EOFError):
            while True:
                await source.pass_on(take)
                await self._check_token()
                target.write(held)
                held = b""
                await target.drain()

    def _whole_lines(self, data: bytes) -> bytes:
        """So that a refusal can follow. New hosts go into a pong, since lockstep counts lines."""
        lines, newline, self._partial = (self._partial + data).rpartition(b"\n")
        if _PONG in lines and (hosts := self._cluster.hosts(self._site)) != self._hosts:
            self._hosts = hosts
            lines = lines.replace(_PONG, b'%b"hosts":%b,' % (_PONG, json.encode(hosts)), 1)
        return lines + newline

    async def _watch(self) -> None:
        """A client that is through may leave last lines behind, so then its end is left to `_carry`."""
        while self._is_through or not self._has_left():
            seen = self._cluster.state()
            if self._cluster.is_current():
                self._cluster.grant(self._digest)
            await (self._cluster.await_change(seen) if self._is_through else asyncio.sleep(_LOOK_EVERY))

    async def _check_token(self) -> None:
        while not self._cluster.is_current():
            await asyncio.sleep(_RIGHT_EVERY)
        self._cluster.grant(self._digest)

    def _has_left(self) -> bool:
        return has_hung_up(self._client.sock)

    def _dismiss(self, refusal: Refusal, ref: int | None = None) -> None:
        self._client.write(
            json.encode(Refused(refusal.reason, refusal.message, None, ref, self._cluster.pin)) + b"\n"
        )


async def _first_to_end(*works: Coroutine[None, None, None]) -> None:
    """The others are cancelled."""
    tasks = [asyncio.create_task(work) for work in works]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    done.pop().result()
