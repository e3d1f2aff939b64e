"""Records what outside clients see of a failing cluster, and checks that record against each promise."""

import argparse
import asyncio
import random
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from witness import record
from witness.cluster import RunFailed
from witness.judge import judge, show
from witness.network import SWAP_SUCCESS
from witness.session import observe


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m witness", description=__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=random.randrange(10**6), help="draws network, load and faults (random)")
    add("--seconds", type=float, default=60, help="wall seconds of faults (60)")
    add("--hosts", type=int, default=1, choices=range(1, 9), metavar="N", help="hosts on this machine (1)")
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
    return arguments


def _holds(path: Path) -> bool:
    verdicts = judge(record.load(path))
    show(verdicts)
    return all(verdict.status in ("held", "excused") for verdict in verdicts.values())


def main() -> int:
    arguments = _arguments()
    if arguments.judge:
        return 0 if _holds(arguments.judge) else 1
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the cluster is stopped on the way out
    folder = (arguments.out or Path(tempfile.mkdtemp(prefix="witness-"))).resolve()
    print(f"Seed {arguments.seed}, on {arguments.hosts} host(s), in {folder}", flush=True)
    try:
        summary = asyncio.run(
            observe(
                folder,
                arguments.seed,
                arguments.seconds,
                arguments.hosts,
                arguments.speed,
                arguments.loss,
                arguments.scheduler,
            )
        )
    except RunFailed as error:
        print(f"witness: {error}", file=sys.stderr)
        return 3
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
