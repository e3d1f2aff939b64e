"""Which shard's qubit server a site uses. Any two sites that can share a pair, or a third site, use the same."""

from swapchain.planning.network import Network


def home_site(network: Network, site: int) -> int:
    """The first site that any links join to this one, even where no route does. Its shard has the server.

    Parts of a network that no link joins keep their own times, so each has its own server.
    """
    joined, more = {site}, {site}
    while more := {far for node in more for far in network.spans[node]} - joined:
        joined |= more
    return min(joined.intersection(network.endpoints))
