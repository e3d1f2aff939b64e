"""A sealed copy of one of the user's functions. Reading it runs nothing; `plugins` makes and loads it."""

from collections.abc import Iterable
from hashlib import sha256

from msgspec import Struct


class SourceFile(Struct, frozen=True):
    module: str
    path: bytes
    text: bytes


class Seal(Struct, frozen=True):
    function: str  # `module:function`, without parameters
    copy: bytes  # pickled, and the same wherever and whenever the same code and values are sealed
    code_files: tuple[bytes, ...]  # which `copy` has only by number, so that a project may move
    imports: tuple[str, ...]  # the libraries' modules that the code may use
    sources: tuple[SourceFile, ...]
    libraries: tuple[tuple[str, str], ...]  # names and versions
    made_by: str  # the versions of Python and swapchain
    identity: str = ""  # as `identify` gave it
    origin: str = ""  # the identity that it had at first, if another Python or release has sealed it again
    trials: tuple[tuple[str, str], ...] = ()  # digests of what was asked, and of the answers
    may_hash: bool = True  # its answers may depend on how texts hash, as through the order of a set

    @property
    def may_be_forked(self) -> bool:
        """A forked process would wait for ever for the threads of a Polars that has been used."""
        return "polars" not in dict(self.libraries)

    def identify(self) -> str:
        return sha256(self.copy + repr(self.libraries).encode()).hexdigest()[:16]

    def __repr__(self) -> str:
        return f"<sealed {self.function} {self.identity}>"


def shared_digest(seals: Iterable[Seal]) -> str:
    """The same on all the machines of a run, whatever Python each has."""
    return sha256(repr([seal.origin or seal.identity for seal in seals]).encode()).hexdigest()[:16]


def identities(seals: Iterable[Seal]) -> dict[str, str]:
    return {seal.function: seal.identity for seal in seals}
