"""The scenario: a lopsided grid, with sites placed so that every kind of pair and refusal occurs."""

import itertools
import random
from collections.abc import Collection
from pathlib import Path

FADE_MS = 50
# Under `auto`, poor swaps give the longer routes circuits, while the shorter ones keep their timetables.
SWAP_SUCCESS = {"calendar": 0.98, "auto": 0.6, "greedy": 0.9}
ROWS, COLUMNS = 3, 4
RELAYS = [f"r{row}{column}" for row in range(ROWS) for column in range(COLUMNS)]
ATTACHED = {
    "alder": ["r00", "r10"],
    "birch": ["r03", "r13"],
    "cedar": ["r20", "r21"],
    "elm": ["r23", "r22"],
    "fir": ["r01", "r02"],
    "yew": ["r11"],
}
SITES = list(ATTACHED)
NOISY = "fir"  # All other pairs are perfect, so that a single wrong bit proves a broken pair.
DISTANT = "yew"  # Too far for a `keep` pair.
ISLAND = "isle"  # No route leads there from the other sites.
# These two share a relay and have no built-in clients. So their route can be idle, and usually lies on one machine.
ISLAND_SITES = [ISLAND, "skerry"]
ALL_SITES = SITES + ISLAND_SITES
LINKS = [
    *((f"r{r}{c}", f"r{r}{c + 1}") for r in range(ROWS) for c in range(COLUMNS - 1)),
    *((f"r{r}{c}", f"r{r + 1}{c}") for r in range(ROWS - 1) for c in range(COLUMNS)),
    *((site, relay) for site, relays in ATTACHED.items() for relay in relays),
]
ISLAND_LINKS = [(site, "reef") for site in ISLAND_SITES]
SHORTCUTS = [("alder", "r23"), ("cedar", "r03")]  # across the grid, for sites that relay too
# Two sites relay too; built-in requests come at a rate; the island has every kind of noise.
VARIANTS = ("transit", "rates", "noise")
RATE_PER_S = 15  # in place of a client
READOUT_ERROR = 0.003
# T1, T2, and the errors of swaps and readouts
NOISE = {
    "isle": f"6000,2000,0.004,{READOUT_ERROR}",
    "reef": f",1500,0.008,{READOUT_ERROR}",
    "skerry": f"2500,,0.002,{READOUT_ERROR}",
}


def peers_of(site: str) -> list[str]:
    return [peer for peer in (SITES if site in SITES else ISLAND_SITES) if peer != site]


def write_scenario(
    folder: Path, rng: random.Random, loss: float, scheduler: str, variants: Collection[str] = ()
) -> None:
    transit, rates, noisy = (variant in variants for variant in VARIANTS)
    folder.mkdir(parents=True)
    swap_success = SWAP_SUCCESS[scheduler]
    roles = dict.fromkeys([*RELAYS, "reef"], "relay") | dict.fromkeys(ALL_SITES, "endpoint")
    roles |= {site: "both" for site, _ in SHORTCUTS if transit}
    nodes = [f"{name},{role}" + f",{NOISE.get(name, ',,,')}" * noisy for name, role in roles.items()]
    fidelities = {NOISY: 0.9} | dict.fromkeys(ISLAND_SITES, 0.93 if noisy else 1)
    links = [f"{a},{b},{_delays(a, rng)},{fidelities.get(a, 1)}" for a, b in LINKS + ISLAND_LINKS]
    links += [f"{site},{relay},1,1,1" for site, relay in SHORTCUTS if transit]
    column, each = ("rate_per_s", RATE_PER_S) if rates else ("clients", 1)
    demand = [
        f"{a},{b},{rng.randint(1, 2) * each},{'measure' if b == DISTANT else rng.choice(['keep', 'measure'])}"
        for a, b in itertools.combinations(SITES, 2)
    ]
    for name, header, rows in (
        ("nodes", "name,role" + ",t1_ms,t2_ms,swap_error,readout_error" * noisy, nodes),
        ("links", "a,b,delay_ab_ms,delay_ba_ms,link_fidelity", links),
        ("demand", f"src,dst,{column},kind", demand),
    ):
        (folder / f"{name}.csv").write_text("\n".join([header, *rows, ""]))
    (folder / "scenario.toml").write_text(f"""\
seed = {rng.randrange(10**6)}
duration_ms = 1e9
network = {{ nodes = "nodes.csv", links = "links.csv" }}
load = {{ demand = "demand.csv", deadline_ms = 1000 }}
hardware = {{ fade_ms = {FADE_MS}, coherence_ms = 1e18, swap_success = {swap_success} }}

[channel]
loss = {loss}
duplicate = {rng.choice([0, 0.02])}
jitter_ms = {rng.choice([0, 0.5])}

[protocol]
scheduler = "{scheduler}"
commit = "{rng.choice(["auto", "auto", "leased"])}"
order = "{rng.choice(["auto", "auto", "parallel", "nested", "sequential"])}"
""")


def _delays(node: str, rng: random.Random) -> str:
    delays = [24, 30] if node == DISTANT else [1, rng.choice([1, 2, 3, 5])]
    rng.shuffle(delays)
    return f"{delays[0]},{delays[1]}"
