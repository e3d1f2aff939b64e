"""A node's loop: take what has arrived, do what is due and safe, send, and sleep until there is more."""

from typing import Final

from mypy_extensions import i64

from swapchain.cluster.clock import _dispatch
from swapchain.cluster.clock.bounds import Bounds
from swapchain.cluster.node.host_link import HostLink
from swapchain.cluster.node.outside_clients import OutsideClients
from swapchain.cluster.node.runtime import SocketRuntime
from swapchain.runtime import _allocator

_GIVE_BACK_EVERY: Final = 4_000_000  # or a node would keep the memory of every burst that faults bring it


def prepare_turns(runtime: SocketRuntime, host: HostLink) -> Bounds:
    """Returns the bounds for `take_turns`."""
    bounds = runtime.bounds.own_copy()
    objects = [id(each) for each in [bounds, host, *runtime.used_in_every_turn()]]
    _dispatch.prefetch_on_waking([*objects, host.address(), *bounds.addresses_of(runtime.place)])
    return bounds


def take_turns(
    runtime: SocketRuntime, host: HostLink, clients: OutsideClients | None, bounds: Bounds
) -> None:
    """Returns only by raising `InjectedCrash`."""
    _allocator.allocate_directly(False)
    place = runtime.place
    given_back: i64 = runtime.now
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
        if runtime.now - given_back >= _GIVE_BACK_EVERY:
            given_back = runtime.now
            _allocator.give_back()
        host.report()
        bounds.end_turn(place, runtime.next_due())
        bounds.sleep(place)
