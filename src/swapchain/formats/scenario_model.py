"""A scenario with every default filled in and every name turned into a node number.

A node's number is its place in `Scenario.nodes`. Times here are simulated milliseconds, as users write
them; everything past this module counts whole microseconds (see `micros`).
"""

from hashlib import sha256
from math import inf
from typing import Final, Literal

from msgspec import UNSET, Struct, UnsetType, json
from msgspec.structs import replace

from swapchain.formats.seal import Seal

Kind = Literal["keep", "measure"]
Commit = Literal["auto", "confirmed", "leased"]
Scheduler = Literal["auto", "calendar", "greedy"]
Objective = Literal["pairs", "secret_key"]
Purify = Literal["auto", "never"]
LinkNoise = Literal["depolarising", "dephasing"]
SecondRoute = Literal["never", "leased", "always"]
Action = Literal["kill", "pause", "wipe", "rollback", "partition", "cut", "slow"]
Moment = Literal["after_swap", "between_commits", "mid_step", "mid_sync", "mid_reconcile"]

NO_MODEL: Final = "none"  # as a link's own, so that it does not follow the scenario's
MIN_FIDELITY: Final = 0.5  # a Werner pair is entangled only above this
# How a new link pair's infidelity divides among X, Y and Z errors.
_ERROR_SHARES: Final = {"depolarising": (1 / 3, 1 / 3, 1 / 3), "dephasing": (0.0, 0.0, 1.0)}


def micros(ms: float) -> int:
    """Milliseconds as whole microseconds. A positive time never rounds to nothing."""
    return max(round(ms * 1000), 1) if ms > 0 else 0


class Hardware(Struct, frozen=True, forbid_unknown_fields=True):
    relay_memories: int = 16
    endpoint_memories: int = 32
    fade_ms: float = 50
    fade_spread_ms: float = 1
    link_success: float = 0.9
    swap_success: float = 0.98
    link_fidelity: float = 0.99
    coherence_ms: float = 1000
    clock_error_ms: float = 0.1
    disk_ms: float = 2
    attempt_ms: float = 0  # above 0, tries start only at its whole multiples
    attenuation_db_per_km: float = 0
    modes: int = 1
    t1_ms: float | None = None  # either of these two takes the place of `coherence_ms`
    t2_ms: float | None = None
    swap_error: float = 0
    readout_error: float = 0
    link_noise: LinkNoise = "depolarising"
    link_model: str = ""  # it takes the place of `link_success`, `link_fidelity` and `link_noise`
    stock: int = 0  # pairs that a link keeps ready with no request
    emitters: int | None = None  # tries that a node can have under way at once; None is one for each memory
    swap_ms: float = 0

    def memory_times_ms(self) -> tuple[float, float]:
        """T1 and T2. A memory with only T2 does not relax, and one with only T1 does nothing else."""
        if self.t1_ms is None:
            return (self.coherence_ms, self.coherence_ms) if self.t2_ms is None else (inf, self.t2_ms)
        return self.t1_ms, 2 * self.t1_ms if self.t2_ms is None else self.t2_ms

    def at(self, node: "Node") -> "Hardware":
        """With the node's own values. Its own `coherence_ms` also replaces the scenario's T1 and T2."""
        if not node.hardware:
            return self
        own = dict(node.hardware)
        return replace(replace(self, t1_ms=None, t2_ms=None) if "coherence_ms" in own else self, **own)


class Channel(Struct, frozen=True, forbid_unknown_fields=True):
    loss: float = 0.0
    duplicate: float = 0.0
    jitter_ms: float = 0.0


class Protocol(Struct, frozen=True, forbid_unknown_fields=True):
    order: str = "auto"
    commit: Commit = "confirmed"
    scheduler: Scheduler = "auto"
    second_route: SecondRoute = "always"
    link_repair: bool = True
    cutoff_ms: float | None = None  # None leaves it to the planner
    policy: str = ""  # "module:name", or empty for the one that `order` names
    route: str = ""  # "module:name", or empty for the planner's own choice
    purify: Purify = "auto"
    admit: str = ""  # "module:name", or empty for the built-in rule
    queue: str = ""  # the same
    switch: str = ""  # "module:name", or empty for the built-in rule
    objective: Objective = "pairs"  # what the planner gets the most of

    def may_pool(self) -> bool:
        """Whether circuits can be given their links' own pairs. A policy or an order that steers tries forbids it."""
        return (
            self.scheduler != "calendar" and not self.policy and self.order in ("auto", "nested", "parallel")
        )


class Load(Struct, frozen=True):
    """What a request asks for where its row is silent. Every `Ask` has these filled in already."""

    kind: Kind = "keep"
    pairs: int = 1
    deadline_ms: float = 10000
    hold_ms: float = 1
    min_fidelity: float = MIN_FIDELITY
    priority: float = 1


class Node(Struct, frozen=True):
    name: str
    endpoint: bool
    memories: int
    x_km: float | None = None
    y_km: float | None = None
    hardware: tuple[tuple[str, float], ...] = ()  # the keys of `Hardware` for which it has values of its own
    transit: bool = False  # a site that is also a relay

    @property
    def carries(self) -> bool:
        """Whether routes may pass through it."""
        return self.transit or not self.endpoint

    @property
    def role(self) -> str:
        return "relay" if not self.endpoint else "both" if self.transit else "endpoint"


class Optics(Struct, frozen=True):
    """The values that a link's success was worked out from, and the success that they gave."""

    link_success: float
    attenuation_db_per_km: float
    modes: int
    success: float


class Modelled(Struct, frozen=True):
    """What a link's model gave."""

    success: float
    fidelity: float
    error_shares: tuple[float, float, float]
    attempt_ms: float
    first: int  # the node that the link's row names first, from which a model measures places


