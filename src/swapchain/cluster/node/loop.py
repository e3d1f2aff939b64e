"""A node's loop: take what has arrived, do what is due and safe, send, and sleep until there is more."""

from swapchain.cluster.node.host_link import HostLink
from swapchain.cluster.node.outside_clients import OutsideClients
from swapchain.cluster.node.runtime import SocketRuntime


def take_turns(runtime: SocketRuntime, host: HostLink, clients: OutsideClients | None) -> None:
    """Returns only by raising `InjectedCrash`."""
    bounds, place = runtime.bounds, runtime.place
    while True:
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
            host.local_faults.catch_up()
            runtime.advance(safe)
        runtime.send_all()
        host.report()
        bounds.end_turn(place, runtime.next_due())
        bounds.sleep(place)
