"""What hosts say to each other. Any message may be lost, repeated or late.

A *stamp* is a reading of the leader's clock. Whoever echoes it shows that it was there after that time.
"""

from typing import Generic

from msgspec import Struct

from swapchain.cluster.council.records import Entry, Snapshot, Standing, Term
from swapchain.cluster.council.rules import C, R, S
from swapchain.formats.lineage import Tip


class _Body(Struct, frozen=True, array_like=True, tag=True):
    pass


class Excerpt(Struct, Generic[S, C], frozen=True, array_like=True):
    """The part of the leader's log that follows the index `after`."""

    after: int
    after_term: Term
    entries: tuple[Entry[C], ...]
    commit: int
    snapshot: Snapshot[S] | None  # up to `after`, if the receiver needs entries that the leader no longer has


class Ask(_Body, frozen=True):
    """For a vote. With no term it is a *poll*, Raft's pre-vote, which binds nobody."""

    term: Term | None
    began: float  # the election, by the candidate's clock
    last: tuple[Term, int]  # the term and index of the candidate's last entry
    history: int  # of that entry
    pending: tuple[Term, ...]  # of the entries up to there that it has yet to apply


class Vote(_Body, frozen=True):
    """Only a yes is sent."""

    term: Term  # the sender's
    poll: float | None  # for a poll, when that began


class Append(_Body, Generic[S, C], frozen=True):
    term: Term
    stamp: float
    excerpt: Excerpt[S, C]
    stretch: int = 1  # of the time for which the receiver is to bear the leader's silence


class Ack(_Body, frozen=True):
    term: Term  # the sender's
    echo: float
    held: int  # up to this index its log is the leader's
    saved: int  # and up to this one that is on its disk
    gap: bool  # it has missed entries


class Report(_Body, Generic[R], frozen=True):
    body: R
    sent_at: float  # by the sender's clock
    term: Term  # of the latest answer
    echo: float
    commit: int
    gap: bool
    sound: bool  # its disk takes writes
    joined: int = 0  # the commit with which this life got its first right, if it has had one


class Answer(_Body, Generic[S, C], frozen=True):
    """With no excerpt, it asks for a report that echoes it."""

    term: Term
    stamp: float
    life: int  # that it is meant for
    excerpt: Excerpt[S, C] | None  # with committed entries only
    right_from: float | None  # the `sent_at` of the report that has earned a right to serve
    stretch: int = 1  # of that right


class Redirect(_Body, frozen=True):
    """The reply to a report from a host that does not lead."""

    leader: int | None


class Dismiss(_Body, frozen=True):
    """The reply to a report from a life that another has followed."""

    life: int


class Message(Struct, Generic[S, C, R], frozen=True, array_like=True):
    sender: int
    life: int
    name: int  # as in `Replica`
    standing: Standing
    history: int  # of what the sender has applied
    body: Ask | Vote | Append[S, C] | Ack | Report[R] | Answer[S, C] | Redirect | Dismiss
    tip: Tip = (0, 0)  # of the lineage of what it has applied
    stretch: int = 1  # that the sender needs, or that any host does if the sender leads
    hosts: int = 0  # as in `Replica`
