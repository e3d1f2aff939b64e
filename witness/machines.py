"""Carries out episodes of machine faults, with programs that act at the worst moments."""

import asyncio
import itertools
import random
import time
from collections.abc import Awaitable
from contextlib import suppress
from signal import SIGKILL

from witness import progress
from witness.cluster import TIMEOUT_S, RunFailed
from witness.episodes import Step
from witness.faults import FaultDriver
from witness.network import ALL_SITES, DISTANT, SITES, peers_of
from witness.processes import send
from witness.program import Program
from witness.record import Line, Message

MOMENT_S = 3  # how long a step waits for its bad moment, before it goes ahead without
OVERLOAD_S = 10  # how long the programs go on submitting while a cluster is expected to serve
WINDOW_MS = 12  # of a pair that is sure to be still open when its machine stops


class MachineDriver:
    def __init__(self, faults: FaultDriver, programs: list[Program]) -> None:
        self.faults, self.cluster, self.recorder = faults, faults.cluster, faults.recorder
        self.programs = {(program.site, program.app): program for program in programs}
        self.placement = faults.placement
        self.rng = random.Random()
        self.pids: dict[str, int] = {}
        self.last_cut: Step | None = None
        self.restarted: set[int] = set()
        self.back: set[int] = set()  # the others may have taken over from these
        self.lost_disk = False
        self.late_uses: dict[int, list[Line]] = {}  # by machine: a pair's two openings, that machine's last
        self.cancelling: list[asyncio.Task[None]] = []

    async def run(self, episodes: list[list[Step]]) -> None:
        await self._expect("every machine has started", self._all_back())
        for rank in range(self.cluster.count):
            self.cluster.back_up(rank)
        for number, episode in enumerate(episodes):
            self.restarted, self.back, self.lost_disk = set(), set(), False
            self.pids = {name: node["pid"] for name, node in (await self.cluster.status())["nodes"].items()}
            for place, step in enumerate(episode):
                self.rng.seed(f"{self.faults.seed} {number} {place}")
                if step.do not in ("node_fault", "expect_progress"):  # these log what they come to
                    self.faults.log(f"machine-{step.do}", str(step).partition(" ")[2], counted=step.how)
                await getattr(self, step.do)(step)
                await asyncio.sleep(step.then_s)
            await self._expect("every machine is back", self._all_back())
        for task in self.cancelling:
            task.cancel()

    async def _all_back(self) -> None:
        await self.cluster.running()
        self.placement |= await self.cluster.placement()
        await progress.whole(self.faults.programs, self.placement)
        await self._reach_every_site(set(self.cluster.hosts))

    async def _reach_every_site(self, ranks: set[int]) -> None:
        for rank, site in itertools.product(ranks, ALL_SITES):
            while not await progress.welcomed(self.cluster, site, rank):
                await asyncio.sleep(0.2)

    async def expect_takeover(self, _: Step) -> None:
        """One machine has just left a whole cluster. If a majority is left, it serves every site."""
        ranks, count = self._within_reach(), self.cluster.count
        if count > 2 and len(ranks) > count / 2 and "never" not in self.cluster.mode:
            await self._expect("a majority has taken over", self._taken_over(ranks), machines=sorted(ranks))

    async def _taken_over(self, ranks: set[int]) -> None:
        placement: progress.Placement = {}
        while placement.keys() != self.placement.keys() or not {*placement.values()} <= ranks:
            await asyncio.sleep(0.5)
            with suppress(RunFailed):  # the hosts are starting again
                placement = await self.cluster.placement(min(ranks))
        self.placement |= placement
        await self._reach_every_site(ranks)
        for program in self.faults.programs.values():  # the other application stays with the lost machine
            program.hang_up()
        await progress.whole(self.faults.programs, self.placement)

    async def restart(self, step: Step) -> None:
        """The running machines stop, by `down` or a kill, and start again."""
        ranks = list(self.cluster.hosts)
        await self.faults.stop(step.how)
        self.recorder.note("up")
        for rank in ranks:
            self.cluster.start(rank)

    async def _expect(self, since: str, serving: Awaitable[None], **facts: object) -> None:
        started, served = time.monotonic(), False
        # The load is more than the network can carry, and overload may refuse a long route for as long as it lasts.
        relief = asyncio.get_running_loop().call_later(OVERLOAD_S, self._let_submit, False)
        with suppress(TimeoutError, RunFailed):
            await asyncio.wait_for(serving, TIMEOUT_S)
            served = True
        relief.cancel()
        self._let_submit(True)
        took_s = round(time.monotonic() - started, 1)
        self.recorder.note("progress", since=since, served=served, took_s=took_s, **facts)
        self.faults.log("#", since, "and serves after" if served else "and does not serve after", took_s, "s")
        if not served:
            await self.cluster.save_statuses()
            raise RunFailed(
                f"{since}, and the cluster does not serve; see {self.cluster.folder}/status-*.txt"
            )

    def _let_submit(self, submits: bool) -> None:
        for program in self.programs.values():
            program.submits = submits

    async def expect_progress(self, _: Step) -> None:
        """A majority serves the sites that have a route within it, if the manual says that it must."""
        count, cut = self.cluster.count, self.last_cut
        if cut and (cut.how or len(cut.ranks + cut.others) < count):
            return  # the manual does not say which side goes on
        ranks = self._within_reach()
        majority = count // 2 + 1
        if self.lost_disk or not majority <= len(ranks) < count:
            return
        if len(ranks) - 1 < count - majority + 1:  # too few for a host that starts
            ranks -= self.restarted
        moves = self.back and "never" not in self.cluster.mode  # then any host may have started again
        for rank in sorted(ranks if moves else ranks & self.restarted):
            await self._expect(
                "enough hosts are back for one to start", self._started(rank, ranks), machine=rank
            )
        placement = await self._in_place(ranks) if moves and len(ranks) >= majority else self.placement
        between = progress.couples(placement, ranks)
        if len(ranks) >= majority and between:
            between = self.rng.sample(between, min(4, len(between)))
            serving = progress.served(self.faults.programs, between)
            await self._expect("a majority is up", serving, machines=sorted(ranks), between=between)

    async def _in_place(self, ranks: set[int]) -> progress.Placement:
        """The nodes that are on these machines, and were when the episode began."""
        while True:
            with suppress(RunFailed):  # the hosts are starting again, after a takeover
                now = await self.cluster.placement(min(ranks))
                return {node: rank for node, rank in now.items() if self.placement[node] in ranks}
            await asyncio.sleep(1)

    async def _started(self, rank: int, serving: set[int]) -> None:
        """A host starts, or says that it waits for a machine that is away, since that one may have its ledgers."""
        away = set(range(self.cluster.count)) - self._within_reach()
        while True:
            with suppress(RunFailed):
                status = await self.cluster.status(rank)
                if status["machines"][self.cluster.addresses[rank]] == "running":
                    return
                if any(self.cluster.addresses[other] in status["waiting_for"] for other in away):
                    serving.remove(rank)
                    return
            await asyncio.sleep(1)

    def _within_reach(self) -> set[int]:
        """The running machines, on the larger side of any cut."""
        ranks, cut = set(self.cluster.hosts) - set(self.cluster.paused), self.last_cut
        return max(ranks & set(cut.ranks), ranks & set(cut.others), key=len) if cut else ranks

    async def node_fault(self, step: Step) -> None:
        self.lost_disk = step.how in ("wipe", "rollback")
        if self.lost_disk:
            await self.faults.lose_disk(step.how, self.rng.choice(SITES), ["--for-ms", 20], self.rng)
        else:
            await self.faults.inject(step.how, self.rng)

    async def back_up(self, step: Step) -> None:
        self.cluster.back_up(step.ranks[0])

    async def pause(self, step: Step) -> None:
        if step.how != "at once":
            await self._catch_open_pair(step.ranks)
        for rank in step.ranks:
            self.cluster.pause(rank)

    async def resume(self, step: Step) -> None:
        await self._use_late(step.ranks)
        self.cluster.resume(step.ranks[0])
        self.back.add(step.ranks[0])

    async def cut(self, step: Step) -> None:
        await self._catch_open_pair(step.ranks)
        self._end_cut()
        self.last_cut = step
        outward = set(itertools.product(step.ranks, step.others))
        inward = set(itertools.product(step.others, step.ranks))
        self.cluster.cut({"": outward | inward, "outward": outward, "inward": inward}[step.how])

    async def mend(self, _: Step) -> None:
        await self._use_late(self.last_cut.ranks if self.last_cut else ())
        self._end_cut()
        self.cluster.cut(set())

    def _end_cut(self) -> None:
        self.back.update(self.last_cut.ranks + self.last_cut.others if self.last_cut else ())
        self.last_cut = None

    async def kill(self, step: Step) -> None:
        self.cluster.kill_machines(step.ranks)

    async def terminate(self, step: Step) -> None:
        """A signal to the only machine that has nodes is one to the whole cluster, so that one is killed."""
        if {*self.placement.values()} == {*step.ranks}:
            await self.kill(step)
        else:
            await self.cluster.terminate(step.ranks[0], step.how == "every process")

    async def reset(self, step: Step) -> None:
        self.faults.log("#", self.cluster.reset(step.ranks[0]), "connections were reset")

    async def fail_disk(self, step: Step) -> None:
        assert self.cluster.disks
        self.recorder.note("failing disk")
        self.cluster.disks.fail(self.cluster.host_folders[step.ranks[0]])

    async def heal_disk(self, step: Step) -> None:
        assert self.cluster.disks
        self.cluster.disks.heal(self.cluster.host_folders[step.ranks[0]])

    async def start(self, step: Step) -> None:
        (rank,) = step.ranks
        self.restarted.add(rank)
        self.back.add(rank)
        if step.how != "intact":
            self.lost_disk = True
            backups = self.cluster.backups[rank]
            choices = {"empty": None, "backup": backups[-1], "any backup": self.rng.choice(backups)}
            self.cluster.replace_folder(rank, choices[step.how])
        self.cluster.start(rank)

    async def kill_site(self, step: Step) -> None:
        if sites := self._sites_of(step.ranks[0]):
            await self._find_pids(step.ranks[0])
            self._kill_site(self.rng.choice(sites))

    async def cancel_and_kill(self, step: Step) -> None:
        """The kill comes just as the site answers a cancel, if it does so soon."""
        (rank,) = step.ranks
        sites = [site for site in self._sites_of(rank) if site != DISTANT]
        if sites:
            site = self.rng.choice(sites)
            peer = self.rng.choice([peer for peer in peers_of(site) if peer != DISTANT])
            await self._find_pids(rank)
            self.cancelling.append(asyncio.create_task(self.faults.programs[site].ask_and_cancel(peer)))
            await asyncio.wait(self.cancelling[-1:], timeout=MOMENT_S)
            if step.how == "site":
                self._kill_site(site)
        if step.how == "machine":
            self.cluster.kill_machines(step.ranks)

    def _sites_of(self, rank: int) -> list[str]:
        return [site for site in ALL_SITES if self.placement[site] == rank]

    async def _find_pids(self, rank: int) -> None:
        with suppress(RunFailed):  # its host is still starting
            nodes = (await self.cluster.status(rank, MOMENT_S))["nodes"]
            self.pids |= {name: node["pid"] for name, node in nodes.items()}

    def _kill_site(self, site: str) -> None:
        if pid := self.pids.pop(site, None):
            send([pid], SIGKILL)

    async def _catch_open_pair(self, ranks: tuple[int, ...]) -> None:
        """Returns as a pair has opened, unused, both on one of these machines and elsewhere."""
        caught: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        first: dict[str, Line] = {}

        def inside(line: Line) -> bool:
            return self.placement[line.site] in ranks

        def keep(line: Line) -> bool:
            opened: Message = line.message
            if caught.done() or inside(line) == (self.placement[opened["peer"]] in ranks):
                return False
            if opened["closes_ms"] - opened["at_ms"] < WINDOW_MS:
                return False
            if (other := first.setdefault(opened["pair"], line)) is not line:
                far, near = sorted([line, other], key=inside)
                self.late_uses[self.placement[near.site]] = [far, near]
                caught.set_result(None)
            return True

        for program in self.programs.values():
            program.keeps = keep
        await asyncio.wait([caught], timeout=MOMENT_S)
        caught.cancel()

    async def _use_late(self, ranks: tuple[int, ...]) -> None:
        """The far end tries the pair first. Its answer comes before the near end's use is sent."""
        for rank in ranks:
            for line, patience_s in zip(self.late_uses.pop(rank, []), (1, 0.05), strict=False):
                use = {"type": "measure", "pair": line.message["pair"], "basis": "Z"}
                await asyncio.wait([self.programs[line.site, line.app].call(use)], timeout=patience_s)
