"""One run: load with no fault, load with faults, probes, a last blackout, and each program's whole history."""

import asyncio
import random
import time
from collections.abc import Awaitable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from witness import episodes, record, stories
from witness.cluster import TIMEOUT_S, Cluster, RunFailed
from witness.failing_disk import FailingDisks
from witness.faults import FaultDriver
from witness.machines import MachineDriver
from witness.network import ALL_SITES, ISLAND_SITES, write_scenario
from witness.processes import adopt_orphans
from witness.program import Program, Recorder
from witness.record import Message

LOSSES = [0, 0, 0.003, 0.02]


@dataclass(frozen=True)
class Settings:
    seed: int
    seconds: float
    hosts: int
    speed: str
    loss: float
    scheduler: str
    episodes: int
    stories: list[str]
    cuts: bool  # whether each host has a network namespace, so that hosts can be cut off
    settings: list[str]  # for the scenario, as KEY=VALUE
    earlier: str | None  # the command of a release that uses the folder first
    take_over_after: str | None = None
    variants: tuple[str, ...] = ()  # of the network
    drop_traces: bool = False


async def observe(folder: Path, settings: Settings) -> Message:
    """Leaves the record in `folder`, and returns the summary of swapchain's own audit."""
    seed, seconds, loss = settings.seed, settings.seconds, settings.loss
    rng = random.Random(seed)
    rng.choice(LOSSES)  # the draw of the loss, which comes first
    write_scenario(folder / "scenario", rng, loss, settings.scheduler, settings.variants)
    adopt_orphans()
    cluster = Cluster(folder, settings.hosts, settings.speed, settings.cuts, settings.settings)
    cluster.disks = FailingDisks(folder) if settings.episodes > 1 else None
    cluster.command = settings.earlier or cluster.command
    cluster.mode += ["--take-over-after", settings.take_over_after] if settings.take_over_after else []
    cluster.options += ["--drop-traces"] * settings.drop_traces
    recorder = Recorder()
    finders = {"red": cluster.address, "blue": cluster.any_address}  # by application
    at = {site: [Program(site, *app, recorder, seed) for app in finders.items()] for site in ALL_SITES}
    for one, other in at.values():
        one.neighbour, other.neighbour = other, one
    programs = [program for both in at.values() for program in both]
    listening: list[asyncio.Task[None]] = []
    try:
        await cluster.up()
        listening += [asyncio.create_task(program.stay_connected()) for program in programs]
        placement = await cluster.placement()
        driver = FaultDriver(cluster, placement, {site: both[0] for site, both in at.items()}, recorder, seed)
        teller = stories.Storyteller(driver, programs)
        if settings.earlier:
            await _under_load(programs, teller.grow())
            await teller.upgrade()
        if seconds:
            await _under_load(programs, asyncio.sleep(max(seconds / 4, 3)))
            late = (await cluster.status())["late_share"]
            lateness = f"{late:.3%} of messages were late" if late else ""
            recorder.note("calm", excuse="the channel loses messages" if loss else lateness)
        else:
            recorder.note("machine faults only")
        await _under_load(programs, _inject(settings, teller))
        await _probe_and_reread(driver, programs)
        print("Faults:", ", ".join(f"{count} {kind}" for kind, count in sorted(driver.counts.items())))
        _stop(listening)
        return await cluster.down()
    finally:
        cluster.kill()
        record.save(recorder.lines, folder / "record.jsonl")


async def _inject(settings: Settings, teller: stories.Storyteller) -> None:
    driver, programs = teller.driver, teller.programs
    for story in settings.stories:
        if story in stories.STORIES:
            await teller.tell(story)
    home = driver.placement[ISLAND_SITES[0]]
    others = [rank for rank in range(settings.hosts) if rank != home]
    fixed = [episodes.STORIES[story] for story in settings.stories if story in episodes.STORIES]
    plan = [episode for story in fixed for episode in story(home, others)]
    plan += episodes.draw(settings.seed, settings.episodes, settings.hosts, settings.cuts)
    if plan:
        await MachineDriver(driver, programs).run(plan)
    if settings.seconds:
        await driver.inject_for(settings.seconds)
    else:
        await driver.cluster.fault("heal")


async def _under_load(programs: list[Program], meanwhile: Awaitable[None]) -> None:
    working = [asyncio.create_task(program.work()) for program in programs]
    await meanwhile
    _stop(working)
    for program in programs:
        program.stop_working()
    if not await _settle(programs):
        unsettled = {f"{p.app} at {p.site}": p.awaited for p in programs if not p.settled}
        raise RunFailed(f"{TIMEOUT_S} s after the load stopped, programs still wait or differ: {unsettled}")


async def _probe_and_reread(driver: FaultDriver, programs: list[Program]) -> None:
    for program in programs:
        program.probe()
    await _settle(programs)
    with suppress(TimeoutError):  # the checks will say what is missing
        site, peer = ISLAND_SITES
        await asyncio.wait_for(driver.programs[site].try_an_idle_route(peer), TIMEOUT_S)
    await _settle(programs)
    for program in programs:
        program.reread_history()
    await driver.blackout()  # kills before it yields, so no program reconnects to the old processes
    await _settle(programs)


async def _settle(programs: list[Program]) -> bool:
    """Waits until all is quiet for a second, and returns whether it ever is."""
    quiet_since = started = time.monotonic()
    while (now := time.monotonic()) < started + TIMEOUT_S:
        heard = {(p.app, p.site, peer): cursor for p in programs for peer, cursor in p.cursors.items()}
        level = all(cursor == heard[app, peer, site] for (app, site, peer), cursor in heard.items())
        if not (level and all(program.settled for program in programs)):
            quiet_since = now
        elif now >= quiet_since + 1:
            return True
        await asyncio.sleep(0.05)
    return False


def _stop(tasks: list[asyncio.Task[None]]) -> None:
    for task in tasks:
        if not task.cancel():
            task.result()  # it ended by itself, so it raised
