"""What a client elsewhere has in place of a run folder: a host's address, and its team's token.

A token is the SHA-256 of the cluster's certificate, a full stop, and a secret. So it also tells its holder whom to
show it to, and no certificate authority or machine name is involved.
"""

import re
import secrets
from contextlib import suppress
from hashlib import sha256
from typing import Final
from urllib.parse import urlsplit

from swapchain.client_protocol.messages import Hello

TOKEN_VARIABLE: Final = "SWAPCHAIN_TOKEN"
_TOKEN: Final = re.compile(r"([0-9a-f]{64})\.[0-9a-f]{32}")


class RemoteHello(Hello, tag="hello"):
    site: str = ""


def pin_of(certificate: bytes) -> str:
    """The certificate is in DER."""
    return sha256(certificate).hexdigest()


def new_secret() -> str:
    return secrets.token_hex(16)


def pin_in(token: str) -> str | None:
    """None if it is no token."""
    return found[1] if (found := _TOKEN.fullmatch(token)) else None


def digest_of(token: str) -> str:
    """All that the cluster keeps of a token, or of just its secret. That is random, so a quick hash will do."""
    return sha256(token.rpartition(".")[2].encode()).hexdigest()


def split_address(text: str) -> tuple[str, int] | None:
    """None unless it is ADDRESS:PORT. The address may be empty."""
    with suppress(ValueError):
        parts = urlsplit(f"//{text}")
        if parts.port is not None and not parts.path:
            return parts.hostname or "", parts.port
    return None


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
