"""The story `qubits`: neighbours on a drawn network measure `qubit` pairs, while machines are lost and come back."""

import asyncio
import random
from pathlib import Path

from witness import record
from witness.cluster import TIMEOUT_S, Cluster, RunFailed
from witness.processes import adopt_orphans
from witness.program import DAY_MS, Finder, Program, Recorder
from witness.record import Line, Message
from witness.session import Settings

ROUND = (
    12  # pairs for each two neighbours. Halves that are not entangled pass for so many once in 4,096 times
)


class QubitProgram(Program):
    """It takes each half into its processor, and measures it there."""

    def __init__(self, site: str, peers: list[str], address: Finder, recorder: Recorder) -> None:
        super().__init__(site, "qubits", address, recorder, 0, peers)
        self.measured: set[str] = set()  # pairs
        self._pair_of: dict[str, str] = {}  # by qubit

    def _use(self, opened: Message) -> None:
        self.send({"type": "take", "pair": opened["pair"]})

    def _hear(self, line: Line) -> None:
        answer = line.message
        command = self.unanswered.get(answer.get("ref") or 0, {})
        super()._hear(line)
        if answer["type"] == "qubit":
            pair = self._pair_of[answer["qubit"]] = command["pair"]
            self.send(
                {"type": "measure", "qubit": answer["qubit"], "basis": random.Random(pair).choice("XYZ")}
            )
        elif answer["type"] == "measured":
            self.measured.add(self._pair_of[command["qubit"]])


def write_network(folder: Path, rng: random.Random, settings: Settings) -> list[tuple[str, str]]:
    """A tree of sites in any order of name, with a relay between neighbours, which it returns. Few sites relay."""
    sites = rng.sample([f"s{number}" for number in range(10)], rng.randint(4, 6))
    neighbours = [(rng.choice(sites[max(at - 2, 0) : at]), sites[at]) for at in range(1, len(sites))]
    nodes = [f"{site},{'both' if rng.random() < 0.2 else 'endpoint'}" for site in sites]
    nodes += [f"{a}{b},relay" for a, b in neighbours]
    links = [f"{end},{a}{b},{rng.randint(2, 6)},{rng.randint(2, 6)}" for a, b in neighbours for end in (a, b)]
    folder.mkdir(parents=True)
    (folder / "nodes.csv").write_text("\n".join(["name,role", *nodes, ""]))
    (folder / "links.csv").write_text("\n".join(["a,b,delay_ab_ms,delay_ba_ms", *links, ""]))
    (folder / "scenario.toml").write_text(f"""\
seed = {rng.randrange(10**6)}
network = {{ nodes = "nodes.csv", links = "links.csv" }}
hardware = {{ fade_ms = 3000, link_fidelity = 1, coherence_ms = 1e18 }}
channel.loss = {settings.loss}
protocol.scheduler = "{settings.scheduler}"
""")
    return neighbours


async def _measure_some(one: QubitProgram, other: QubitProgram) -> None:
    goal = len(one.measured & other.measured) + ROUND
    while len(one.measured & other.measured) < goal:
        command = one.fresh(other.site, "k", kind="qubit", pairs=ROUND, hold_ms=1000, deadline_ms=DAY_MS)
        await one.finished(await one.accepted(command))


async def observe_qubits(folder: Path, settings: Settings) -> Message:
    """Leaves the record in `folder`, and returns the run's summary. Each episode loses one machine for a while."""
    rng, recorder = random.Random(settings.seed), Recorder()
    neighbours = write_network(folder / "scenario", rng, settings)
    adopt_orphans()
    recorder.note("story", name="qubits")
    cluster = Cluster(folder, settings.hosts, settings.speed, settings=settings.settings)
    cluster.options += ["--take-over-after", settings.take_over_after] if settings.take_over_after else []
    ways = [*neighbours, *((b, a) for a, b in neighbours)]
    programs = {
        site: QubitProgram(site, [b for a, b in ways if a == site], cluster.address, recorder)
        for site, _ in ways
    }

    async def measure_everywhere() -> None:
        rounds = asyncio.gather(*(_measure_some(programs[a], programs[b]) for a, b in neighbours))
        try:
            await asyncio.wait_for(rounds, 4 * TIMEOUT_S)
        except TimeoutError:
            raise RunFailed("some neighbours could not measure their pairs") from None

    connections: list[asyncio.Task[None]] = []
    try:
        await cluster.up()
        connections += [asyncio.create_task(program.stay_connected()) for program in programs.values()]
        await measure_everywhere()
        for _ in range(settings.episodes):
            under_way = asyncio.create_task(measure_everywhere())
            await asyncio.sleep(rng.uniform(0, 1))
            cluster.kill_machines([rng.randrange(settings.hosts)])
            if settings.hosts > 2 and not settings.take_over_after:
                await under_way  # so the others have taken over
            await asyncio.gather(under_way, cluster.up(), measure_everywhere())
            await measure_everywhere()
        return await cluster.down()
    finally:
        for task in connections:
            task.cancel()
        cluster.kill()
        record.save(recorder.lines, folder / "record.jsonl")
