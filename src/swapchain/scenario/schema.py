"""Every key and column of a scenario, with its rule, and the limits on size."""

from collections.abc import Container, Mapping
from typing import Any, NamedTuple, get_args

from swapchain.errors import BadInput
from swapchain.formats.scenario_model import (
    Commit,
    Kind,
    LinkNoise,
    Objective,
    Purify,
    Scheduler,
    SecondRoute,
)
from swapchain.scenario.model_names import ModelName
from swapchain.scenario.rules import Choice, Flag, Name, Number, OrAuto, Order, Plugin, Rule, Text, suggest

MAX_NODES = 60_000  # node numbers are stored in 16 bits
MAX_LINKS = 500_000
MAX_CHANGES = 500_000
MAX_REQUEST_ROWS = 2_000_000
MAX_CLIENTS = 1_000_000
MAX_RATE = 100_000  # a site has one identity a microsecond, for its requests and its chains
MAX_FAULTS = 100_000
MAX_FILE_BYTES = 100_000_000
MAX_MS = 10**10  # a start, a deadline and a hold still add up to less than 2**45 microseconds

TIME = Number(0, MAX_MS)
SPAN = Number(0, MAX_MS, above=True)
MEMORIES = Number(1, 1024, whole=True)
SUCCESS = Number(0, 1, above=True)
FIDELITY = Number(0.25, 1)  # 0.25 is the fully mixed state
LINK_NOISE = Choice(get_args(LinkNoise))
ATTENUATION = Number(0, 1000)
MODES = Number(1, 10**9, whole=True)
DECAY_TIME = Number(0, 10**18, above=True)
PLACE = Number(-(10**9), 10**9)
SEED = Number(0, 2**63 - 1, whole=True)

ASK: dict[str, Rule] = {
    "kind": Choice(get_args(Kind)),
    "pairs": Number(1, 1_000_000, whole=True),
    "deadline_ms": SPAN,
    "hold_ms": TIME,
    "min_fidelity": Number(0, 1, below=True),
    "priority": Number(0.001, 1000),
}
TOP: dict[str, Rule] = {"name": Text(), "seed": SEED, "duration_ms": SPAN, "warmup_ms": TIME}
SECTIONS: dict[str, dict[str, Rule]] = {
    "network": {"nodes": Text(), "links": Text(), "schedule": Text()},
    "hardware": {
        "relay_memories": MEMORIES,
        "endpoint_memories": MEMORIES,
        "fade_ms": SPAN,
        "fade_spread_ms": TIME,
        "link_success": SUCCESS,
        "swap_success": SUCCESS,
        "link_fidelity": FIDELITY,
        "link_noise": LINK_NOISE,
        "link_model": ModelName(),
        "coherence_ms": DECAY_TIME,
        "clock_error_ms": TIME,
        "disk_ms": TIME,
        "attempt_ms": Number(0, 10**6),
        "stock": Number(0, 1024, whole=True),
        "attenuation_db_per_km": ATTENUATION,
        "modes": MODES,
        "t1_ms": DECAY_TIME,
        "t2_ms": DECAY_TIME,
        "emitters": MEMORIES,
        "swap_ms": Number(0, 10**6),
        "swap_error": Number(0, 1),
        "readout_error": Number(0, 0.5),  # at 0.5 a bit is random
    },
    "channel": {"loss": Number(0, 1, below=True), "duplicate": Number(0, 1), "jitter_ms": TIME},
    "protocol": {
        "order": Order(("auto", "parallel", "nested", "sequential")),
        "commit": Choice(get_args(Commit)),
        "scheduler": Choice(get_args(Scheduler)),
        "second_route": Choice(get_args(SecondRoute)),
        "link_repair": Flag(),
        "cutoff_ms": OrAuto(TIME),
        "policy": Plugin(),
        "switch": Plugin(),
        "route": Plugin(),
        "admit": Plugin(),
        "queue": Plugin(),
        "purify": Choice(get_args(Purify)),
        "objective": Choice(get_args(Objective)),
    },
    "load": {"demand": Text(), "trace": Text(), **ASK},
}

# The keys of [hardware] for which a node may have a value of its own, beside its memories.
NODE_KEYS = (
    "fade_ms", "fade_spread_ms", "coherence_ms", "t1_ms", "t2_ms", "swap_success", "swap_error", "readout_error",
    "clock_error_ms", "disk_ms", "emitters", "swap_ms",
)  # fmt: skip