class LinkChange(Struct, frozen=True):
    """A row of the schedule. Each value holds until a later row gives another, and None changes nothing."""

    at_ms: float
    link_success: float | None = None  # 0 closes the link for pairs, but not for messages
    link_fidelity: float | None = None
    delay_ab_ms: float | None = None
    delay_ba_ms: float | None = None
    success: float | None = None  # of a whole try, as the loader works it out from `link_success`


class Link(Struct, frozen=True):
    a: int
    b: int
    delay_ab_ms: float
    delay_ba_ms: float
    success: float  # of a whole try, with attenuation and modes taken in
    fidelity: float
    km: float | None = None
    optics: Optics | None = None  # None if neither the link nor `[hardware]` has attenuation or several modes
    attempt_ms: float | None = None  # None follows `Hardware`
    noise: LinkNoise | None = None  # likewise
    model: str | None = None  # likewise
    modelled: Modelled | None = None
    stock: int | None = None  # None follows `Hardware`
    changes: tuple[LinkChange, ...] = ()  # in the order of time. The values above hold until then

    def pairs_in_stock(self, hardware: Hardware) -> int:
        return hardware.stock if self.stock is None else self.stock

    def model_in_use(self, hardware: Hardware) -> str:
        model = self.model or hardware.link_model
        return "" if model == NO_MODEL else model

    def error_shares(self, hardware: Hardware) -> tuple[float, float, float]:
        """Of X, Y and Z errors. With the fidelity, this is all that the simulation knows of a new pair."""
        return (
            self.modelled.error_shares if self.modelled else _ERROR_SHARES[self.noise or hardware.link_noise]
        )

    def tick(self, hardware: Hardware) -> int:
        """The time between two of its ticks, or 0 if its tries may start at any time."""
        return micros(hardware.attempt_ms if self.attempt_ms is None else self.attempt_ms)

    def try_time(self) -> int:
        """Neither side knows a try's result sooner after its load, however quick the other's herald is."""
        return micros(self.modelled.attempt_ms) if self.modelled else 0

    def least_period(self, hardware: Hardware) -> int:
        """From a try until its memories, and its emitters, can make the next."""
        known = max(micros(self.delay_ab_ms), micros(self.delay_ba_ms), self.try_time(), 1)
        return known + -known % (self.tick(hardware) or 1)


class Ask(Struct, frozen=True):
    """What one request asks for."""

    src: int
    dst: int
    kind: Kind = "keep"
    pairs: int = 1
    deadline_ms: float = 10000
    hold_ms: float = 1
    min_fidelity: float = MIN_FIDELITY
    priority: float = 1


class Demand(Struct, frozen=True):
    """Closed-loop clients, or else Poisson arrivals. Over all rows, in order, clients are numbered from 0."""

    ask: Ask
    clients: int
    start_ms: float = 0
    stop_ms: float | None = None
    rate_per_s: float = 0

    def span_ms(self, duration_ms: float) -> tuple[float, float]:
        """From when until when it asks, in a run of this length."""
        return min(self.start_ms, duration_ms), min(self.stop_ms or inf, duration_ms)

    def expected_arrivals(self, duration_ms: float) -> float:
        start, stop = self.span_ms(duration_ms)
        return self.rate_per_s * (stop - start) / 1000


class Arrival(Struct, frozen=True):
    """One open-loop request."""

    ask: Ask
    at_ms: float


class Fault(Struct, frozen=True):
    at_ms: float
    do: Action
    nodes: tuple[int, ...] = ()
    links: tuple[tuple[int, int], ...] = ()
    for_ms: float | None = None
    when: Moment | None = None
    in_flight: int = 1
    to_ms: float = 0
    by_ms: float = 0
    one_way: bool = False
    nth: int = 1
    write_survives: bool = False


class Scenario(Struct, frozen=True):
    nodes: tuple[Node, ...]
    links: tuple[Link, ...]
    name: str = "scenario"
    seed: int = 1
    duration_ms: float = 10000
    warmup_ms: float = 0
    hardware: Hardware = Hardware()
    channel: Channel = Channel()
    protocol: Protocol = Protocol()
    demand: tuple[Demand, ...] = ()
    arrivals: tuple[Arrival, ...] = ()
    faults: tuple[Fault, ...] = ()
    load: Load = Load()
    # Cells that spell out the very value that their default has, as ("links.link_success", row numbers).
    # They stay put when the default is overridden; any other cell that equals its default follows it.
    pinned: tuple[tuple[str, tuple[int, ...]], ...] = ()
    measures_drain: bool = False  # a trace alone has set the duration, and its last requests count too
    seals: tuple[Seal, ...] | UnsetType = (
        UNSET  # of its own functions. A run folder has them in a file of their own
    )

    def digest(self) -> bytes:
        """Equal for scenarios that differ only in where they were read from, and in their seals."""
        # Decoding turns a 50 into the 50.0 that it is in a run folder.
        settled = json.decode(json.encode(replace(self, name="", pinned=(), seals=UNSET)), type=Scenario)
        # Run folders store the digest, and those of releases before 0.6.0 must still match theirs.
        return sha256(json.encode(settled).replace(b',"objective":"pairs"', b"")).digest()

    def emitter_limits(self) -> list[int]:
        """Each node's emitters, or 0 if it has one for each memory."""
        counts = [int(hardware.emitters or 0) for hardware in self.node_hardware()]
        return [count if count < node.memories else 0 for count, node in zip(counts, self.nodes, strict=True)]

    def node_hardware(self) -> list[Hardware]:
        return [self.hardware.at(node) for node in self.nodes]
