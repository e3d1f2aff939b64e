"""Shortest-path searches whose work depends on the distance between two sites, not on the size of the network.

A site grows one `Tree` for each way of weighing links, only as far as its questions reach. Every other search
runs from the far end back to that site with the tree as its guide, and so strays little from the answer.
"""

from math import inf
from typing import Final

from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr, u8

from swapchain.planning.heap import Heap
from swapchain.planning.network import Avoid, Path

_MOST_LABELS: Final = 16  # ways of reaching one node that `balanced` follows up


class Graph:
    """`links` has each node's neighbours, and the weight of going there. Sites carry no transit."""

    def __init__(self, links: list[list[tuple[int, float]]], is_endpoint: list[bool]) -> None:
        starts = [0]
        for near in links:
            starts.append(starts[-1] + len(near))
        self.starts: Final = vec[i64](starts)  # where each node's links begin in the next two
        self.fars: Final = vec[i64]([far for near in links for far, _ in near])
        self.weights: Final = vec[float]([weight for near in links for _, weight in near])
        self.is_endpoint: Final = vec[u8]([int(endpoint) for endpoint in is_endpoint])


class _Search:
    """The best way to each node that has been found so far. Of two equal ways, that from the lower node is kept."""

    def __init__(self, nodes: int) -> None:
        self.frontier: Final = Heap()
        self.weights: Final = vec[float]([inf] * nodes)
        self.parents: Final = vec[i64]([0] * nodes)
        self.settled: Final = vec[u8]([0] * nodes)

    def offer(self, node: i64, weight: float, parent: i64) -> bool:
        """Returns whether this way is the best so far."""
        if weight < self.weights[node]:
            self.frontier.push(weight, node)
        elif weight > self.weights[node] or parent > self.parents[node]:
            return False
        self.weights[node] = weight
        self.parents[node] = parent
        return True

    def settle(self) -> i64:
        """The nearest node that is not settled yet, or -1 if there is none."""
        while self.frontier.size:
            node = self.frontier.pop()
            if not self.settled[node]:
                self.settled[node] = 1
                return node
        return -1

    def unwind(self, node: i64) -> Path:
        """From a node back to where the search began."""
        path = [int(node)]
        while self.parents[node] != node:
            node = self.parents[node]
            path.append(node)
        return tuple(path)


class Tree(_Search):
    """Dijkstra's search from one site, which can be taken up again."""

    def __init__(self, graph: Graph, root: int) -> None:
        super().__init__(len(graph.is_endpoint))
        self.root: Final[i64] = root
        self._graph: Final = graph
        self.offer(root, 0.0, root)

    def reach(self, target: i64) -> float:
        """The distance to a node, or -1 if there is no path."""
        graph = self._graph
        while not self.settled[target]:
            node = self.settle()
            if node < 0:
                return -1.0
            if node == self.root or not graph.is_endpoint[node]:
                for link in range(graph.starts[node], graph.starts[node + 1]):
                    if not self.settled[far := graph.fars[link]]:
                        self.offer(far, self.weights[node] + graph.weights[link], node)
        return self.weights[target]

    def path(self, target: int) -> Path:
        """From the root. Empty if there is none."""
        return self.unwind(target)[::-1] if self.reach(target) >= 0 else ()

    def at_least(self, node: i64, reached: float) -> float:
        """A bound on a node's distance. It stops at one already `reached`, so earlier questions cannot sway it."""
        return min(self.weights[node], reached)


