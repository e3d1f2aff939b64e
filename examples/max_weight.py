import networkx as nx

from swapchain.policies import Claim


def switch(view):
    """Of the ways to pair off the links that have a half, take the one whose circuits have most pairs waiting."""
    graph = nx.Graph()
    for demand in sorted(view.demands, key=lambda demand: (-demand.pairs, -demand.idle)):
        if demand.room and all(view.halves[link] for link in demand.links):
            if len(demand.links) == 1:  # a longer route
                yield Claim(demand)
            elif not graph.has_edge(*demand.links):
                graph.add_edge(*demand.links, weight=demand.pairs, demand=demand)
    for links in sorted(map(sorted, nx.max_weight_matching(graph))):
        yield Claim(graph.edges[links]["demand"])
