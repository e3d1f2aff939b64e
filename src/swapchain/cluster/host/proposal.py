"""Which takeover is due, by what the hosts say of each other. Any two of them may be cut off from each other."""

from collections.abc import Collection

from swapchain.cluster.control.heartbeat import HostState


def votes(state: HostState) -> bool:
    return state.phase == "running" and not state.closing


def lost_and_absent(
    present: dict[int, HostState],
    holders: list[int],
    with_nodes: Collection[int],
    with_sites: Collection[int],
) -> tuple[tuple[int, ...], tuple[int, ...]] | None:
    """As in `Takeover`, or None if none is due. `holders` has the rank of each machine's mirror.

    A host whose disk is full or failing may be slow to start again. So nothing is left to such a spare.
    """
    heard = {rank: state for rank, state in present.items() if state.has_majority}
    voters = {
        r: state for r, state in heard.items() if votes(state) and (r in with_nodes or not state.ailing)
    }
    majority = len(holders) // 2 + 1
    if len(voters) < majority or any(rank in with_nodes for rank in heard.keys() - voters.keys()):
        return None
    others = sorted({*with_nodes} - voters.keys())
    lost = [rank for rank in others if sum(rank in state.silent for state in voters.values()) >= majority]
    for rank in {*others} - {*lost}:
        if sum(rank in state.unheard for state in voters.values()) >= majority:
            return None  # it will be lost too, and no mirror is vouched for across a takeover
    for rank in with_sites:
        if rank in voters:
            safe = voters[rank].mirrored  # so no heir still depends on the last takeover's mirrors
        elif rank in lost:
            safe = holders[rank] in voters and rank in voters[holders[rank]].vouches
        else:
            safe = any(rank in state.vouches for state in voters.values())
        if not safe:
            return None
    needed = {holders[rank] for rank in lost if rank in with_sites}
    heirs = {rank for rank, state in voters.items() if needed.isdisjoint(state.unheard)}
    heirs = {rank for rank in heirs if not voters[rank].ailing} or heirs
    absent = tuple(rank for rank in range(len(holders)) if rank not in heirs)
    return (tuple(lost), absent) if lost and heirs else None
