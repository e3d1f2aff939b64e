"""Times SimQN's hop-by-hop distribution on a swapchain scenario. It needs `pip install qns==0.2.3`.

    python benchmarks/simqn.py continental --in-flight 2

SimQN gets the scenario's nodes, memories, classical delays and clients. Its links always work, in 1 ms,
and nothing fades. A pair counts when its source has heard that the far end has it.
"""

import argparse
import logging
import random
from contextlib import suppress
from functools import cache
from itertools import pairwise
from time import perf_counter

import networkx as nx
from qns.entity import ClassicChannel, QNode, QuantumChannel, QuantumMemory
from qns.network.protocol.entanglement_distribution import EntanglementDistributionApp
from qns.simulator.event import func_to_event
from qns.simulator.simulator import Simulator
from qns.utils import log

from swapchain.scenario.load import load_scenario

WARMUP_S = 0.2
LINK_S = 0.001


class Finished(Exception):
    pass


class Source(EntanglementDistributionApp):
    """SimQN's own application sends to one peer at a fixed rate. This one asks again when it has an answer."""

    def __init__(self, network):
        super().__init__(send_rate=1e-6, init_fidelity=1.0)
        self.peers, self._network = [], network

    def ask(self):
        if self.memory.is_full():
            self._network.after(LINK_S, self.ask)
        else:
            self.dst = random.choice(self.peers)
            self.new_distribution()

    def handle_response(self, event):
        message = event.packet.get()
        command = message["cmd"]
        answered = command in ("succ", "revoke") and self.state[message["transmit_id"]].src is self.own
        event.cchannel = self.own.get_cchannel(event.packet.src)  # for the reply
        super().handle_response(event)
        if answered:
            self._network.delivered += command == "succ"
            self._network.after(0 if command == "succ" else random.uniform(0, 5 * LINK_S), self.ask)


class Network:
    """It stands in for SimQN's `QuantumNetwork`, whose routes would lead through sites."""

    def __init__(self, scenario):
        self.simulator, self.delivered = Simulator(0, 1000), 0
        self._relays = [not node.endpoint for node in scenario.nodes]
        self._graph = nx.DiGraph()
        self.nodes = [self._node(number, node.memories) for number, node in enumerate(scenario.nodes)]
        for link in scenario.links:
            cost = link.delay_ab_ms + link.delay_ba_ms + 4
            self._graph.add_edge(link.a, link.b, seconds=link.delay_ab_ms / 1000, cost=cost)
            self._graph.add_edge(link.b, link.a, seconds=link.delay_ba_ms / 1000, cost=cost)
            channel = QuantumChannel(delay=LINK_S, bandwidth=0)
            self.nodes[link.a].add_qchannel(channel)
            self.nodes[link.b].add_qchannel(channel)
        self._paths_to, self._channels = cache(self._search), {}
        for row in scenario.demand:
            path = self._paths_to(row.ask.dst)[row.ask.src][::-1]
            self.nodes[row.ask.src].apps[0].peers += [self.nodes[row.ask.dst]] * row.clients
            # Each node talks to its neighbours, and answers the source directly.
            for segment in (*pairwise(path), *(path[:end] for end in range(3, len(path) + 1))):
                self._connect(segment)
                self._connect(segment[::-1])
        for node in self.nodes:
            node.install(self.simulator)

    def after(self, seconds, action):
        self.simulator.add_event(func_to_event(self.simulator.tc + self.simulator.time(sec=seconds), action))

    def query_route(self, node, target):
        return [(0, self.nodes[self._paths_to(target.number)[node.number][-2]], None)]

    def _node(self, number, memories):
        node = QNode(str(number), [Source(self)])
        node.add_memory(QuantumMemory(str(number), capacity=memories))
        node.number, node.network = number, self
        node.get_cchannel = lambda far: self._channels.get((number, far.number))
        return node

    def _search(self, target):
        def cost(near, far, link):
            return link["cost"] if near == target or self._relays[near] else None

        return nx.single_source_dijkstra_path(self._graph, target, weight=cost)

    def _connect(self, path):
        """A channel has one delay, so each direction gets its own."""
        if (ends := (path[0], path[-1])) not in self._channels:
            delay = nx.path_weight(self._graph, list(path), "seconds")
            self._channels[ends] = ClassicChannel(node_list=[self.nodes[end] for end in ends], delay=delay)
            self._channels[ends].install(self.simulator)


def measure(scenario, in_flight, wall_s):
    """Pairs a wall second and a simulated second, after the warm-up."""
    network, marks = Network(scenario), []

    def mark():
        marks.append((perf_counter(), network.simulator.tc.sec, network.delivered))
        if marks[-1][0] - marks[0][0] > wall_s:
            raise Finished
        network.after(0.01, mark)

    for source in (node.apps[0] for node in network.nodes if node.apps[0].peers):
        for _ in range(in_flight):
            network.after(random.uniform(0, WARMUP_S / 4), source.ask)
    network.after(WARMUP_S, mark)
    with suppress(Finished):
        network.simulator.run()
    wall, simulated, pairs = (last - first for first, last in zip(marks[0], marks[-1], strict=True))
    return pairs / wall, pairs / simulated


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario")
    parser.add_argument("--in-flight", type=int, default=2, help="pairs under way from each source")
    parser.add_argument("--wall-s", type=float, default=20)
    options = parser.parse_args()
    log.logger.setLevel(logging.CRITICAL)
    random.seed(1)
    per_wall_s, per_sim_s = measure(load_scenario(options.scenario), options.in_flight, options.wall_s)
    print(f"{per_wall_s:.0f} pairs a wall second, {per_sim_s:.0f} a simulated second")
