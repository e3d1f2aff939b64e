"""A `run` on several hosts loses machines, or is killed and resumed on others. It must still give `sim`'s result."""

import asyncio
import hashlib
import json
import os
import random
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from signal import SIGTERM

from witness import record
from witness.cluster import TIMEOUT_S, Cluster, RunFailed
from witness.network import write_scenario
from witness.processes import adopt_orphans, descendants, send
from witness.program import Recorder
from witness.record import Message
from witness.session import Settings

DURATION_MS = {"lost-run": 8000, "slow-run": 20_000}
SCALE = 0.04  # of `continental`, for each machine: nodes move only if each has 25
BUSY_PROGRAMS = 2
RESTS_S = 15  # a machine that answers and is given no work for so long is resting
LAST_RECORD = 32  # bytes at the end of a trace, which say when the engine stopped
# The keys of a summary that tell of the computer and of the audit itself.
NOT_SIMULATED = {
    "engine",
    "processes",
    "speed",
    "cpu_s",
    "peak_memory_mb",
    "recoveries",
    "audited_live_until_ms",
}
FAULTS = """
[[fault]]
at_ms = 1500
do = "kill"
nodes = ["r11", "r22"]
for_ms = 700

[[fault]]
at_ms = 4000
do = "partition"
nodes = ["alder", "r00"]
for_ms = 900
"""
MISHAPS = ["kill", "empty", "backup", "pause", "kill all", "SIGTERM", "resize"]


class Run:
    def __init__(self, folder: Path, settings: Settings, recorder: Recorder) -> None:
        self.cluster = Cluster(folder, settings.hosts, settings.speed, settings=settings.settings)
        self.cluster.mode = ["--checkpoint-s", "1"]
        self.recorder, self.rng = recorder, random.Random(f"{settings.seed} run")
        self.ranks, (self.story,) = list(range(settings.hosts)), settings.stories
        self.duration_ms = DURATION_MS[self.story]

    async def suffer(self) -> None:
        """One mishap follows another until the run is in its last quarter."""
        self._start_all()
        reached = await self._passes(self.duration_ms / 16)
        for rank in self.ranks:
            self.cluster.back_up(rank)
        if self.story == "slow-run":
            reached = await self._slow_one_down(reached)
        for mishap in self.rng.sample(MISHAPS, len(MISHAPS)):
            await asyncio.sleep(self.rng.uniform(0, 2))
            rank = self.rng.choice(self.ranks)
            self.recorder.note("mishap", mishap=mishap, rank=rank, time_ms=reached)
            await self._befall(mishap, rank, reached)
            if (
                reached := await self._passes(reached + self.duration_ms / 32, whole=True)
            ) > self.duration_ms * 0.75:
                break
        for rank in self.ranks:
            await asyncio.to_thread(self.cluster.hosts[rank].wait, 3 * TIMEOUT_S)

    async def _slow_one_down(self, reached: float) -> float:
        """Busy programs share one machine's core until it has fewer nodes, or half of the run is over."""
        cluster, rank = self.cluster, self.rng.choice(self.ranks)
        before = after = [*(await cluster.placement()).values()].count(rank)
        loop = ["taskset", "-c", str(cluster.cores[rank]), sys.executable, "-c", "while True: pass"]
        # A session of its own gets as much of the core as all the machine's nodes together.
        busy = [subprocess.Popen(loop, start_new_session=True) for _ in range(BUSY_PROGRAMS)]
        while after >= before and (reached := await self._passes(reached)) < self.duration_ms / 2:
            with suppress(RunFailed):
                machines = [*(await cluster.placement()).values()]
                after = machines.count(rank) if {*self.ranks} - {rank} <= {*machines} else after
        for program in busy:
            program.kill()
            program.wait()
        self.recorder.note("slowed", rank=rank, nodes=[before, after])
        return await self._passes(reached, whole=True)

    async def _befall(self, mishap: str, rank: int, reached: float) -> None:
        cluster = self.cluster
        if mishap == "pause":
            cluster.pause(rank)
            await asyncio.sleep(self.rng.choice([2, 4, 8]))
            cluster.resume(rank)
        elif mishap in ("kill", "empty", "backup"):
            cluster.kill_machines([rank])
            if len(self.ranks) > 2 and self.rng.random() < 0.6:
                await self._passes(reached + self.duration_ms / 16)  # the others go on without it
            if mishap != "kill":
                cluster.replace_folder(rank, cluster.backups[rank][0] if mishap == "backup" else None)
            cluster.start(rank)
        else:
            if mishap == "SIGTERM":
                hosts = list(cluster.hosts.values())
                send([pid for host in hosts for pid in [host.pid, *descendants(host.pid)]], SIGTERM)
                for host in hosts:
                    await asyncio.to_thread(host.wait, TIMEOUT_S)
            cluster.kill()
            if mishap == "resize":
                self.ranks = self.ranks[:-1] if len(self.ranks) > 2 else self.ranks
                lines = [cluster.addresses[each] + "\n" for each in self.ranks]
                (cluster.folder / "hosts.txt").write_text("".join(lines))
            cluster.resumes = True
            self._start_all()

    def _start_all(self) -> None:
        for rank in self.ranks:
            self.cluster.start(rank)

    async def _passes(self, time_ms: float, whole: bool = False) -> float:
        """With `whole`, every machine must be at work again too, so that another may be lost."""
        give_up, rests_after = time.monotonic() + TIMEOUT_S, time.monotonic() + RESTS_S
        while time.monotonic() < give_up:
            if all(host.poll() is not None for host in self.cluster.hosts.values()):
                return self.duration_ms
            with suppress(RunFailed):
                status = await self.cluster.status(self.rng.choice(list(self.cluster.hosts)))
                phases = sorted(status["machines"].values())
                if self.story == "slow-run" and phases[0] == "gathering" and time.monotonic() > rests_after:
                    phases[0] = "running"
                working = phases == ["running"] * len(self.ranks)
                if status["time_ms"] > time_ms and (working or not whole):
                    return float(status["time_ms"])
            await asyncio.sleep(0.3)
        await self.cluster.save_statuses()
        raise RunFailed(f"the run did not pass {time_ms:.0f} ms in {TIMEOUT_S} s")