MODELLED_KEYS = ("link_success", "link_fidelity", "link_noise")  # a `link_model` takes their place


class Layout(NamedTuple):
    """One of a scenario's CSV files."""

    section: str  # of the key that names the file
    file: str  # its usual name
    required: dict[str, Rule]
    optional: dict[str, Rule]
    max_rows: int
    stand_ins: Mapping[str, str] = {}  # for a required column, the optional one that may take its place

    @property
    def rules(self) -> dict[str, Rule]:
        return self.required | self.optional

    def needed(self, present: Container[str]) -> list[str]:
        """The required columns, where those that are present may stand in for some."""
        return [
            self.stand_ins[c] if self.stand_ins.get(c, c) in present and c not in present else c
            for c in self.required
        ]


LAYOUTS = {
    "nodes": Layout(
        "network",
        "nodes.csv",
        {"name": Name(), "role": Choice(("relay", "endpoint", "both"))},
        {"x_km": PLACE, "y_km": PLACE, "memories": MEMORIES}
        | {key: SECTIONS["hardware"][key] for key in NODE_KEYS},
        MAX_NODES,
    ),
    "links": Layout(
        "network",
        "links.csv",
        {"a": Text(), "b": Text(), "delay_ab_ms": TIME, "delay_ba_ms": TIME},
        {
            "km": Number(0, 10**9),
            "link_success": Number(0, 1),  # at 0 the link carries only messages
            "link_fidelity": FIDELITY,
            "link_noise": LINK_NOISE,
            "link_model": ModelName(),
            "attenuation_db_per_km": ATTENUATION,
            "modes": MODES,
            "attempt_ms": SECTIONS["hardware"]["attempt_ms"],
            "stock": SECTIONS["hardware"]["stock"],
        },
        MAX_LINKS,
    ),
    "schedule": Layout(
        "network",
        "schedule.csv",
        {"at_ms": TIME, "a": Text(), "b": Text()},
        {"link_success": Number(0, 1), "link_fidelity": FIDELITY, "delay_ab_ms": TIME, "delay_ba_ms": TIME},
        MAX_CHANGES,
    ),
    "demand": Layout(
        "load",
        "demand.csv",
        {"src": Text(), "dst": Text(), "clients": Number(0, MAX_CLIENTS, whole=True)},
        {"rate_per_s": Number(0, MAX_RATE), **ASK, "start_ms": TIME, "stop_ms": TIME},
        MAX_REQUEST_ROWS,
        {"clients": "rate_per_s"},
    ),
    "trace": Layout(
        "load", "requests.csv", {"at_ms": TIME, "src": Text(), "dst": Text()}, ASK, MAX_REQUEST_ROWS
    ),
}
NEEDED_TABLES = ("nodes", "links")

RULES = TOP | {f"{section}.{key}": rule for section, keys in SECTIONS.items() for key, rule in keys.items()}


def unknown_key(place: str, key: str) -> BadInput:
    """The error for a dotted key. A right key under the wrong heading is as common as a wrong spelling."""
    section, _, last = key.rpartition(".")
    homes = [known for known in RULES if known.rpartition(".")[2] == last.casefold()]
    if homes:
        hint = f"; did you mean {homes[0]!r}?" if "." in homes[0] else f"; {homes[0]} goes above all sections"
    elif section in SECTIONS:
        hint = suggest(last, SECTIONS[section])
    else:
        hint = suggest(key, [*RULES, *SECTIONS, "fault"])
    return BadInput(f"{place}: unknown key {key!r}{hint}")


def flatten(place: str, document: Mapping[str, Any]) -> dict[str, Any]:
    """Checks each key of a TOML document by itself, and returns the values under dotted keys.

    Faults are passed on as they are, since they can only be checked against the network.
    """
    flat: dict[str, Any] = {}
    for key, value in document.items():
        if key in SECTIONS and not isinstance(value, dict):
            raise BadInput(
                f"{place}: {key}: must be a section, [{key}], with the keys {', '.join(SECTIONS[key])}"
            )
        flat |= {f"{key}.{inner}": each for inner, each in value.items()} if key in SECTIONS else {key: value}
    for key, value in flat.items():
        if key in RULES:
            flat[key] = RULES[key].at(f"{place}: {key}", value)
        elif key != "fault":
            raise unknown_key(place, key)
        elif not isinstance(value, list) or not all(isinstance(fault, dict) for fault in value):
            raise BadInput(f"{place}: fault: must be a list of tables, each headed [[fault]]")
    return flat
