"""A node's loop: take what has arrived, do what is due and safe, send, and sleep until there is more."""

from typing import Final

from swapchain.cluster.node.host_link import HostLink
from swapchain.cluster.node.outside_clients import OutsideClients
from swapchain.cluster.node.runtime import SocketRuntime
from swapchain.runtime import _allocator

_prefetch: Final = _allocator.prefetch
_mark: Final = _allocator.mark


def take_turns(runtime: SocketRuntime, host: HostLink, clients: OutsideClients | None) -> None:
    """Returns only by raising `InjectedCrash`."""
    bounds, place = runtime.bounds, runtime.place
    _allocator.also_prefetch([*bounds.addresses(place), host.address(), id(bounds), id(bounds) + 64])
    while True:
        _prefetch()
        safe = bounds.begin_turn(place)
        if host.has_commands():
            host.handle_commands()
        if bounds.take_arrivals(place):
            runtime.receive_all()
        if clients is not None:
            clients.notice()
        since = bounds.present_from(place)
        if since <= safe:
            runtime.move_to(since)  # what fell due during a pause is done late
            runtime.advance(safe)
        runtime.send_all()
        host.report()
        bounds.end_turn(place, runtime.next_due())
        _mark(runtime.site is not None)
        bounds.sleep(place)
