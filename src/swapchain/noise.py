"""The noise model: what links, storage, swaps and purification do to a pair. Times are microseconds.

A pair is a mixture of the four Bell states. It is held as three Pauli eigenvalues, each of which is 1 less twice
the error rate in its basis. Independent errors multiply them. docs/physics.md has the formulas.
"""

from math import ceil, exp, floor, inf, log
from typing import Final

from mypy_extensions import mypyc_attr

from swapchain.formats.records import ABOUT_X, ABOUT_Y, UNROTATED
from swapchain.formats.scenario_model import Hardware, Link

_LONGEST: Final = float(1 << 55)
ALIKE: Final = 1e-7  # eigenvalues that are closer differ only by rounding


@mypyc_attr(acyclic=True, free_list_len=1)
class PairState:
    """A pair, or the error that some step adds to one."""

    def __init__(self, x: float, y: float, z: float) -> None:
        self.x: Final = x
        self.y: Final = y
        self.z: Final = z

    def times(self, other: "PairState") -> "PairState":
        """With the errors of both."""
        return PairState(self.x * other.x, self.y * other.y, self.z * other.z)

    def werner(self) -> float:
        """The Werner value of its fidelity."""
        return (self.x + self.y + self.z) / 3

    def fidelity(self) -> float:
        return (1 + (self.x + self.y + self.z)) / 4


def werner_of(fidelity: float) -> float:
    return (4 * fidelity - 1) / 3


def fidelity_of(werner: float) -> float:
    return (1 + 3 * werner) / 4


def link_pair(link: Link, hardware: Hardware) -> PairState:
    """A new pair of this link. Each basis suffers from the errors along the other two."""
    x, y, z = link.error_shares(hardware)
    if x == y == z:
        werner = werner_of(link.fidelity)
        return PairState(werner, werner, werner)
    lost = 2.0 * (1 - link.fidelity)
    return PairState(1 - lost * (y + z), 1 - lost * (x + z), 1 - lost * (x + y))


@mypyc_attr(acyclic=True)
class NodeNoise:
    """One node's memories, gates and measurements. Relaxation is Pauli-twirled, and `t1` may be infinite."""

    def __init__(
        self, t1: float, t2: float, swap_success: float = 1.0, swap_error: float = 0.0, readout_error: float = 0.0
    ) -> None:  # fmt: skip
        self.t1: Final = t1
        self.t2: Final = t2
        self.swap_success: Final = swap_success
        self.gate: Final = 1 - swap_error  # the chance that a swap or a purification step does not depolarise
        self.readout: Final = 1 - 2 * readout_error  # what a measured bit keeps of an eigenvalue
        # A swap's two bits each call for one gate of the correction, and Y suffers from either.
        misread = self.gate * self.readout
        self.swap: Final = PairState(misread, misread * self.readout, misread)

    def storage(self, time: float) -> PairState:
        """The error of keeping one half for so long."""
        across = exp(-time / self.t2)
        return PairState(across, across, across if self.t1 == self.t2 else exp(-time / self.t1))

    def decay_rate(self, state: PairState) -> float:
        """The share of this pair's Werner value that a half here starts to lose in a microsecond."""
        total = state.x + state.y + state.z
        if self.t1 == self.t2 or total <= 0:
            return 1 / self.t2
        return ((state.x + state.y) / self.t2 + state.z / self.t1) / total


def noise_of(hardware: Hardware) -> NodeNoise:
    t1, t2 = hardware.memory_times_ms()
    chances = float(hardware.swap_success), float(hardware.swap_error), float(hardware.readout_error)
    return NodeNoise(t1 * 1000.0, t2 * 1000.0, *chances)


def swapped(parts: list[PairState], relays: list[NodeNoise]) -> PairState:
    """The pair that these relays make of these links or segments, if nothing is stored."""
    x = y = z = 1.0
    for part in parts:
        x, y, z = x * part.x, y * part.y, z * part.z
    for relay in relays:
        x, y, z = x * relay.swap.x, y * relay.swap.y, z * relay.swap.z
    return PairState(x, y, z)


def rotated(state: PairState, rotation: int) -> PairState:
    """The pair after both its nodes have made a quarter turn, which exchanges the two other bases."""
    if rotation == ABOUT_X:
        return PairState(state.x, state.z, state.y)
    return PairState(state.z, state.y, state.x) if rotation == ABOUT_Y else state


def purified(
    kept: PairState, spent: PairState, a: NodeNoise, b: NodeNoise, rotation: int = ABOUT_X
) -> tuple[PairState, float]:
    """One purification step between the nodes a and b: the kept pair if their two bits agree, and the chance of that.

    Each node rotates both its halves. It applies a CNOT from the kept half to the spent one, which may depolarise
    both, and measures the spent one in Z.
    """
    kept, spent = rotated(kept, rotation), rotated(spent, rotation)
    gate, read = a.gate * b.gate, a.readout * b.readout
    chance = (1 + gate * read * kept.z * spent.z) / 2
    scale = gate / (2 * chance)
    x = kept.x * spent.x + read * kept.y * spent.y
    y = kept.y * spent.x + read * kept.x * spent.y
    z = kept.z + read * spent.z
    return PairState(scale * x, scale * y, scale * z), chance


def best_rotation(kept: PairState, spent: PairState) -> int:
    """For one step. It cannot see errors along the basis in which it compares the pairs, so that should be the basis
    with the least eigenvalue. A tie goes to the rotation of DEJMPS.
    """
    x, y, z = kept.x + spent.x, kept.y + spent.y, kept.z + spent.z
    if y <= min(x, z) + ALIKE:
        return ABOUT_X
    return ABOUT_Y if x <= z + ALIKE else UNROTATED


