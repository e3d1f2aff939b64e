"""What `swapchain status` shows: every host's answer, put together and with names for numbers."""

from collections.abc import Collection, Iterator
from typing import Any, Final, Literal

from msgspec import Struct

from swapchain.cluster.config import Machine
from swapchain.cluster.control.api import HostStatus
from swapchain.cluster.control.census import STARTING
from swapchain.formats.scenario_model import Scenario
from swapchain.monitor.waiting import waiting_for
from swapchain.scenario.faults import fault_table

_SHOWN: Final = 8

NodeState = Literal["up", "paused", "down"]


class NodeView(Struct):
    state: NodeState
    endpoint: bool
    machine: int
    pid: int | None
    memories: int
    memories_in_use: float


class Overview(Struct):
    scenario: str
    phase: str
    time_ms: float
    speed: float
    delivered: int  # in the whole run, at the sites of the machines that answered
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
    client_warnings: list[str] = []  # those of the `warnings` that are of slow clients


def overview(scenario: Scenario, machines: tuple[Machine, ...], statuses: dict[int, HostStatus]) -> Overview:
    shares, nodes = statuses.values(), {}
    for rank, status in statuses.items():
        for number, pid in status.pids.items():
            node = scenario.nodes[number]
            view = NodeView("up", node.endpoint, rank, pid, node.memories, status.memories[number])
            view.state = "down" if pid is None else "paused" if number in status.paused else "up"
            nodes[node.name] = view
    foremost = max(shares, key=lambda status: (status.nodes > 0, status.phase not in STARTING, status.now))
    since_start = sum(status.delivered for status in shares)
    of_clients = [warning for status in shares for warning in status.client_warnings]
    return Overview(
        scenario.name,
        foremost.phase,
        foremost.now / 1000,
        foremost.speed,
        max(_ever_delivered(shares), since_start),  # a site that has moved while dead has counted nothing
        since_start,
        sum(status.delivered_per_wall_s for status in shares),
        sum(status.late for status in shares) / max(sum(status.messages for status in shares), 1),
        {str(m): _phase(statuses.get(rank)) for rank, m in enumerate(machines) if not m.drained},
        {n: fault_table(fault, scenario.nodes) for status in shares for n, fault in status.faults.items()},
        [str(machines[rank]) for rank, status in statuses.items() if status.disk_full],
        [status.disk_error for status in shares if status.disk_error],
        [warning for status in shares for warning in status.warnings]
        + of_clients
        + _sick_spares(machines, statuses),
        waiting_for(status for status in shares if not (status.stuck and status.spare)),
        len(scenario.nodes),
        dict(sorted(nodes.items())),
        [str(machines[rank]) for rank, status in statuses.items() if status.spare],
        {str(machine): rank for rank, machine in enumerate(machines) if not machine.drained},
        client_warnings=of_clients,
    )


def _ever_delivered(shares: Collection[HostStatus]) -> int:
    """A machine that was cut off may still answer for sites that have moved. The larger count holds."""
    return sum(dict(sorted(each for status in shares for each in status.ever_delivered.items())).values())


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


def problems(view: Overview) -> Iterator[str]:
    """What is wrong just now. A machine with a copy that is not whole is `ready`."""
    for name, phase in view.machines.items():
        if phase != "running":
            yield f"machine {view.ranks[name]}, {name}, is {phase}, not running"
    if lacking := view.nodes_in_all - sum(node.state == "up" for node in view.nodes.values()):
        yield f"{lacking:,} of {view.nodes_in_all:,} nodes are not up"
    yield from (f"the disk of {name} is full" for name in view.disk_full)
    yield from view.disk_errors
    if view.waiting_for:
        yield f"the cluster waits for {view.waiting_for}"


def describe(view: Overview) -> Iterator[str]:
    yield f"{view.scenario}: {view.phase} at {view.time_ms:,.0f} ms, speed {view.speed:.3g}"
    if len(view.machines) > 1:
        odd = [f"{name} is {phase}" for name, phase in view.machines.items() if phase != view.phase]
        yield f"Machines  {len(view.machines) - len(odd)} of {len(view.machines)} {view.phase}" + _aside(odd)
    if view.waiting_for:
        yield f"Waiting   for {view.waiting_for}"
    if full := [machine for machine in view.disk_full if machine not in view.spares]:
        where = _aside(full) if len(view.machines) > 1 else ""
        yield f"Disk      The disk is full, so new requests are refused as disk_full until it has room{where}"
    for error in view.disk_errors:
        yield f"Disk      {error}"
    for warning in view.warnings:
        yield f"Warning   {warning}"
    odd = [f"{name} is {node.state}" for name, node in view.nodes.items() if node.state != "up"]
    yield f"Nodes     {len(view.nodes) - len(odd):,} of {view.nodes_in_all:,} up" + _aside(odd)
    rate = view.delivered_per_wall_s
    rates = f"{rate:,.0f} per wall second and {rate / (view.speed or 1):,.0f} per simulated second"
    yield f"Delivered {view.delivered:,} requests; lately {rates}"
    yield f"Late      {view.late_share:.2%} of messages"
    relays = [
        (node.memories_in_use / node.memories, name) for name, node in view.nodes.items() if not node.endpoint
    ]
    if busiest := [
        f"{name} {share:.0%}" for share, name in sorted(relays, reverse=True)[:5] if share >= 0.005
    ]:
        yield f"Busiest   {', '.join(busiest)} of memories in use"
    for number, table in sorted(view.faults.items()):
        targets = table.get("nodes") or ["-".join(link) for link in table["links"]]
        lasts = f" for {table['for_ms']:g} ms" if "for_ms" in table else ""
        yield f"Fault {number:<4}{table['do']} from {table['at_ms']:,.0f} ms{lasts}{_aside(targets)}"


def _aside(items: list[str]) -> str:
    more = f" and {len(items) - _SHOWN:,} more" if len(items) > _SHOWN else ""
    return f": {', '.join(items[:_SHOWN])}{more}" if items else ""
