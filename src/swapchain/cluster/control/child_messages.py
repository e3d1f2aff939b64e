"""What a host and its child processes say to each other, over a socket pair."""

import socket
from multiprocessing.connection import Connection

from msgspec import Struct, msgpack

from swapchain.cluster.control.api import PhaseRequest
from swapchain.cluster.copies.messages import CopyReport
from swapchain.formats.scenario_model import Fault


class StartNode(Struct, tag=True):
    """The first command to a node's process."""

    node: int
    boot: int  # 0 for a folder's very first start
    faults: dict[int, Fault]
    asking: bool  # whether the built-in clients still make requests
    saved: bool = False  # it is loaded from the checkpoint at `boot`, and does not boot


class Faults(Struct, tag=True):
    """By number, all the faults that the node must carry out itself: see `local_faults`."""

    faults: dict[int, Fault]


class Backlog(Struct, tag=True):
    """What came to the node's inbox while it was dead or stopped."""

    batches: list[bytes]


class StopAsking(Struct, tag=True):
    """The built-in clients make no new requests."""


class Save(Struct, tag=True):
    """Into the checkpoint at this time. Answered with `Saved`."""

    time: int


class SharePages(Struct, tag=True):
    """To a node that has saved itself: it gives back the memory that it took, and shares its pages again."""


class CloseTraces(Struct, tag=True):
    """The only command to a process that closes these nodes' traces."""

    stops: dict[int, int | None]  # when each stopped, unless it had died earlier
    end: int


class LoadAudit(Struct, tag=True):
    """The first command to a process that loads the audit's modules, and then waits for `RunFinalAudit`."""


class RunFinalAudit(Struct, tag=True):
    """Audit the run, or lead these shards in that."""

    shards: list[int]
    started: float  # on the monotonic clock


class RunAuditPhase(Struct, tag=True):
    request: PhaseRequest


class RunLiveAuditRound(Struct, tag=True):
    until: int


class CarryLinks(Struct, tag=True):
    """The first command to the bridge."""


class AppendWrites(Struct, tag=True):
    """The first command to the write log's `appender`."""

    lap_size: int  # bytes


class MoveWrites(Struct, tag=True):
    """The first command to the write log's `mover`."""


class MoveLastWrites(Struct, tag=True):
    """The only command to a process that moves the writes out of some laps of the write log, at a stop."""

    crew: int  # how many children it forks for that
    first_lap: int
    end_lap: int


class Done(Struct, tag=True):
    result: bytes = b""


class Ready(Struct, tag=True):
    """The node has booted."""


class Saved(Struct, tag=True):
    time: int
    checksum: int = 0
    trace: int = 0  # bytes
    writes: int | None = None
    failure: str = ""
    trace_time: int = 0  # of its last record


class Refusals(Struct, tag=True):
    notes: dict[str, str]


class Mistake(Struct, tag=True):
    """The first that the scenario's own code has made in this process."""

    text: str


class Dying(Struct, tag=True):
    """A fault that waited for its moment has fired."""

    fault: int
    time: int


class Crashed(Struct, tag=True):
    message: str


Command = (
    StartNode
    | Faults
    | Backlog
    | StopAsking
    | Save
    | SharePages
    | CloseTraces
    | LoadAudit
    | RunFinalAudit
    | RunAuditPhase
    | RunLiveAuditRound
    | CarryLinks
    | AppendWrites
    | MoveWrites
    | MoveLastWrites
)
Report = Ready | Saved | Refusals | Mistake | Dying | Done | Crashed | CopyReport

_decode = msgpack.Decoder(Command | Report).decode


class ChildPipe:
    def __init__(self, file: int) -> None:
        self._connection = Connection(file)
        self._posted = bytearray()

    def send(self, message: Command | Report) -> None:
        self._connection.send_bytes(msgpack.encode(message))

    def post(self, message: Command) -> None:
        """In place of `send`, which waits for room. It leaves with the next calls of `pump`."""
        body = msgpack.encode(message)
        self._posted += len(body).to_bytes(4, "big") + body  # as a `Connection` frames it

    def pump(self) -> bool:
        """Returns whether some of what was posted still waits for room."""
        sock = socket.socket(fileno=self.fileno())
        try:
            while self._posted:
                del self._posted[: sock.send(self._posted, socket.MSG_DONTWAIT)]
        except BlockingIOError:
            pass
        except ConnectionError:  # the other process has ended, as `receive` will show
            self._posted.clear()
        finally:
            sock.detach()
        return bool(self._posted)

    def receive(self) -> Command | Report | None:
        """Waits for the next message. None: the other process has ended."""
        try:
            message: Command | Report = _decode(self._connection.recv_bytes())
        except (EOFError, ConnectionError):
            return None
        return message

    def has_message(self) -> bool:
        return self._connection.poll()

    def fileno(self) -> int:
        return self._connection.fileno()

    def close(self) -> None:
        self._connection.close()
