"""Mutual TLS 1.3 between all who know a run's key.

Each derives the same Ed25519 key and self-signed certificate from it, shows that certificate, and trusts no other.
A shard of a generation names it when it calls, and takes no call that names another. That fences a stale one.
"""

import hmac
import os
import socket
import ssl
from functools import lru_cache

from swapchain.files.descriptors import memory_file

_generation: str | None = None  # of this process and its children


def enter_generation(number: int) -> None:
    global _generation
    _generation = f"generation-{number}"


def wrap(connection: socket.socket, key: bytes, server: bool) -> ssl.SSLSocket:
    """The TLS socket takes the connection over."""
    return context(key, server).wrap_socket(
        connection, server, server_hostname=None if server else _generation
    )


def derive(key: bytes, purpose: str) -> bytes:
    """HKDF with SHA-256 and no salt."""
    return hmac.digest(hmac.digest(bytes(32), key, "sha256"), f"swapchain {purpose}\1".encode(), "sha256")


@lru_cache(8)
def context(key: bytes, server: bool) -> ssl.SSLContext:
    """A handshake with a server that has another key raises `ssl.SSLCertVerificationError` at the client."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
    tls.minimum_version = ssl.TLSVersion.TLSv1_3
    tls.check_hostname = False  # the certificate stands for the run, on whichever machine
    tls.verify_mode = ssl.CERT_REQUIRED
    tls.load_verify_locations(cadata=load_identity(tls, derive(key, "tls")))
    if server:
        tls.num_tickets = 0  # so a client that only sends has nothing to read
        tls.sni_callback = _check_generation
    return tls


def load_identity(tls: ssl.SSLContext, secret: bytes) -> str:
    """Returns the certificate that it then shows, in PEM."""
    from swapchain.cluster.net.certificate import key_and_certificate  # whose library would slow every fork

    private, certificate = key_and_certificate(secret)
    with os.fdopen(memory_file(), "wb", buffering=0) as file:  # `ssl` takes a key only by its path
        file.write(private + certificate)
        tls.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
    return certificate.decode()


def _check_generation(connection: object, name: str | None, tls: object) -> int | None:
    return (
        None
        if _generation is None or name in (None, _generation)
        else ssl.ALERT_DESCRIPTION_UNRECOGNIZED_NAME
    )
