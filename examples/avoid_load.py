import networkx as nx


def route(graph, src, dst, view, memory=0.8):
    """The path with the fewest hops, in which a crowded relay counts as several. Its price fades slowly."""
    for node in graph:
        view.state[node] = max(view.prices[node], memory * view.state.get(node, 0.0))
    return [nx.shortest_path(graph, src, dst, weight=lambda near, far, link: 1 + view.state[far])]
