"""How a host ends, once it knows the run's result. That takes no council, so a machine that was away is told too."""

import asyncio
from collections.abc import Callable
from typing import Final

from msgspec import Raw
from msgspec.structs import replace

from swapchain.checkpoints.folder import OfOtherCode
from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.config import Finished, HostConfig
from swapchain.cluster.founding.greeting import Greeting
from swapchain.cluster.host.evidence import as_far_as_whole, whole_nodes
from swapchain.cluster.host.folders import Folders
from swapchain.cluster.host.roll_call import RollCall
from swapchain.cluster.host.seat import Seat
from swapchain.errors import BadInput
from swapchain.files.durable import write_durably
from swapchain.files.space import log

_LOOK_EVERY: Final = 0.02  # wall seconds

Check = Callable[[], None]  # raises if the host is to stop waiting


async def await_result(config: HostConfig, refusal: OfOtherCode, roll: RollCall, check: Check) -> None:
    """The checkpoint here is of other code. That is refused unless some machine has the run's result."""
    others = set(range(len(config.machines))) - {config.rank}
    if others and not roll.result():
        log("The checkpoint here is of other code. Asking the other machines whether the run has finished.")
    await _until(lambda: bool(roll.result()) or others <= roll.heard.keys(), config, check)
    if roll.result():
        return
    if missing := sorted(others - roll.heard.keys()):
        raise BadInput(
            f"{refusal.finding}. Delete nothing yet: {config.name(missing)}, did not show up, "
            "and may have the run's result"
        )
    raise refusal


async def conclude(
    config: HostConfig, folders: Folders, roll: RollCall, seat: Seat, result: Greeting, check: Check
) -> Finished:
    """Save the result, and tell the others of it."""
    map, summary = result.known, result.known.summary
    await seat.stored()
    await asyncio.to_thread(folders.store, map)
    earlier = result.earlier or roll.own.earlier
    ended_by = result.rank if result.ended_by is None else result.ended_by
    roll.own = replace(roll.own, known=map, earlier=earlier, ended_by=ended_by)
    if earlier:
        summary = await _confirm(config, folders, roll, check)
    await asyncio.to_thread(write_durably, folders.own.path / "summary.json", summary)
    await roll.tell(roll.heard if earlier else map.lives.keys() | roll.reached)
    await seat.leave()
    if map.phase == "finished" and summary == map.summary:
        await asyncio.to_thread(folders.tidy)
    return Finished(Raw(summary), min([config.rank, *roll.heard] if earlier else map.lives or [0]), earlier)


async def _confirm(config: HostConfig, folders: Folders, roll: RollCall, check: Check) -> bytes:
    """The summary of a run that was over. It waits for every machine, so that a late one is told too."""
    whole = await asyncio.to_thread(whole_nodes, folders.audited(), config.scenario)
    roll.own = replace(roll.own, whole=whole)

    def just_audited() -> bool:
        return any(one.known.phase == "finished" and not one.earlier for one in roll.heard.values())

    def found() -> list[list[int]]:
        return [one.whole for one in (roll.own, *roll.heard.values()) if one.whole is not None]

    await roll.tell(roll.heard)
    await _until(lambda: just_audited() or len(found()) == len(config.machines), config, check)
    summary = folders.known.summary
    return summary if just_audited() else as_far_as_whole(summary, set().union(*found()), config.scenario)


async def _until(condition: Callable[[], bool], config: HostConfig, check: Check) -> None:
    """Or for `--wait` seconds."""
    waited = AwakeClock()
    while not condition() and waited() < config.join_timeout:
        check()
        await asyncio.sleep(_LOOK_EVERY)
