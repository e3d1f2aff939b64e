"""What `swapchain restart` asks of a host. The command is often of a later release, so fields may only be added."""

from msgspec import Struct


class GetReadiness(Struct, tag=True):
    """Answered with `Readiness`."""

    probe: bool = False  # whether the host is to try the installed package first


class Readiness(Struct):
    version: str  # that the host runs
    process: int  # a number that is drawn anew at each start, and so by a successor
    has_leader: bool
    installed: str = ""  # the version that the probe has found, if that can go on from the host's folder
    failure: str = ""  # or else why it cannot


class RestartAll(Struct, tag=True):
    """The council begins only while just these hosts are there. Answered with None at once."""

    lives: dict[int, int]
    half_done: bool = (
        False  # hosts of two versions are up, so an old one that has no leader need not wait for any
    )
