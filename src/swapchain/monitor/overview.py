"""What `swapchain status` shows: every host's answer, put together and with names for numbers."""

from collections import defaultdict
from collections.abc import Collection, Iterator
from functools import reduce
from typing import Any, Final, Literal

from msgspec import Struct

from swapchain.cluster.config import Machine
from swapchain.cluster.control.api import HostStatus
from swapchain.cluster.learnt import Learnt
from swapchain.cluster.tolerance import Tolerance, tolerance
from swapchain.formats.scenario_model import Scenario
from swapchain.monitor import totals
from swapchain.monitor.waiting import waiting_for
from swapchain.protocol.identities import LAST_TIME
from swapchain.runtime.tally import KNOWS_START
from swapchain.scenario.faults import fault_table

_SHOWN: Final = 8
_CLOCK_USED: Final = 0.9  # of its range. At the speed of `auto`, the rest lasts eight wall days

NodeState = Literal["up", "paused", "down"]


class NodeView(Struct):
    state: NodeState
    endpoint: bool
    machine: int
    pid: int | None
    memories: int
    memories_in_use: float
    faulted: bool = False  # an injected fault keeps it from running


class Overview(Struct):
    scenario: str
    phase: str
    time_ms: float
    speed: float
    delivered: int  # in the whole run
    delivered_since_start: int  # of the shard that each site is in now
    delivered_per_wall_s: float
    late_share: float
    machines: dict[str, str]  # each one's phase, or "silent"
    faults: dict[int, dict[str, Any]]
    disk_full: list[str]  # the machines whose run folder has no room
    disk_errors: list[str]  # why else some machines' write logs cannot be written
    warnings: list[str]  # of ledgers that have one copy, or have lost both, and of spares' disks
    waiting_for: str  # why time stands still, or why the drain is not over; empty if neither is so
    nodes_in_all: int
    nodes: dict[str, NodeView]  # of the machines that answered
    spares: list[str]  # those of them that have lost their nodes in a takeover
    ranks: dict[str, int]  # of each machine
    slow: dict[str, str] = {}  # the machines that are far slower than the others, each with the reason
    client_warnings: list[str] = []  # those of the `warnings` that are of slow clients
    losses: list[str] = []  # and those that are of lost ledgers
    acknowledged: list[str] = []  # the losses that are no longer among them
    armed: dict[int, list[str]] = {}  # by fault, the nodes at which it still waits for its moment
    zones: dict[str, str] = {}  # of each machine that has one
    can_lose: Tolerance = Tolerance()
    # With either, `delivered` may lack the last requests of a machine that was lost.
    sites_unheard: int = 0
    sites_catching_up: int = 0  # they have yet to agree on each ledger since they came to their shards


