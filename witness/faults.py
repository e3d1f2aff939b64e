"""Draws faults from a seed and injects them. No ledger ever loses both its disks together."""

import asyncio
import itertools
import random
import time
from collections import Counter
from contextlib import suppress
from signal import SIGKILL, SIGSTOP

from witness import progress
from witness.cluster import TIMEOUT_S, Cluster, RunFailed
from witness.network import DISTANT, LINKS, RELAYS, SITES
from witness.program import Program, Recorder
from witness.signals import Signals

ROUND = ["kill", "kill", "moment", "pause", "pause", "partition", "partition", "cut", "slow", "relay disk"]
ROUND += ["wipe", "wipe", "rollback", "rollback", "blackout"]
SIGNALS = ["SIGKILL relays", "SIGKILL sites", "SIGSTOP relays", "SIGSTOP sites"]
SIGNALS += ["SIGKILL fork server", "SIGSTOP fork server"]
SETTLING_MS = 500  # simulated, for routes to be in use again after the last fault
MOMENTS = {
    "after_swap": RELAYS,
    "between_commits": RELAYS,
    "mid_step": SITES,
    "mid_sync": SITES,
    "mid_reconcile": SITES,
}


class FaultDriver:
    def __init__(
        self,
        cluster: Cluster,
        placement: progress.Placement,
        programs: dict[str, Program],
        recorder: Recorder,
        seed: int,
    ) -> None:
        self.placement = placement
        self.cluster, self.programs, self.recorder = cluster, programs, recorder
        self.seed, self.rng = seed, random.Random(f"{seed} storm")
        self.counts: Counter[str] = Counter()
        self.unrestored: list[str] = []  # sites whose ledgers may be on their peers' disks alone
        self.restoring: asyncio.Task[None] | None = None

    async def inject_for(self, seconds: float) -> None:
        """Even the shortest run has a real signal, and ends with wipes in sequence."""
        kinds = ROUND + SIGNALS + ["host", "host disk"] * (self.cluster.count > 1)
        rounds = (kind for _ in itertools.count() for kind in self.rng.sample(kinds, len(kinds)))
        until = time.monotonic() + seconds
        for kind in itertools.chain([self.rng.choice(SIGNALS)], rounds):
            # A generator for each fault, so that timing cannot shift the draws of later ones.
            await self.inject(kind, random.Random(self.rng.random()))
            await asyncio.sleep(self.rng.expovariate(2))
            if time.monotonic() > until:
                break
        await self.cluster.fault("heal")
        served = False
        with suppress(TimeoutError):
            await asyncio.wait_for(self._wipe_in_sequence(random.Random(f"{self.seed} wipes")), 3 * TIMEOUT_S)
            served = True
        self.recorder.note("progress", since="the faults are healed", served=served)

    async def _wipe_in_sequence(self, rng: random.Random) -> None:
        """Two sites of one host are wiped, each once the other is whole. Then that host is replaced."""
        status = await self.cluster.status()
        couples = list(itertools.permutations([site for site in SITES if site != DISTANT], 2))
        together = [(a, b) for a, b in couples if self.placement[a] == self.placement[b]]
        sites = rng.choice(together or couples)
        while (await self.cluster.status())["time_ms"] < status["time_ms"] + SETTLING_MS:
            await asyncio.sleep(0.2)
        await progress.whole(self.programs, self.placement)
        for site in sites:
            program = self.programs[site]
            program.stays = True
            await self._reconciled([site])
            await asyncio.gather(self._fault("wipe", site, "--for-ms", 20), self._time_restoring(program))
            program.stays = False
        if self.cluster.count > 1:
            await progress.whole(self.programs, self.placement)
            await self._lose_host(self.placement[sites[0]], lose_disk=True)

    async def _time_restoring(self, program: Program) -> None:
        await program.reconnected(program.connection)
        self.recorder.note("wiped", site=program.site)
        await program.reconciled()

    async def _reconciled(self, sites: list[str]) -> None:
        await asyncio.gather(*(self.programs[site].reconciled() for site in sites))

    async def _signal(self, kind: str, rng: random.Random) -> None:
        signals, nodes = Signals(self.cluster), rng.sample(SITES if "sites" in kind else RELAYS, 3)
        nodes = nodes[: 1 if "fork server" in kind else rng.randint(1, 3)]
        self.log(kind, *nodes)
        if "fork server" in kind:
            survived = await signals.fork_server(nodes[0], SIGKILL if "KILL" in kind else SIGSTOP)
        elif "KILL" in kind:
            survived = await signals.kill(nodes)
        else:
            survived = await signals.stop(nodes, rng.choice([0.02, 0.3, 2]))
        self.recorder.note("signal", signal=kind, nodes=nodes, survived=survived)
        if not survived:
            await self.blackout()

    async def blackout(self) -> None:
        """Kills every process of the cluster at once, and starts it again."""
        self.log("blackout")
        self.cluster.kill()
        await self.cluster.up()

    async def stop(self, how: str) -> None:
        """By `down`, or else by a kill."""
        self.log("down" if how == "down" else "blackout", how)
        if how == "down":
            self.recorder.note("down")
            violations = (await self.cluster.down())["violations"]
            if any(violations.values()):
                raise RunFailed(f"the audit at `down` found {violations}")
        self.cluster.kill()

    async def inject(self, kind: str, rng: random.Random) -> None:
        nodes = rng.sample(rng.choice([SITES, RELAYS, SITES + RELAYS]), rng.randint(1, 3))
        links = [node for link in rng.sample(LINKS, rng.randint(1, 5)) for node in link]
        one_way = ["--one-way"] * (rng.random() < 0.3)
        lasting = ["--for-ms", rng.choice([1, 20, 100, 300, 700])]
        match kind:
            case "kill" | "pause":
                await self._fault(kind, *nodes, *lasting)
            case "moment":
                when = rng.choice(list(MOMENTS))
                await self._fault("kill", *rng.sample(MOMENTS[when], 2), "--when", when, *lasting)
            case "partition":
                await self._fault(kind, *rng.sample(SITES + RELAYS, rng.randint(1, 8)), *one_way, *lasting)
            case "cut":
                await self._fault(kind, *links, *one_way, *lasting)
            case "slow":
                await self._fault(kind, *links, "--by-ms", rng.choice([2, 10, 60]), *lasting)
            case "relay disk":
                await self.lose_disk(rng.choice(["wipe", "rollback"]), rng.choice(RELAYS), lasting, rng)
            case "wipe" | "rollback":
                site = rng.choice(SITES)
                # Until it has reconciled, only the site that last lost its disk may lose one again.
                if self._all_restored or len(self.unrestored) == 1:
                    site = site if self._all_restored else self.unrestored[0]
                    await self.lose_disk(kind, site, lasting, rng)
                    self._await_restore([site])
            case "blackout":
                await self.blackout()
            case _ if kind in SIGNALS:
                await self._signal(kind, rng)
            case _:
                await self._lose_host(
                    rng.randrange(self.cluster.count), kind == "host disk" and self._all_restored
                )

    @property
    def _all_restored(self) -> bool:
        return self.restoring is None or self.restoring.done()

    def _await_restore(self, sites: list[str]) -> None:
        async def wait() -> None:
            await asyncio.sleep(0.5)  # for the fault to take hold, so that the restarted site answers
            await self._reconciled(sites)
            if self.cluster.count > 1:  # the copies too, before a whole folder may be lost
                await progress.whole(self.programs, self.placement)

        if self.restoring:
            self.restoring.cancel()
        self.unrestored, self.restoring = sites, asyncio.create_task(wait())

    async def lose_disk(self, kind: str, node: str, lasting: list[object], rng: random.Random) -> None:
        if kind == "rollback":
            to_ms = (await self.cluster.status())["time_ms"] * rng.choice([rng.random(), 0.98])
            lasting = [*lasting, "--to-ms", round(to_ms)]
        await self._fault(kind, node, *lasting)

    async def _lose_host(self, rank: int, lose_disk: bool) -> None:
        self.log("host-replaced" if lose_disk else "host-killed", rank)
        await self.cluster.kill_host(rank, lose_disk)
        await self.cluster.up()
        self.placement |= await self.cluster.placement()
        if lose_disk:
            self._await_restore(SITES)

    async def _fault(self, *words: object) -> None:
        self.log(*words)
        await self.cluster.fault(*words)

    def log(self, *words: object, counted: str = "") -> None:
        if words[0] != "#":
            self.counts[f"{words[0]} {counted}".strip()] += 1
        with (self.cluster.folder / "faults.log").open("a") as log:
            print(f"{time.monotonic() - self.recorder.started:.2f}", *words, file=log)
