"""Which teams may use a cluster from elsewhere. The council keeps this in its map."""

from msgspec import Struct
from msgspec.structs import replace


class Grant(Struct, frozen=True):
    """What one token opens."""

    team: str
    priority: float  # these two are as in `Limits`
    connections: int
    revoked: bool = False


class Access(Struct, frozen=True, omit_defaults=True):
    """It only ever grows, so a change may be repeated, or come late."""

    key: bytes = (
        b""  # from which the certificate for clients follows. Unlike the hosts' key, it never changes
    )
    grants: dict[str, Grant] = {}  # by their tokens' digests

    def merged(self, other: "Access") -> "Access":
        """The first key stays, and so does a revocation."""
        new = {
            digest: its for digest, its in other.grants.items() if its.revoked or digest not in self.grants
        }
        return Access(self.key or other.key, self.grants | new)

    def includes(self, other: "Access") -> bool:
        return self.merged(other) == self

    def all_revoked(self) -> "Access":
        return Access(self.key, {digest: replace(its, revoked=True) for digest, its in self.grants.items()})


class ChangeAccess(Struct, tag=True):
    """To a host, which reports it until the map has it.

    It answers at once with its map. Without a right to serve, that is blank but for its `Access`.
    """

    change: Access
