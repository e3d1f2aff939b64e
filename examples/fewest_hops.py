import networkx as nx


def route(graph, src, dst):
    """Every route with the fewest hops."""
    return nx.all_shortest_paths(graph, src, dst)
