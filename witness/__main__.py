"""Records what outside clients see of a failing cluster, and checks that record against each promise."""

import argparse
import asyncio
import os
import random
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from witness import record
from witness.cluster import RunFailed
from witness.episodes import STORIES
from witness.judge import OF_A_RUN, OF_A_STORY, judge, show
from witness.lost_run import observe_run
from witness.network import SWAP_SUCCESS, VARIANTS
from witness.qubits import observe_qubits
from witness.session import LOSSES, Settings, observe


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m witness", description=__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=random.randrange(10**6), help="draws network, load and faults (random)")
    add("--episodes", type=int, default=0, metavar="N", help="random sequences of machine faults (0)")
    add("--story", action="append", default=[], choices=[*STORIES, *OF_A_STORY], help="may be repeated")
    add("--upgrade-from", metavar="COMMAND", help="an earlier `swapchain`, which uses the folder first")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="changes the scenario")
    add("--seconds", type=float, help="wall seconds of node faults (60, or 0 after machine faults)")
    hosts = (
        "hosts on this machine (1, or 3 for a story, 4 for lost-machine, or drawn from 2 to 5 for episodes)"
    )
    add("--hosts", type=int, choices=range(1, 9), metavar="N", help=hosts)
    cuts = "whether episodes also cut hosts off, which needs `ip` and user namespaces (drawn)"
    add("--cuts", action=argparse.BooleanOptionalAction, help=cuts)
    add("--take-over-after", metavar="SECONDS", help="as for `up`; never keeps each node on its machine")
    add("--drop-traces", action="store_true", help="as for `up`, so that the audit goes in rounds")
    add("--variant", action="append", default=[], choices=VARIANTS, help="of the network; may be repeated")
    add("--speed", default="0.25", help="simulated seconds per wall second, or auto (0.25)")
    add("--loss", type=float, help="the share of messages that are lost (drawn: 0, 0.003 or 0.02)")
    add("--scheduler", choices=SWAP_SUCCESS, help="as in a scenario (drawn)")
    add("--out", type=Path, help="a new folder to keep (a temporary one, kept only if something is wrong)")
    add("--judge", type=Path, metavar="RECORD", help="start nothing, and judge this record.jsonl again")
    arguments = parser.parse_args()
    if arguments.out and arguments.out.exists():
        parser.error(f"{arguments.out} already exists")
    if arguments.judge and not arguments.judge.is_file():
        parser.error(f"{arguments.judge} is not a file")
    if arguments.seconds == 0 and not (arguments.episodes or arguments.story):
        parser.error("with --seconds 0 and no machine faults, there is nothing to check")
    others = arguments.story[1:] or arguments.episodes or arguments.seconds
    if OF_A_RUN & {*arguments.story} and others:
        parser.error("lost-run and slow-run go with no other story, episodes or seconds")
    if "qubits" in arguments.story and (arguments.story[1:] or arguments.seconds):
        parser.error("qubits goes with no other story or seconds")
    if "slow-run" in arguments.story and len(os.sched_getaffinity(0)) < (arguments.hosts or 3):
        parser.error("slow-run needs a core for each host")
    if "lost-machine" in arguments.story and (others or (arguments.hosts or 4) < 4):
        parser.error(
            "lost-machine needs at least four hosts, and goes with no other story, episodes or seconds"
        )
    if arguments.hosts == 1 and (arguments.episodes or {*arguments.story} & {*STORIES, *OF_A_RUN}):
        parser.error("machine faults need at least two hosts")
    return arguments


def _settings(arguments: argparse.Namespace) -> Settings:
    """Draws from the seed whatever was left out."""
    seed, episodes, stories = arguments.seed, arguments.episodes, arguments.story
    rng = random.Random(f"machines {seed}")
    hosts, cuts = rng.choice([2, 3, 3, 4, 5]), rng.random() < 0.6
    schedulers = [name for name in SWAP_SUCCESS if name != "calendar" or "purified" not in stories]
    seconds = 0 if episodes or stories else 60
    return Settings(
        seed=seed,
        seconds=seconds if arguments.seconds is None else arguments.seconds,
        hosts=arguments.hosts or (3 + ("lost-machine" in stories) if stories else hosts if episodes else 1),
        speed=arguments.speed,
        loss=random.Random(seed).choice(LOSSES) if arguments.loss is None else arguments.loss,
        scheduler=arguments.scheduler or random.Random(f"scheduler {seed}").choice(schedulers),
        episodes=episodes,
        stories=stories,
        cuts="takeover-cut" in stories
        or (episodes > 0 and (cuts if arguments.cuts is None else arguments.cuts)),
        settings=arguments.set,
        earlier=arguments.upgrade_from,
        take_over_after=arguments.take_over_after,
        variants=(*arguments.variant, *["noise"] * ("purified" in stories)),
        drop_traces=arguments.drop_traces,
    )


def _holds(path: Path) -> bool:
    verdicts = judge(record.load(path))
    show(verdicts)
    return all(verdict.status in ("held", "excused") for verdict in verdicts.values())


def _unbroken(path: Path) -> bool:
    verdicts = judge(record.load(path), whole=False)
    show(verdicts)
    return not any(verdict.status == "BROKEN" for verdict in verdicts.values())


def main() -> int:
    arguments = _arguments()
    if arguments.judge:
        return 0 if _holds(arguments.judge) else 1
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the cluster is stopped on the way out
    folder = (arguments.out or Path(tempfile.mkdtemp(prefix="witness-"))).resolve()
    settings = _settings(arguments)
    print(f"Seed {settings.seed}, on {settings.hosts} host(s), in {folder}")
    print(f"Scheduler {settings.scheduler}, loss {settings.loss}", flush=True)
    observer = observe_run if OF_A_RUN & {*settings.stories} else observe
    try:
        summary = asyncio.run(
            (observe_qubits if "qubits" in settings.stories else observer)(folder, settings)
        )
    except RunFailed as error:
        print(f"witness: {error}", file=sys.stderr)
        return 3 if _unbroken(folder / "record.jsonl") else 1
    held = _holds(folder / "record.jsonl")
    violations = sum(summary["violations"].values())
    print(f"swapchain's own audit, which the verdicts do not use: {violations} violations")
    if not held or violations:
        print(f"FAILED. The record is {folder / 'record.jsonl'}")
        return 1
    print("Every promise held.")
    if not arguments.out:
        shutil.rmtree(folder)
    return 0


if __name__ == "__main__":
    sys.exit(main())