def overview(scenario: Scenario, machines: tuple[Machine, ...], statuses: dict[int, HostStatus]) -> Overview:
    shares, nodes = statuses.values(), {}
    for rank, status in statuses.items():
        held = {node for its in status.held.values() for node in its}
        for number, pid in status.pids.items():
            node = scenario.nodes[number]
            view = NodeView("up", node.endpoint, rank, pid, node.memories, status.memories[number])
            view.state = "paused" if number in status.paused else "down" if pid is None else "up"
            view.faulted = number in held
            nodes[node.name] = view
    foremost, (delivered, _) = totals.foremost(shares), totals.delivered(shares)
    heard = {site for status in shares for site in status.ever_delivered}
    of_clients = [warning for status in shares for warning in status.client_warnings]
    learnt, armed = learnt_by(shares), defaultdict[int, list[str]](list)
    for fault, its in (each for status in shares for each in status.armed.items()):
        armed[fault] += [scenario.nodes[node].name for node in its]
    return Overview(
        scenario.name,
        foremost.phase,
        foremost.now / 1000,
        foremost.speed,
        delivered,
        sum(status.delivered for status in shares),
        sum(status.delivered_per_wall_s for status in shares),
        sum(status.late for status in shares) / max(sum(status.messages for status in shares), 1),
        {str(m): _phase(statuses.get(rank)) for rank, m in enumerate(machines) if not m.drained},
        {n: fault_table(fault, scenario.nodes) for status in shares for n, fault in status.faults.items()},
        [str(machines[rank]) for rank, status in statuses.items() if status.disk_full],
        [status.disk_error for status in shares if status.disk_error],
        learnt.unacknowledged()
        + [warning for status in shares for warning in status.warnings]
        + of_clients
        + _sick_spares(machines, statuses)
        + _clock_running_out(foremost.now / 1000),
        waiting_for(status for status in shares if not (status.stuck and status.spare)),
        len(scenario.nodes),
        dict(sorted(nodes.items())),
        [str(machines[rank]) for rank, status in statuses.items() if status.spare],
        {str(machine): rank for rank, machine in enumerate(machines) if not machine.drained},
        slow={str(machines[rank]): why for status in shares for rank, why in status.slow.items()},
        client_warnings=of_clients,
        losses=learnt.unacknowledged(),
        acknowledged=[loss for loss in learnt.losses if loss not in learnt.unacknowledged()],
        armed=dict(armed),
        sites_unheard=sum(node.endpoint for node in scenario.nodes) - len(heard),
        sites_catching_up=sum(not cells[KNOWS_START] for its in shares for cells in its.tallies.values()),
        zones={str(machine): machine.zone for machine in machines if machine.zone and not machine.drained},
        can_lose=tolerance(
            {rank: its.stake for rank, its in statuses.items() if its.stake and not its.stuck}
        ),
    )


def learnt_by(shares: Collection[HostStatus]) -> Learnt:
    return reduce(Learnt.merged, (status.learnt for status in shares))


def _phase(status: HostStatus | None) -> str:
    """An operator takes "running" as leave to replace the next machine."""
    return "silent" if status is None or status.stuck else "ready" if status.filling else status.phase


def _sick_spares(machines: tuple[Machine, ...], statuses: dict[int, HostStatus]) -> list[str]:
    return [
        f"Machine {rank}, {machines[rank]}, is a spare, and inherits no nodes while its disk "
        + ("is full." if status.disk_full else "hangs or fails.")
        for rank, status in statuses.items()
        if status.spare and (status.disk_full or status.stuck)
    ]


def _clock_running_out(time_ms: float) -> list[str]:
    days = max(LAST_TIME / 1000 - time_ms, 0) / 86_400_000
    warning = (
        f"The cluster's clock has {days:,.1f} simulated days left, and takes no request that would outlast it. "
        "Move the clients to a new cluster."
    )
    return [warning] * (1000 * time_ms > _CLOCK_USED * LAST_TIME)


def problems(view: Overview) -> Iterator[str]:
    """What is wrong just now. A machine with a copy that is not whole is `ready`."""
    for name, phase in view.machines.items():
        if name in view.slow:
            yield f"machine {view.ranks[name]}, {name}, is slow: {view.slow[name]}"
        elif phase != "running":
            yield f"machine {view.ranks[name]}, {name}, is {phase}, not running"
    if lacking := view.nodes_in_all - sum(node.state == "up" for node in view.nodes.values()):
        yield f"{lacking:,} of {view.nodes_in_all:,} nodes are not up"
    yield from (f"the disk of {name} is full" for name in view.disk_full)
    yield from view.disk_errors
    yield from (f"{loss}. Give `swapchain status --acknowledge` to accept that" for loss in view.losses)
    yield from view.can_lose.shortfalls
    yield from _clock_running_out(view.time_ms)
    if view.waiting_for:
        yield f"the cluster waits for {view.waiting_for}"


