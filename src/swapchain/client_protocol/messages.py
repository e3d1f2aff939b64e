"""The client protocol's messages and limits. Each message is one line of JSON, and `type` says which.

Times are simulated milliseconds. Identities are strings, because they outgrow a double.
"""

from collections.abc import Iterable
from json import dumps
from typing import Annotated, Final, Literal

from msgspec import UNSET, DecodeError, Meta, Struct, UnsetType, json

VERSION: Final = 1
LONGEST_LINE: Final = 1 << 16  # bytes
MOST_UNREAD: Final = 1 << 20  # bytes that may wait for one client
LONGEST_GREETING: Final = 1 << 28  # bytes. A hello or a welcome has less, also in the largest network
MOST_CLIENTS: Final = 2000  # of one site, besides those of teams
MOST_OPEN: Final = 1024  # requests that one application, or one whole team, has submitted at one site
MOST_WAITING: Final = 4096  # commands of one connection that have no answer yet
MOST_HELD: Final = 4 * MOST_WAITING  # with the submits that wait for a ledger, which are never refused
MOST_QUBITS: Final = 4096  # that one connection holds
MOST_GATES: Final = 256  # in one command
LONGEST_MESSAGE: Final = 1 << 14  # bytes in one `send`
MOST_MAIL: Final = (
    1 << 22
)  # bytes of one application's messages on their way to a peer, and again unread there
MOST_TEAM_MAIL: Final = 4 * MOST_MAIL  # the same for all of a team's applications
MOST_MAILING: Final = 1024  # applications of one team that have unread messages for a peer
DRAWN_KEY: Final = "drawn:"  # a key that begins so was drawn at random, and tells nothing of its program
MALFORMED: Final = (DecodeError, UnicodeDecodeError, RecursionError)  # what decoding a line can raise

Basis = Literal["X", "Y", "Z"]
Pauli = Literal["I", "X", "Y", "Z"]
GateName = Literal["x", "y", "z", "h", "s", "t", "rx", "ry", "rz", "cnot", "cz"]
Kind = Literal["keep", "measure", "qubit"]
Grade = Literal["leased", "confirmed", "measured"]
Outcome = Literal["open", "delivered", "expired", "failed"]
EventName = Literal["accepted", "opened", "delivered", "void", "ended"]

# The ledger holds "app/key", in at most 80 bytes. The built-in clients' keys have no slash.
_NAME: Final = "[A-Za-z0-9_.-]{1,15}"
Team = Annotated[str, Meta(pattern=rf"^{_NAME}\Z")]
App = Annotated[str, Meta(pattern=rf"^({_NAME}:)?{_NAME}\Z")]  # a team's begins with the team
Key = Annotated[str, Meta(pattern=r"^[ -~]{1,48}\Z")]
Name = Annotated[str, Meta(max_length=64)]  # of a client or a reader
Duration = Annotated[float, Meta(gt=0, le=86_400_000)]
Priority = Annotated[float, Meta(ge=0.001, le=1000)]


def room_for_cursors(sites: Iterable[str]) -> int:
    """The bytes that a hello may have beyond `LONGEST_LINE`, since it may name every site twice."""
    return sum(2 * len(dumps(name)) + 80 for name in sites)


def app_of(ledger_key: str) -> str:
    return ledger_key.partition("/")[0]


def team_of(app: str) -> str:
    """Empty for an application of the cluster's owner."""
    return app.rpartition(":")[0]


def owner_of(app: str) -> str:
    """To whom limits apply. A team can make up any number of applications."""
    return app[: app.index(":") + 1] if ":" in app else app


class _Ref(Struct):
    ref: int | None = None


def ref_of(line: bytes) -> int | None:
    """Also of a line that is no sound command."""
    try:
        return json.decode(line, type=_Ref).ref
    except MALFORMED:
        return None


class _Token(Struct):
    token: str


