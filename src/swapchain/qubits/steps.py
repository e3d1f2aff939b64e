"""What a site asks of the qubit server. Each site numbers its own qubits."""

from typing import Final, Literal

from msgspec import Struct

from swapchain.client_protocol.messages import GateName

MOST_ENTANGLED: Final = 16  # qubits in one state vector, which then takes 1 MiB
MOST_SHOWN: Final = 10  # qubits whose joint state fits in one line to a client


class Prepare(Struct, tag=True, array_like=True):
    """In the state |0>."""

    qubit: int


class TakeHalf(Struct, tag=True, array_like=True):
    """Of the state |00> + |11>, whose other half is the `peer`'s to take."""

    qubit: int
    pair: int
    peer: int
    closes: int  # the same at both ends
    over: int  # by now the peer has probably passed this time


class Gate(Struct, tag=True, array_like=True):
    name: GateName
    qubits: list[int]
    angle: float = 0.0


class Fit(Struct, tag=True, array_like=True):
    """Fails as `too_large` unless the qubits of each group can be joined. A `Gate` itself never fails."""

    groups: list[list[int]]


class Aged(Struct, tag=True, array_like=True):
    """The qubit has had the errors of its storage up to this time."""

    qubit: int
    until: int


class Collapse(Struct, tag=True, array_like=True):
    """Measure in Z, and free the qubit. The bit is 1 if `draw` is below the chance of that.

    If `past` is given, nothing is done unless it has every other site that shares the qubit's state.
    """

    qubit: int
    draw: float
    past: list[int] | None = None
    keep: bool = False  # the qubit is not freed, but left in the state of its bit


class Inspect(Struct, tag=True, array_like=True):
    """For the qubit's Bloch vector. `past` is as in `Collapse`."""

    qubit: int
    past: list[int] | None = None
    whole: bool = (
        False  # also for the amplitudes of all the qubits that are joined to it, unless they are too many
    )


class Abandon(Struct, tag=True, array_like=True):
    """These qubits, or all of the site's."""

    qubits: list[int] | None = None


Step = Prepare | TakeHalf | Gate | Fit | Aged | Collapse | Inspect | Abandon


class Joined(Struct, array_like=True):
    """A qubit of a joint state, as the site that took or made it knows it."""

    site: int
    qubit: int
    aged_until: int | None  # None for a half that has not been taken


class Result(Struct, array_like=True):
    """Of the last step, or of the first one that failed. Those before it are done.

    A pair is `lost` if its other half may be gone from the server without a trace. `restarted` means that the site's
    qubits are lost, and that no step was tried.
    """

    failure: Literal["", "lost", "too_large", "restarted"] = ""
    bit: int = 0
    awaited: list[int] = []  # the sites that `past` lacks
    bloch: tuple[float, float, float] = (0.0, 0.0, 0.0)
    amplitudes: list[tuple[float, float]] = []  # real and imaginary parts
    joined: list[Joined] = []  # the qubits that those are of, from the highest bit down
    cost_s: float = 0.0  # what all the steps count for, in seconds of the server's time