def _result(summary: Path, folders: list[Path]) -> Message:
    """The simulated figures, and a digest of each node's trace."""
    told = json.loads(summary.read_text())
    figures = {key: told[key] for key in told if key not in NOT_SIMULATED and "wall" not in key}
    traces = [trace for folder in folders for trace in folder.glob("traces/*.trace")]
    return figures | {
        trace.name: hashlib.sha256(trace.read_bytes()[:-LAST_RECORD]).hexdigest() for trace in traces
    }


async def observe_run(folder: Path, settings: Settings) -> Message:
    """Leaves the record in `folder`, and returns the run's summary."""
    (story,) = settings.stories
    folder.mkdir(parents=True, exist_ok=True)
    # A fault that begins while a link's delay varies is one of the manual's exceptions.
    settings.settings[:0] = [
        f"duration_ms={DURATION_MS[story]}",
        "channel.jitter_ms=0",
        "channel.duplicate=0",
    ]
    adopt_orphans()
    recorder = Recorder()
    recorder.note("story", name=story)
    run = Run(folder, settings, recorder)
    cluster = run.cluster
    try:
        if story == "slow-run":
            cluster.cores, cluster.speed = sorted(os.sched_getaffinity(0)), "auto"
            keys = f"--set=channel.loss={settings.loss}", f"--set=protocol.scheduler={settings.scheduler}"
            await cluster.generate(
                "continental", "--scale", SCALE * settings.hosts, "--seed", settings.seed, *keys
            )
        else:
            rng = random.Random(settings.seed)
            write_scenario(folder / "scenario", rng, settings.loss, settings.scheduler, settings.variants)
            with (folder / "scenario" / "scenario.toml").open("a") as scenario:
                scenario.write(FAULTS)
        await cluster.simulate(folder / "sim")
        recorder.note("sim", result=_result(folder / "sim" / "summary.json", [folder / "sim"]))
        await run.suffer()
        folders = [cluster.host_folders[rank] for rank in run.ranks]
        for rank in run.ranks:
            summary = folders[rank] / "summary.json"
            result = _result(summary, folders) if summary.exists() else {}
            recorder.note("run", rank=rank, status=cluster.hosts[rank].returncode, result=result)
        return dict(json.loads((folders[0] / "summary.json").read_text()))
    finally:
        cluster.kill()
        record.save(recorder.lines, folder / "record.jsonl")