def describe(view: Overview) -> Iterator[str]:
    unknown = view.nodes_in_all - len(view.nodes)
    if not view.nodes and set(view.machines.values()) == {"silent"}:
        yield f"{view.scenario}: its phase and time are unknown"
    else:
        yield f"{view.scenario}: {view.phase} at {view.time_ms:,.0f} ms, speed {view.speed:.3g}"
    if len(view.machines) > 1:
        odd = [f"{name} is {phase}" for name, phase in view.machines.items() if phase != view.phase]
        yield f"Machines  {len(view.machines) - len(odd)} of {len(view.machines)} {view.phase}" + _aside(odd)
        yield f"Can lose  {_describe_tolerance(view.can_lose, {*view.zones.values()})}"
        yield from (f"Warning   {text[0].upper()}{text[1:]}." for text in view.can_lose.shortfalls)
    for name, why in view.slow.items():
        yield f"Slow      Machine {view.ranks[name]}, {name}: {why}."
    if view.waiting_for:
        yield f"Waiting   for {view.waiting_for}"
    if full := [machine for machine in view.disk_full if machine not in view.spares]:
        where = _aside(full) if len(view.machines) > 1 else ""
        yield f"Disk      The disk is full, so new requests are refused as disk_full until it has room{where}"
    for error in view.disk_errors:
        yield f"Disk      {error}"
    for warning in view.warnings:
        yield f"Warning   {warning}"
    for loss in view.acknowledged:
        yield f"Accepted  {loss}"
    odd = [f"{name} is {node.state}" for name, node in view.nodes.items() if node.state != "up"]
    unheard = f"; the state of {unknown:,} is unknown" * bool(unknown)
    yield f"Nodes     {len(view.nodes) - len(odd):,} of {view.nodes_in_all:,} up{_aside(odd)}{unheard}"
    if not view.nodes:
        yield "Delivered an unknown number of requests"
        return
    rate, part = view.delivered_per_wall_s, ", counting only the nodes that answer" * bool(unknown)
    simulated = f" and {rate / view.speed:,.0f} per simulated second" if view.speed else ""
    count = f"{'at least ' * bool(view.sites_unheard or view.sites_catching_up)}{view.delivered:,}"
    yield f"Delivered {count} requests; lately {rate:,.0f} per wall second{simulated}{part}"
    yield f"Late      {view.late_share:.2%} of messages"
    relays = [
        (node.memories_in_use / node.memories, name) for name, node in view.nodes.items() if not node.endpoint
    ]
    if busiest := [
        f"{name} {share:.0%}" for share, name in sorted(relays, reverse=True)[:5] if share >= 0.005
    ]:
        yield f"Busiest   {', '.join(busiest)} of memories in use"
    for number, table in sorted(view.faults.items()):
        yield from _describe_fault(number, table, view)


def _describe_tolerance(can_lose: Tolerance, zones: set[str]) -> str:
    count = can_lose.machines
    ways = [f"any {count} machines" if count > 1 else "any one machine"] if count else []
    if zones and zones.issubset(can_lose.zones):
        ways.append(f"any one of the {len(can_lose.zones)} zones")
    elif can_lose.zones:
        ways.append(f"zone {' or '.join(can_lose.zones)}")
    elif not zones and can_lose.lines > count:
        ways.append(f"{can_lose.lines} that follow one another in the hosts file")
    return ", or ".join(ways) or "no machine"


def _describe_fault(number: int, table: dict[str, Any], view: Overview) -> Iterator[str]:
    head, since = f"Fault {number:<4}{table['do']}", f"{table['at_ms']:,.0f} ms"
    lasts = f" for {table['for_ms']:g} ms" if "for_ms" in table else ""
    targets = table.get("nodes") or ["-".join(link) for link in table["links"]]
    if "when" not in table:
        yield f"{head} from {since}{lasts}{_aside(targets)}"
        return
    armed = view.armed.get(number, [])
    if caught := [name for name in targets if name not in armed and name in view.nodes]:
        yield f"{head}{lasts} has fired at {table['when']}{_aside(caught)}"
    if armed:
        yield f"{head}{lasts} has not fired, and waits since {since} for {table['when']}{_aside(armed)}"


def _aside(items: list[str]) -> str:
    more = f" and {len(items) - _SHOWN:,} more" if len(items) > _SHOWN else ""
    return f": {', '.join(items[:_SHOWN])}{more}" if items else ""
