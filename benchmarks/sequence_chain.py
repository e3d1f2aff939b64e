"""Runs one chain in SeQUeNCe and in swapchain, without and with purification. It needs `pip install sequence==0.8.5`.

    python benchmarks/sequence_chain.py

swapchain runs as a command, so it may be installed in another environment: give its path with `--swapchain`.
"""

import argparse
import json
import subprocess
import tempfile
from itertools import combinations, pairwise
from pathlib import Path
from statistics import mean

from sequence.app.request_app import RequestApp
from sequence.entanglement_management.swapping import EntanglementSwappingA
from sequence.resource_management.action_condition_set import (
    ep_rule_condition_await,
    ep_rule_condition_request,
)
from sequence.topology.router_net_topo import RouterNetTopo

KM = 20
DB_PER_KM = 0.2
EFFICIENCY = 0.9  # of a memory, and of a detector
DELAY_MS = 0.1  # of a link
MEMORIES = 4  # for each side of a link
LIFETIME_S = 100
PS = 10**12


class Counter(RequestApp):
    def __init__(self, node):
        super().__init__(node)
        self.fidelities = []

    def get_memory(self, info):
        fidelity, before = info.fidelity, self.memory_counter
        super().get_memory(info)
        self.fidelities += [fidelity] * (self.memory_counter - before)


def topology(names, fidelity):
    memory = {"fidelity": fidelity, "efficiency": EFFICIENCY, "coherence_time": LIFETIME_S}
    station = {"detectors": [{"efficiency": EFFICIENCY}] * 2}
    fibre = {"distance": 1000 * KM, "attenuation": DB_PER_KM / 1000, "type": "meet_in_the_middle"}
    return {
        "templates": {"router": {"MemoryArray": memory}, "station": {"SingleAtomBSM": station}},
        "nodes": [
            {
                "name": name,
                "type": "QuantumRouter",
                "seed": at,
                "memo_size": 2 * MEMORIES,
                "template": "router",
            }
            for at, name in enumerate(names)
        ],
        "qconnections": [
            {"node1": a, "node2": b, "seed": 100 + at, "template": "station"} | fibre
            for at, (a, b) in enumerate(pairwise(names))
        ],
        "cconnections": [
            {"node1": a, "node2": b, "delay": round((j - i) * DELAY_MS * PS / 1000)}
            for (i, a), (j, b) in combinations(enumerate(names), 2)
        ],
    }


def purify_links(node, neighbours):
    """SeQUeNCe purifies whatever is below the request's fidelity. This has it purify each link once, and no more."""
    manager, load = node.resource_manager, node.resource_manager.load

    def is_raw_link(info):
        return info.state == "ENTANGLED" and info.remote_node in neighbours

    def changed(rule):
        condition, arguments = rule.condition, rule.condition_args
        if condition is ep_rule_condition_await:
            rule.condition_args = arguments | {"fidelity": 1, "purification_mode": "once"}
        elif condition is ep_rule_condition_request:
            rule.condition_args = arguments | {
                "reservation": argparse.Namespace(fidelity=1),
                "purification_mode": "once",
            }
        purifies = rule.condition_args is not arguments

        def narrowed(info, memories, arguments):
            if is_raw_link(info) != purifies:
                return []
            return condition(info, [each for each in memories if is_raw_link(each) == purifies], arguments)

        rule.condition = narrowed
        return load(rule)

    manager.load = changed


def in_sequence(folder, names, fidelity, purify, seconds):
    EntanglementSwappingA.__init__.__defaults__ = (1, 1)  # it has no setting for swaps that add no noise
    (folder / "net.json").write_text(
        json.dumps(topology(names, fidelity) | {"stop_time": (0.1 + seconds) * PS})
    )
    network = RouterNetTopo(str(folder / "net.json"))
    routers = network.get_nodes_by_type(RouterNetTopo.QUANTUM_ROUTER)
    for at, router in enumerate(routers if purify else ()):
        purify_links(router, names[max(at - 1, 0) : at + 2])
    first, _ = Counter(routers[0]), Counter(routers[-1])
    network.get_timeline().init()
    first.start(names[-1], PS // 10, round((0.1 + seconds) * PS), MEMORIES, 0.5)
    network.get_timeline().run()
    return mean(first.fidelities), len(first.fidelities) / seconds


def in_swapchain(command, folder, names, fidelity, least, seconds, attempt_ms):
    roles = [f"{name},{'relay' if name in names[1:-1] else 'endpoint'}\n" for name in names]
    (folder / "nodes.csv").write_text("name,role\n" + "".join(roles))
    links = [f"{a},{b},{DELAY_MS},{DELAY_MS},{KM}\n" for a, b in pairwise(names)]
    (folder / "links.csv").write_text("a,b,delay_ab_ms,delay_ba_ms,km\n" + "".join(links))
    (folder / "demand.csv").write_text(f"src,dst,clients\n{names[0]},{names[-1]},4\n")
    (folder / "scenario.toml").write_text(f"""
        duration_ms = {100 + 1000 * seconds}
        warmup_ms = 100
        network = {{ nodes = "nodes.csv", links = "links.csv" }}
        load = {{ demand = "demand.csv", pairs = 16, hold_ms = 0, min_fidelity = {least} }}
        [hardware]
        relay_memories = {2 * MEMORIES}
        endpoint_memories = {MEMORIES}
        link_success = {EFFICIENCY**4 / 2}
        attenuation_db_per_km = {DB_PER_KM}
        attempt_ms = {attempt_ms}
        link_fidelity = {fidelity}
        swap_success = 1
        coherence_ms = 1e18
        fade_ms = {1000 * LIFETIME_S}
        clock_error_ms = 0
        disk_ms = 0
    """)
    with tempfile.TemporaryDirectory() as out:
        subprocess.run([command, "sim", folder, "--out", f"{out}/run"], check=True, capture_output=True)
        summary = json.loads(Path(out, "run", "summary.json").read_text())
    return summary["by_hops"][str(len(names) - 1)]["fidelity"], summary["pairs_per_sim_s"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--swapchain", default="swapchain", help="the command")
    parser.add_argument("--links", type=int, default=4)
    parser.add_argument("--fidelity", type=float, default=0.95, help="of a link")
    parser.add_argument(
        "--min-fidelity", type=float, default=0.85, help="one that needs each link purified once"
    )
    parser.add_argument("--seconds", type=float, default=1, help="simulated")
    parser.add_argument("--attempt-ms", type=float, default=0.55, help="the time of a try in SeQUeNCe")
    options = parser.parse_args()
    names = [f"n{at}" for at in range(options.links + 1)]
    for purify, least in ((False, 0.5), (True, options.min_fidelity)):
        with tempfile.TemporaryDirectory() as folder:
            common = Path(folder), names, options.fidelity
            results = {"SeQUeNCe": in_sequence(*common, purify, options.seconds)}
            for label, attempt in (("swapchain", 0), ("at SeQUeNCe's pace", options.attempt_ms)):
                results[label] = in_swapchain(options.swapchain, *common, least, options.seconds, attempt)
        for label, (fidelity, rate) in results.items():
            print(
                f"{'purified' if purify else 'plain':9} {label:19} fidelity {fidelity:.4f}  {rate:7.1f} pairs/s"
            )


if __name__ == "__main__":
    main()