class Steering(_Search):
    """A* searches, one after another. Each clears only the part of the arrays that it has used."""

    def __init__(self, nodes: int) -> None:
        super().__init__(nodes)
        self._so_far: Final = vec[float]([0.0] * nodes)
        self._tolls: Final = vec[float]([0.0] * nodes)
        self._avoiding: Final = vec[u8]([0] * nodes)  # a link of the node is to be avoided
        self._seen: Final = vec[i64]([0] * nodes)
        self._count: i64 = 0  # of those

    def steer(self, tree: Tree, reverse: Graph, target: int, tolls: dict[int, float], avoid: Avoid) -> Path:
        """The lightest path from the tree's root that pays the nodes' tolls and avoids some links."""
        reached = tree.reach(target)
        if reached < 0:
            return ()
        self._mark(tolls, avoid, 1)
        self._offer(target, 0.0, reached, target)
        while (node := self.settle()) >= 0 and node != tree.root:
            for link in range(reverse.starts[node], reverse.starts[node + 1]):
                far = reverse.fars[link]
                if self.settled[far] or (far != tree.root and reverse.is_endpoint[far]):
                    continue
                if not (self._avoiding[node] and self._avoiding[far] and _avoided(node, far, avoid)):
                    total = self._so_far[node] + reverse.weights[link] + self._tolls[far]
                    self._offer(far, total, tree.at_least(far, reached), node)
        self._mark(tolls, avoid, 0)
        for at in range(self._count):
            self.weights[self._seen[at]] = inf
            self.settled[self._seen[at]] = 0
        self._count = self.frontier.size = 0
        return self.unwind(node) if node >= 0 else ()

    def _offer(self, node: i64, so_far: float, to_go: float, parent: i64) -> None:
        if self.weights[node] == inf:
            self._seen[self._count] = node
            self._count += 1
        if self.offer(node, so_far + to_go, parent):
            self._so_far[node] = so_far

    def _mark(self, tolls: dict[int, float], avoid: Avoid, on: u8) -> None:
        for node, toll in tolls.items():
            self._tolls[node] = toll if on else 0.0
        for near, far in avoid:
            self._avoiding[near] = on
            self._avoiding[far] = on


@mypyc_attr(acyclic=True)
class _Label:
    """One way of getting from a node to the target."""

    def __init__(self, node: i64, onward: "_Label | None", out: float, back: float) -> None:
        self.node: Final = node
        self.onward: Final = onward
        self.out: Final = out
        self.back: Final = back

    def passes(self, node: i64) -> bool:
        label: _Label | None = self
        while label is not None and label.node != node:
            label = label.onward
        return label is not None

    def path(self) -> Path:
        nodes, label = [int(self.node)], self.onward
        while label is not None:
            nodes.append(label.node)
            label = label.onward
        return tuple(nodes)


def balanced(
    trees: tuple[Tree, Tree], delays: tuple[Graph, Graph], target: int, head_starts: tuple[int, int], avoid: Avoid,
) -> Path:  # fmt: skip
    """The path whose slower direction is quickest.

    `trees` give the delays from the root and to it, and `delays` those to each node's neighbours and from them.
    `head_starts` are added to the outward and the homeward time.
    """
    outward, homeward = trees
    away, towards = delays
    out_reached, back_reached = outward.reach(target), homeward.reach(target)
    labels = [_Label(target, None, float(head_starts[0]), float(head_starts[1]))]
    frontier, avoiding = Heap(), bool(avoid)
    if out_reached >= 0:
        frontier.push(0.0, 0)
    settled: dict[int, list[_Label]] = {}
    while frontier.size:
        label = labels[frontier.pop()]
        node = label.node
        if node == outward.root:
            return label.path()
        rivals = settled.setdefault(node, [])
        if len(rivals) >= _MOST_LABELS or any(r.out <= label.out and r.back <= label.back for r in rivals):
            continue
        rivals.append(label)
        for link in range(away.starts[node], away.starts[node + 1]):
            far, there, here = away.fars[link], away.weights[link], towards.weights[link]
            if (far != outward.root and away.is_endpoint[far]) or label.passes(far):
                continue
            if not (avoiding and _avoided(node, far, avoid)):
                out, back = label.out + here, label.back + there
                bound = max(
                    out + outward.at_least(far, out_reached), back + homeward.at_least(far, back_reached)
                )
                frontier.push(bound, len(labels))
                labels.append(_Label(far, label, out, back))
    return ()


def _avoided(node: int, far: int, avoid: Avoid) -> bool:
    return (node, far) in avoid or (far, node) in avoid