@mypyc_attr(acyclic=True)
class RouteNoise:
    """How the pair of one route decays. `state` is that pair if nothing is stored, and `nodes` has both ends.

    Leases carry one number for all storage: the time in the route's worst memory that would do as much harm. A node's
    own time counts by its entry in `weights`, which is at most 1. The fidelity that follows is exact if all the nodes
    have the same ratio of T1 to T2. Otherwise it is a little low (journal/one-number-for-storage.md).
    """

    def __init__(self, state: PairState, nodes: list[NodeNoise]) -> None:
        self.state: Final = state
        first, alike = nodes[0], True
        for node in nodes:
            alike = alike and node.t1 == first.t1 and node.t2 == first.t2
        self.weights: list[float] = [1.0] * len(nodes)
        self._alike = alike
        self._t1 = first.t1
        self._t2 = first.t2
        self._rounding = 0.0  # the most that `weighed` adds over the route
        if not alike:
            rates, ratios = [node.decay_rate(state) for node in nodes], [node.t2 / node.t1 for node in nodes]
            worst = max(max(rates), 1e-300)
            self.weights = [max(rate / worst, 1e-30) for rate in rates]
            # For the same rate at first, a pair loses most in the end where its eigenvalues fall most evenly.
            ratio = min(max(1.0, min(ratios)), max(ratios))
            self._t2 = max(NodeNoise(1 / ratio if ratio else inf, 1.0).decay_rate(state), 1e-30) / worst
            self._t1 = self._t2 / ratio if ratio else inf
            self._rounding = len(nodes) + 2.0
        self.ends: Final = self.weights[0] + self.weights[-1]

    def weight(self, place: int) -> float:
        """As `weights[place]`, but it usually reads no other object."""
        return 1.0 if self._alike else self.weights[place]

    def mean_weight(self) -> float:
        return sum(self.weights) / len(self.weights)

    def decay_rate(self) -> float:
        """That of a half at an average node."""
        return NodeNoise(self._t1, self._t2).decay_rate(self.state) * self.mean_weight()

    def kept_until(self, stored: int, now: int, clock_error: int) -> float:
        """A kept pair's storage. `stored` counts each end's half as minus its load time, by that end's clock."""
        worse = max(self.weights[0], self.weights[-1])
        return stored + self.ends * now + worse * 2 * clock_error

    def werner(self, stored: float) -> float:
        return self._werner(self.state, stored)

    def fidelity(self, stored: float) -> float:
        return fidelity_of(self._werner(self.state, stored))

    def segment_fidelity(self, segment: PairState, stored: float) -> float:
        """An estimate, for a part of the route."""
        return fidelity_of(self._werner(segment, stored))

    def last_use(self, spare: int, place: int, loaded: int, far: int, far_loaded: int) -> int:
        """When a segment's two halves have used up so much storage. `far` is -1 if that half has been measured."""
        far_weight = self.weight(far) if far >= 0 else 0.0
        spare -= weighed(loaded - far_loaded, far_weight)
        return loaded + unweighed(spare, self.weight(place) + far_weight)

    def ends_loaded(self, first: int, last: int) -> int:
        """What the two ends' kept halves add to `stored`, if they were loaded at these times."""
        return weighed(-first, self.weight(0)) + weighed(-last, self.weight(-1))

    def decay(self, stored: float) -> float:
        """The share of the Werner value that so much storage leaves."""
        fresh = self.state.werner()
        if self._t1 == self._t2 or fresh <= 0:
            return exp(-stored / self._t2)
        return self.werner(stored) / fresh

    def decayed_to(self, werner: float) -> PairState:
        """The pair once storage has brought it down to this Werner value."""
        return self.state.times(self._storage(min(self.most_stored(werner), _LONGEST)))

    def most_stored(self, min_werner: float) -> float:
        """The storage that brings the pair down to this Werner value, or infinity if none does."""
        state = self.state
        if min_werner <= 0 or (self._t1 == inf and state.z / 3 >= min_werner):
            return inf
        if state.werner() <= min_werner:
            return 0.0
        # Newton's method. The logarithm is convex, so no step goes too far, and one is enough where T1 is T2.
        stored = 0.0
        for _ in range(40):
            left = state.times(self._storage(stored))
            rate = ((left.x + left.y) / self._t2 + left.z / self._t1) / (left.x + left.y + left.z)
            step = log(left.werner() / min_werner) / max(rate, 1e-300)
            stored += step
            if self._t1 == self._t2 or step < 0.5:
                break
        return max(stored - self._rounding, 0.0)

    def _storage(self, stored: float) -> PairState:
        across = exp(-stored / self._t2)
        return PairState(across, across, across if self._t1 == self._t2 else exp(-stored / self._t1))

    def _werner(self, state: PairState, stored: float) -> float:
        across = exp(-stored / self._t2)
        along = across if self._t1 == self._t2 else exp(-stored / self._t1)
        return ((state.x + state.y) * across + state.z * along) / 3


def weighed(time: int, weight: float) -> int:
    """A node's storage time as a lease counts it, rounded up. The time may be negative."""
    return time if weight == 1 else ceil(time * weight)


def unweighed(stored: int, weight: float) -> int:
    """The time that so much storage allows at this weight, rounded down."""
    return floor(max(min(stored / weight, _LONGEST), -_LONGEST))
