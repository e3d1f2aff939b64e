"""What the two ends of a ledger say to each other."""

from msgspec import Struct

from swapchain.formats.entries import Entry


class Repair(Struct, array_like=True, gc=False):
    """For an end that has restarted: what the sender holds of that end's stream."""

    length: int
    eras: dict[int, int]  # the place of each `Era` entry, and its boot time
    first: int
    entries: list[Entry]
    own_eras: dict[int, int]  # of the sender's own stream, against which that end checks its copy


class Letter(Struct, array_like=True, gc=False, tag=0):
    """Keeps the two copies of a ledger equal."""

    boot: int  # the sender's start time
    to_boot: int  # the receiver's, as far as the sender knows
    number: int  # counts the sender's letters, so that a duplicate is not answered again
    stage: int  # how far the sender has reconciled
    own: int  # the length of the sender's stream
    copy: int  # how much of the receiver's stream is on the sender's disk
    first: int
    entries: list[Entry]  # of the sender's stream, and on its disk
    repair: Repair | None
    urgent: bool  # someone is waiting for the answer
    again: bool  # the sender has waited in vain
    backlog: int  # how long requests wait for a chain at the sender
