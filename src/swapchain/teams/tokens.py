"""Adds, lists and revokes the tokens of a cluster that is up."""

import ssl
from contextlib import suppress
from pathlib import Path
from time import monotonic, sleep
from typing import Final

from msgspec import ValidationError, convert
from msgspec.structs import replace

from swapchain.client_protocol.messages import MOST_CLIENTS, Limits, Team
from swapchain.client_protocol.remote import digest_of, new_secret, pin_of
from swapchain.cluster.access import Access, ChangeAccess, Grant
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.map import Map
from swapchain.cluster.net.certificate import key_and_certificate
from swapchain.cluster.run_dir import new_key
from swapchain.errors import BadInput, RunFailed
from swapchain.formats.folder import RunFolder

_ID_LENGTH: Final = 8
_LOOK_EVERY: Final = 0.1  # wall seconds


def id_of(digest: str) -> str:
    return digest[:_ID_LENGTH]


class Tokens:
    """`map` is the latest of any host that has a right to serve, so it has every token that has been given out."""

    def __init__(self, path: Path, wait_s: float) -> None:
        self._control, self._wait_s = ControlClient(path), wait_s
        if not self._control.info.options.stay_up:
            raise BadInput(
                f"{path}: is the folder of a `run`, and only a cluster that `up` has started has teams"
            )
        self._ranks = {*self._control.answering()}  # a silent one is slow to ask
        self._agree(Access(), "the cluster has not started, or these machines are cut off from the rest")

    def add(self, team: str, priority: float | None, connections: int) -> str:
        try:
            convert(team, Team)
        except ValidationError:
            raise BadInput(f"{team!r} is no team's name, which has 1 to 15 of A-Za-z0-9_.-") from None
        if priority is None:
            priority = RunFolder(self._control.path).scenario().load.priority
        try:
            convert({"priority": priority, "connections": connections}, Limits)
        except ValidationError:
            raise BadInput(
                f"--priority is from 0.001 to 1000, and --connections from 1 to {MOST_CLIENTS}"
            ) from None
        secret = new_secret()
        self._agree(
            Access(new_key(), {digest_of(secret): Grant(team, priority, connections)}), "no token was made"
        )
        certificate = key_and_certificate(self.map.access.key)[1]
        return f"{pin_of(ssl.PEM_cert_to_DER_cert(certificate.decode()))}.{secret}"

    def revoke(self, team: str, token_id: str | None) -> list[str]:
        """That one of the team's, or all. Returns their IDs."""
        revoked = {
            digest: replace(grant, revoked=True)
            for digest, grant in self.map.access.grants.items()
            if grant.team == team and token_id in (None, id_of(digest))
        }
        if not revoked:
            which = "" if token_id is None else " with that ID"
            raise BadInput(f"{team!r} has no token{which}; see `swapchain token list {self._control.path}`")
        self._agree(Access(grants=revoked), "the revocation may not hold everywhere, so give it again")
        return [id_of(digest) for digest in revoked]

    def _agree(self, change: Access, otherwise: str) -> None:
        """Until every host that may serve has it. Any other lets no client in before it has caught up.

        A host that has no right to serve, as while its nodes hang on a disk, can still say that it has the change.
        """
        deadline = monotonic() + self._wait_s
        while True:
            answers: dict[int, Map] = {}
            for rank in self._ranks:
                with suppress(OSError):
                    answers[rank] = self._control.ask(rank, ChangeAccess(change), Map)
            self.map = max((its for its in answers.values() if its.council), key=Map.age, default=Map())
            have_it = {rank for rank, its in answers.items() if its.access.includes(change)}
            if self.map.council and (change == Access() or have_it >= self.map.lives.keys()):
                return
            if monotonic() > deadline:
                raise RunFailed(
                    f"the machines have not agreed in {self._wait_s:g} s: {otherwise}. See `swapchain status`"
                )
            if answers.keys() != self.map.lives.keys() or not answers:
                self._ranks = {*self._control.fetch_statuses()}
            sleep(_LOOK_EVERY)
