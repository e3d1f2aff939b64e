"""Shortest-path searches whose work depends on the distance between two sites, not on the size of the network.

A site grows one `Tree` for each way of weighing links, only as far as its questions reach. Every other search
runs from the far end back to that site with the tree as its guide, and so strays little from the answer.
Sites carry no transit, so a search passes over the links to all but the one that it seeks.
"""

from math import inf
from typing import Final

from librt.vecs import vec
from mypy_extensions import i32, i64, mypyc_attr, u8

from swapchain.planning.heap import Heap
from swapchain.planning.network import Avoid, Path

_MOST_LABELS: Final = 16  # ways of reaching one node that `balanced` follows up
_FIRST_SIZE: Final = 16  # of a tree's table
_FREE: Final = -1


class Graph:
    """`links` has each node's neighbours, and the weight of going there. Every link has one in the other direction.

    A site that also relays counts as a relay here.
    """

    def __init__(self, links: list[list[tuple[int, float]]], no_transit: list[bool]) -> None:
        starts, to_sites = [0], []
        ordered: list[tuple[int, float]] = []
        for near in links:
            ordered += [link for link in near if not no_transit[link[0]]]
            to_sites.append(len(ordered))
            ordered += sorted([link for link in near if no_transit[link[0]]])
            starts.append(len(ordered))
        self.starts: Final = vec[i64](starts)  # where each node's links begin in `fars` and `weights`
        self.to_sites: Final = vec[i64](to_sites)  # and where those to relays end
        self.fars: Final = vec[i64]([far for far, _ in ordered])
        self.weights: Final = vec[float]([weight for _, weight in ordered])
        self.no_transit: Final = vec[u8]([int(endpoint) for endpoint in no_transit])

    def link_to_site(self, node: i64, site: i64) -> i64:
        """-1 if there is none, or if that is no site."""
        low, high = self.to_sites[node], self.starts[node + 1]
        while low < high:
            middle = low + high >> 1
            if self.fars[middle] == site:
                return middle
            if self.fars[middle] < site:
                low = middle + 1
            else:
                high = middle
        return -1


class _Search:
    """The best way to each node that has been found so far. Of two equal ways, that from the lower node is kept.

    It is a hash table with a slot for each node that has been offered, in which `slot` finds the node's or a free one.
    """

    def __init__(self, nodes: i64) -> None:
        self.frontier: Final = Heap()
        self.count: i64 = 0  # slots in use
        self._most: Final = nodes
        self._allot(_FIRST_SIZE)

    def _allot(self, size: int) -> None:
        self.nodes = vec[i32]([_FREE] * size)
        self.weights = vec[float]([inf] * size)
        self.parents = vec[i32]([0] * size)
        self.settled = vec[u8]([0] * size)

    def slot(self, node: i64) -> i64:
        nodes = self.nodes
        mask: i64 = len(nodes) - 1
        # A table that has a slot for every node needs no more than the node's number.
        slot = node if mask + 1 >= self._most else node * 0x9E3779B1 >> 16 & mask
        while nodes[slot] != i32(node) and nodes[slot] != _FREE:
            slot = slot + 1 & mask
        return slot

    def grow(self, size: int) -> None:
        nodes, weights, parents, settled = self.nodes, self.weights, self.parents, self.settled
        self._allot(size)
        for old in range(len(nodes)):
            if nodes[old] != _FREE:
                slot = self.slot(i64(nodes[old]))
                self.nodes[slot] = nodes[old]
                self.weights[slot] = weights[old]
                self.parents[slot] = parents[old]
                self.settled[slot] = settled[old]

    def offer(self, node: i64, weight: float, parent: i64) -> bool:
        """Returns whether this way is the best so far."""
        if len(self.nodes) < self._most and 2 * self.count >= len(self.nodes):
            self.grow(min(4 * len(self.nodes), self._most))
        slot = self.slot(node)
        if self.settled[slot]:
            return False
        if self.nodes[slot] == _FREE:
            self.nodes[slot] = i32(node)
            self.count += 1
        if weight < self.weights[slot]:
            self.frontier.push(weight, node)
        elif weight > self.weights[slot] or i32(parent) > self.parents[slot]:
            return False
        self.weights[slot] = weight
        self.parents[slot] = i32(parent)
        return True

    def settle(self) -> i64:
        """The nearest node that is not settled yet, or -1 if there is none."""
        while self.frontier.size:
            node = self.frontier.pop()
            slot = self.slot(node)
            if not self.settled[slot]:
                self.settled[slot] = 1
                return node
        return -1

    def unwind(self, node: i64) -> Path:
        """From a node back to where the search began."""
        path = [int(node)]
        while (parent := i64(self.parents[self.slot(node)])) != node:
            node = parent
            path.append(node)
        return tuple(path)