def token_of(line: bytes) -> str | None:
    """Also of a line that is no sound hello."""
    try:
        return json.decode(line, type=_Token).token
    except MALFORMED:
        return None


class Limits(Struct, frozen=True):
    """Those of a team's token."""

    priority: Priority
    connections: Annotated[int, Meta(ge=1, le=MOST_CLIENTS)]  # of the whole team, to one site


class Command(Struct, kw_only=True, tag=str.lower, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    """Each command gets one answer, which repeats its `ref`."""

    ref: int | None = None


class Hello(Command):
    token: str
    app: App = "default"
    after: dict[str, Annotated[int, Meta(ge=0, le=2**53)]] = {}
    version: int = VERSION
    last: dict[str, str] = {}  # for a cursor in `after`: its event's `history`, or else its `subject`
    lockstep: bool = False  # time stands still from each line that the site sends until the next `Wait`
    history: bool = True  # otherwise a peer that `after` lacks begins at the present
    client: Name = ""  # the same on all its connections. A command on one ends the earlier ones
    limits: Limits | None = None  # a host's proxy puts them in
    events: list[EventName] | None = None  # the only ones that it is sent
    batches: bool = False  # each line after the welcome is an array of messages


class Ping(Command):
    """Asks whether the site is there, and how far it has got with the history."""

    client: Name = ""  # for a connection whose `Hello` had none
    heard: int = 0  # lines so far, which shows until when the client has been there


class Defer(Command):
    """With each peer of whom more than so many verdicts are still to be sent, the events go on at the present."""

    most: Annotated[int, Meta(ge=0, le=2**53)] = 0


class History(Command):
    """Asks for the next few verdicts with a peer, between two cursors."""

    peer: str
    after: Annotated[int, Meta(ge=0, le=2**53)] = 0
    until: Annotated[int, Meta(ge=0, le=2**53)] = 2**53


class Submit(Command):
    peer: str
    key: Key
    kind: Kind = "keep"
    pairs: Annotated[int, Meta(ge=1, le=1_000_000)] = 1
    deadline_ms: Duration = 60_000
    hold_ms: Duration | None = None
    confirmed: bool | None = None
    min_fidelity: Annotated[float, Meta(ge=0, le=1)] | None = None
    bases: Annotated[str, Meta(pattern=r"^[XYZ]{1,3}\Z")] = "XYZ"
    priority: Priority | None = None


class Ask(Command):
    peer: str
    key: Key
    incoming: bool = False


class Cancel(Ask):
    """Names a request as `Ask` does, and has the same answer."""


class Measure(Command):
    """Either a pair or a qubit, which is then gone."""

    basis: Basis
    pair: str = ""
    qubit: str = ""
    keep: bool = False  # a qubit stays, in the state of its bit


class Teleport(Command):
    pair: str
    basis: Basis
    bit: Annotated[int, Meta(ge=0, le=1)]


class Take(Command):
    """Moves this site's half of a `qubit` pair into its processor."""

    pair: str


class NewQubit(Command, tag="qubit"):
    """In the state |0>."""


class Apply(Command):
    gate: GateName
    qubits: list[str]  # the control first
    angle: float | None = None  # radians


class Gate(Struct, forbid_unknown_fields=True, omit_defaults=True):
    """As in `Apply`."""

    gate: GateName
    qubits: list[str]
    angle: float | None = None


def fault_of(gate: Apply | Gate) -> str:
    """What is wrong with its qubits or its angle, if anything."""
    name, count = gate.gate, 2 if gate.gate in ("cnot", "cz") else 1
    if not len(gate.qubits) == len(set(gate.qubits)) == count:
        return f"{name} takes {'two different qubits' if count == 2 else 'one qubit'}"
    if name.startswith("r") == (gate.angle is None):
        return f"{name} takes {'an' if gate.angle is None else 'no'} angle"
    return ""


class Gates(Command):
    """Applies them in order. If it is refused, none is applied."""

    gates: Annotated[list[Gate], Meta(max_length=MOST_GATES)]
    joins: list[list[str]] = []  # it is refused unless later gates could join the qubits of each of these


class Peek(Command):
    """Asks for what no hardware could tell: a qubit's own state, given the errors and bits drawn so far."""

    qubit: str
    whole: bool = False  # also the joint state that it is part of


class Send(Command):
    peer: str
    data: Annotated[bytes, Meta(max_length=LONGEST_MESSAGE)]
    number: Annotated[int, Meta(ge=0, le=2**53)] = 0  # rises with a client's messages, so a repeat is known


class Doubt(Command):
    """No program will hear how the `Send` of this number has fared. Unless this site took it, the reader is told."""

    peer: str
    number: Annotated[int, Meta(ge=0, le=2**53)] = 0  # 0 for one that an earlier incarnation may have lost


class _Reading(Command):
    """The site keeps the message that it last gave this reader, until the next such command says whether it arrived."""

    peer: str
    got: int | None = (
        None  # the `ref` of the last `Receive` whose answer the program got; by default it got all
    )
    reader: Name = ""  # a name that outlasts the connection


class Receive(_Reading):
    told: bool = False  # the program knows that the site's own restart may have lost messages


class Withdraw(_Reading):
    """Has this reader's waiting `Receive`s from the peer refused."""


class Sleep(Command):
    ms: Annotated[float, Meta(ge=0, le=2**47 // 1000)]
    until: bool = False  # `ms` is a time on the site's clock


class Wait(Command):
    """In lockstep: the program has done all that the first `heard` lines led to. It has no answer."""

    heard: int


ProgramCommand = Measure | Teleport | Take | NewQubit | Apply | Gates | Peek | Receive | Withdraw | Sleep
AnyCommand = Hello | Ping | Defer | History | Wait | Submit | Ask | Cancel | Send | Doubt | ProgramCommand


class Message(Struct, kw_only=True, tag=str.lower, gc=False):
    """What a site sends: an answer or an event."""


class Request(Message):
    """A request's terms, the same at both sites."""

    request: str
    peer: str
    key: str
    incoming: bool  # it was submitted at `peer`
    kind: Kind
    pairs: int
    deadline_ms: float
    hold_ms: float
    confirmed: bool
    min_fidelity: float
    bases: str
    priority: float = 1.0


class Welcome(Message):
    site: str
    peers: list[str]
    version: int
    ref: int | None = None
    proof: str = ""  # as in the site's address file
    run: str = ""  # cursors count only within one run
    after: dict[str, int] | UnsetType = UNSET  # these two as in `Hello`, if that has skipped the history
    last: dict[str, str] | UnsetType = UNSET
    boot: int = 0  # changes when the site restarts
    hosts: list[str] | UnsetType = UNSET  # for a team's client: each ADDRESS:PORT, the best first
    knows_clients: bool = False  # before 0.5.0, a site refuses the fields of `Ping`, `number` and `told`


class Pong(Message):
    """The peers of whom there is history still to come."""

    behind: list[str]  # it is being sent
    waiting: list[str]  # it must first be agreed with that peer
    ref: int | None = None
    unused: list[str] = []  # of `waiting`: the peer is silent, and this site's disk knows of no such history
    hosts: list[str] | UnsetType = UNSET  # as in `Welcome`, if they have changed
    unnoted: list[str] | UnsetType = (
        UNSET  # in lockstep it is empty, which spares clients of 0.5.0 a needless `Doubt`
    )


class Status(Request):
    """The answer to `Submit`, `Ask` and `Cancel`. The request is accepted."""

    delivered: int = 0
    outcome: Outcome = "open"
    reason: str = ""
    cursor: int = 0  # of its latest event
    ref: int | None = None
    history: str = ""  # of that event


class Measured(Message):
    bit: int
    at_ms: float
    ref: int | None = None
    fidelity: float | UnsetType = UNSET  # of a pair, if both its halves have been stored until now


class Teleported(Message):
    pauli: Pauli
    at_ms: float
    ref: int | None = None
    fidelity: float | UnsetType = UNSET  # as in `Measured`


class Qubit(Message):
    """A qubit in the site's processor. It is the answer to `Take` and `NewQubit`."""

    qubit: str
    at_ms: float
    ref: int | None = None
    fidelity: float | UnsetType = UNSET  # as in `Measured`


class Peeked(Message):
    bloch: tuple[float, float, float]  # the means of X, Y and Z
    at_ms: float
    ref: int | None = None
    amplitudes: list[tuple[float, float]] | UnsetType = (
        UNSET  # of the `whole` state: real and imaginary parts
    )


class Done(Message):
    """The answer to a command that has nothing else to report."""

    at_ms: float
    ref: int | None = None


class Received(Message):
    data: bytes
    at_ms: float
    ref: int | None = None


class Refused(Message):
    reason: str
    message: str
    retry_ms: float | None = None  # when the same command may succeed
    ref: int | None = None
    proof: str | UnsetType = UNSET  # as in a `Welcome`, for a hello that had the token
    fidelity_bound: float | UnsetType = UNSET  # for `low_fidelity`: no plan can deliver more
    ruled_out: bool | UnsetType = UNSET  # by that bound. Otherwise the planner has only found no plan


class Accepted(Request):
    """Both sites have the request on disk. It is the request's first event."""


class Opened(Message):
    """A `keep` or `qubit` pair can be used, from `at_ms` until before `closes_ms`."""

    request: str
    peer: str
    pair: str
    grade: Grade
    at_ms: float
    closes_ms: float
    correction: Pauli  # the sites apply it themselves
    fidelity: float
    fidelity_at_use: float | UnsetType = UNSET  # the Python client copies it here from the use's answer


class Delivered(Message):
    """A pair counts, at the same `position` at both sites. A `measure` pair comes with its basis and bit."""

    request: str
    peer: str
    cursor: int
    pair: str
    position: int
    grade: Grade
    fidelity: float
    basis: Basis | None = None
    bit: int | None = None
    history: str = ""  # a digest of the run, and of all of this application's verdicts up to here


class Void(Message):
    """A pair that opened at one site or both does not count."""

    request: str
    peer: str
    cursor: int
    pair: str
    history: str = ""


class Ended(Message):
    """The request's last event. Any pair of it that is not delivered by now is void."""

    request: str
    peer: str
    cursor: int
    outcome: Outcome
    reason: str
    delivered: int
    history: str = ""


class Deferred(Message):
    """After a `Defer`: this peer's verdicts up to `cursor` are sent only when a `History` asks for them."""

    peer: str
    cursor: int
    history: str
    spanning: list[
        str
    ]  # the requests that have verdicts among those, and are unfinished as far as the client knows


class Page(Message):
    """The answer to `History`. It introduces each request before its first verdict here."""

    peer: str
    after: int
    events: list[Accepted | Delivered | Void | Ended]
    ref: int | None = None


Answer = Welcome | Pong | Page | Status | Measured | Teleported | Qubit | Peeked | Done | Received | Refused
Verdict = Delivered | Void | Ended
Event = Accepted | Opened | Verdict


def subject(verdict: Verdict) -> str:
    """What a verdict is about. Two histories can have the same at one cursor."""
    return verdict.request if isinstance(verdict, Ended) else verdict.pair


class Refusal(Exception):
    """A site will not do what it was asked. `reason` is one word, for programs."""

    fidelity_bound: float | None = None  # these two are as in a `Refused`
    ruled_out: bool | None = None

    def __init__(self, reason: str, message: str, retry_ms: float | None = None) -> None:
        super().__init__(reason, message, retry_ms)
        self.reason, self.message, self.retry_ms = reason, message, retry_ms

    def __str__(self) -> str:
        return f"{self.reason}: {self.message}"
