"""The two ways to a site: through a run folder on this machine, or through any host that listens for teams."""

import asyncio
import os
import socket
import ssl
from collections.abc import Iterable
from contextlib import ExitStack
from os import PathLike
from pathlib import Path

from msgspec.structs import asdict, replace

from swapchain.client.transport import streams_over
from swapchain.client_protocol.address import Address, find_addresses
from swapchain.client_protocol.messages import Hello, Refusal
from swapchain.client_protocol.remote import (
    TOKEN_VARIABLE,
    RemoteHello,
    new_secret,
    pin_in,
    pin_of,
    split_address,
)
from swapchain.client_protocol.stream import Stream
from swapchain.errors import BadInput
from swapchain.files.presence import is_dir
from swapchain.formats.folder import RunFolder

Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class UnknownSite(BadInput):
    """The cluster has no site of that name."""


async def _connect(address: Address) -> socket.socket:
    """asyncio looks the name up and tries each of its addresses. Then the socket is taken away from it."""
    loop = asyncio.get_running_loop()
    transport, _ = await loop.create_connection(asyncio.Protocol, address.host, address.port)
    try:
        sock: socket.socket = transport.get_extra_info("socket").dup()
    finally:
        transport.abort()
    return sock


class LocalRoute:
    """A site that has yet to start is worth waiting for, but a wrong name is not."""

    pause_s = 0.05  # between tries to connect

    def __init__(self, folder: Path, site: str) -> None:
        if not any(find_addresses(folder, site)):
            sites = [node.name for node in RunFolder(folder).scenario().nodes if node.endpoint]
            if site not in sites:
                raise UnknownSite(
                    f"{folder}: has no site {site!r}; its sites include {', '.join(sites[:10])}"
                )
        self.site, self.cluster = site, folder.absolute()
        self.advice = f"see `swapchain status {self.cluster}`"

    def addresses(self, run: str) -> Iterable[Address]:
        return find_addresses(self.cluster, self.site, run)

    async def open(self, address: Address) -> Streams:
        return streams_over(Stream(await _connect(address)))

    def greeting(self, hello: Hello) -> Hello:
        return hello

    def learn(self, hosts: list[str]) -> None:
        """The folder knows better."""


class RemoteRoute:
    """`cluster` has one ADDRESS:PORT or more, with commas between them."""

    pause_s = 0.25  # since each try costs a host a handshake, just when it may be taking over

    def __init__(self, cluster: str, site: str, token: str) -> None:
        if not (pin := pin_in(token)):
            raise BadInput(
                f"{cluster}: needs a whole token from `swapchain token add`, in {TOKEN_VARIABLE} or as `token=`"
            )
        self.site, self.cluster = site, cluster
        self.advice = f"is a host of the cluster listening at {cluster}?"
        self._token, self._pin, self._client = token, pin, new_secret()
        self._given = [self._address(each.strip()) for each in cluster.split(",")]
        self._learnt: list[Address] = []
        self._foreign: list[Address] = []
        self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._tls.minimum_version = ssl.TLSVersion.TLSv1_3
        self._tls.check_hostname, self._tls.verify_mode = False, ssl.CERT_NONE  # `open` checks the pin

    def addresses(self, run: str) -> Iterable[Address]:
        """The given ones stay, since they may be the only way through a firewall."""
        return [*self._learnt, *self._given]

    async def open(self, address: Address) -> Streams:
        """Only to the cluster that the token is of."""
        with ExitStack() as unless_ours:
            plain = unless_ours.enter_context(await _connect(address))
            sock = self._tls.wrap_socket(plain, do_handshake_on_connect=False, server_hostname=address.host)
            await (stream := Stream(unless_ours.enter_context(sock))).shake_hands()
            if pin_of(sock.getpeercert(binary_form=True) or b"") == self._pin:
                unless_ours.pop_all()
                return streams_over(stream)
        if not self._learnt:
            self._foreign += [address] * (address not in self._foreign)
            if all(each in self._foreign for each in self._given):
                raise Refusal(
                    "bad_token", f"the token is not of the cluster at {self.cluster}, and was not sent"
                )
        raise ConnectionRefusedError

    def greeting(self, hello: Hello) -> Hello:
        return RemoteHello(**asdict(replace(hello, client=self._client)), site=self.site)

    def learn(self, hosts: list[str]) -> None:
        self._learnt = [self._address(each) for each in hosts]

    def _address(self, text: str) -> Address:
        host, port = split_address(text) or ("", 0)
        if not (host and port):
            raise BadInput(f"{text!r} must be ADDRESS:PORT, since a token is for a cluster's `--listen`")
        return Address(host, port, self._token, self._pin)


Route = LocalRoute | RemoteRoute


def is_remote(cluster: str | PathLike[str]) -> bool:
    """A folder may have a name like an address."""
    return all(split_address(each) for each in os.fspath(cluster).split(",")) and not is_dir(Path(cluster))


def route_to(cluster: str | PathLike[str], site: str, token: str | None) -> Route:
    if token is None and not is_remote(cluster):
        return LocalRoute(Path(cluster), site)
    token = os.environ.get(TOKEN_VARIABLE, "") if token is None else token
    return RemoteRoute(os.fspath(cluster), site, token.strip())