class Tree(_Search):
    """Dijkstra's search from one site, which can be taken up again."""

    def __init__(self, graph: Graph, root: int) -> None:
        super().__init__(len(graph.no_transit))
        self.root: Final[i64] = root
        self._graph: Final = graph
        self.offer(root, 0.0, root)

    def reach(self, target: i64) -> float:
        """The distance to a node, or -1 if there is no path."""
        graph = self._graph
        if not self.settled[self.slot(target)]:
            for link in range(graph.starts[target], graph.starts[target + 1]):
                near = graph.fars[link]
                if self.settled[self.slot(near)] and self._carries(near):
                    self._offer_site(near, target)
        while not self.settled[self.slot(target)]:
            node = self.settle()
            if node < 0:
                return -1.0
            if self._carries(node):
                weight = self.weights[self.slot(node)]
                for link in range(graph.starts[node], graph.to_sites[node]):
                    self.offer(graph.fars[link], weight + graph.weights[link], node)
                self._offer_site(node, target)
        return self.weights[self.slot(target)]

    def path(self, target: int) -> Path:
        """From the root. Empty if there is none."""
        return self.unwind(target)[::-1] if self.reach(target) >= 0 else ()

    def at_least(self, node: i64, reached: float) -> float:
        """A bound on a relay's distance. It stops at one already `reached`, so earlier questions cannot sway it."""
        return min(self.weights[self.slot(node)], reached)

    def _carries(self, node: i64) -> bool:
        return node == self.root or not self._graph.no_transit[node]

    def _offer_site(self, node: i64, site: i64) -> None:
        link = self._graph.link_to_site(node, site)
        if link >= 0:
            self.offer(site, self.weights[self.slot(node)] + self._graph.weights[link], node)


class AStar(_Search):
    """A* searches, one after another. Each node's slot is its number, and each search clears only those it has used."""

    def __init__(self, nodes: int) -> None:
        super().__init__(nodes)
        self.grow(nodes)
        self._so_far: Final = vec[float]([0.0] * nodes)
        self._penalties: Final = vec[float]([0.0] * nodes)
        self._surcharges: Final = vec[float]([0.0] * nodes)
        self._seen: Final = vec[i32]([0] * nodes)
        # These describe `_avoid`, and stay for the next search, which most often has the same.
        self._avoid: Avoid = frozenset()
        self._avoiding: Final = vec[u8]([0] * nodes)  # a link of the node is to be avoided
        self._suspect: Final = vec[u8]([0] * nodes)  # some neighbour cannot reach it

    def surcharge(self, shares: dict[int, float]) -> None:
        """Until this is undone with zeros, each node's links are heavier by its share."""
        for node, share in shares.items():
            self._surcharges[node] = share

    def find_path(
        self,
        tree: Tree,
        reverse: Graph,
        target: int,
        penalties: dict[int, float],
        avoid: Avoid,
        suspect_penalty: float = 0.0,
    ) -> Path:
        """The lightest path from the tree's root that pays the nodes' penalties and avoids some links.

        A node at the far end of such a link costs `suspect_penalty` more.
        """
        reached = tree.reach(target)
        if reached < 0:
            return ()
        if avoid is not self._avoid:
            self._mark(0)
            self._avoid = avoid
            self._mark(1)
        for relay, penalty in penalties.items():
            self._penalties[relay] = penalty
        self._offer(target, 0.0, reached, target)
        while (node := self.settle()) >= 0 and node != tree.root:
            for link in range(reverse.starts[node], reverse.to_sites[node]):
                self._follow(tree, reverse, node, link, reached, suspect_penalty)
            if (last := reverse.link_to_site(node, tree.root)) >= 0:
                self._follow(tree, reverse, node, last, reached, suspect_penalty)
        path = self.unwind(node) if node >= 0 else ()
        for relay in penalties:
            self._penalties[relay] = 0.0
        for at in range(self.count):
            seen = i64(self._seen[at])
            self.nodes[seen] = _FREE
            self.weights[seen] = inf
            self.settled[seen] = 0
        self.count = self.frontier.size = 0
        return path

    def _follow(
        self, tree: Tree, reverse: Graph, node: i64, link: i64, reached: float, suspect_penalty: float
    ) -> None:
        far = reverse.fars[link]
        if self.settled[far]:
            return
        if not (self._avoiding[node] and self._avoiding[far] and _avoided(node, far, self._avoid)):
            penalty = self._penalties[far] + suspect_penalty if self._suspect[far] else self._penalties[far]
            weight = reverse.weights[link] * (1.0 + self._surcharges[node] + self._surcharges[far])
            total = self._so_far[node] + weight + penalty
            self._offer(far, total, tree.at_least(far, reached), node)

    def _offer(self, node: i64, so_far: float, to_go: float, parent: i64) -> None:
        if self.nodes[node] == _FREE:
            self._seen[self.count] = i32(node)
        if self.offer(node, so_far + to_go, parent):
            self._so_far[node] = so_far

    def _mark(self, on: u8) -> None:
        for near, far in self._avoid:
            self._avoiding[near] = on
            self._avoiding[far] = on
            self._suspect[far] = on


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
        links = list(range(away.starts[node], away.to_sites[node]))
        if (last := away.link_to_site(node, outward.root)) >= 0:
            links.append(last)
        for link in links:
            far, there, here = away.fars[link], away.weights[link], towards.weights[link]
            goes_back = far in settled and label.passes(far)
            if not goes_back and not (avoiding and _avoided(node, far, avoid)):
                out, back = label.out + here, label.back + there
                bound = max(
                    out + outward.at_least(far, out_reached), back + homeward.at_least(far, back_reached)
                )
                frontier.push(bound, len(labels))
                labels.append(_Label(far, label, out, back))
    return ()


def _avoided(node: int, far: int, avoid: Avoid) -> bool:
    return (node, far) in avoid or (far, node) in avoid
