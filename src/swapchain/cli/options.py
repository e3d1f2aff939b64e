"""Arguments and options that several commands share."""

import re
from math import inf
from pathlib import Path
from typing import Annotated

import typer

from swapchain.errors import BadInput
from swapchain.files.presence import matching


def _checked_interval(seconds: float | None) -> float | None:
    if seconds is not None and not 0 <= seconds < inf:
        raise BadInput(f"--checkpoint-s: must be a number of seconds, or 0 for none, not {seconds}")
    return seconds


ScenarioArgument = Annotated[
    str | None,
    typer.Argument(
        metavar="[SCENARIO]",
        help="A TOML file, a folder with scenario.toml, a run folder to repeat, or a packaged scenario "
        "such as continental. Default: the demo.",
        show_default=False,
    ),
]
RunFolderArgument = Annotated[Path, typer.Argument(metavar="DIR", help="A run folder.", show_default=False)]
OutOption = Annotated[
    Path | None,
    typer.Option(
        "--out", metavar="DIR", help="A new or empty folder. Default: runs/NAME-N.", show_default=False
    ),
]
SetOption = Annotated[
    list[str] | None,
    typer.Option(
        "--set",
        metavar="KEY=VALUE",
        help="Overrides a scenario key, as in hardware.fade_ms=30. May be repeated.",
        show_default=False,
    ),
]
DropTracesOption = Annotated[
    bool | None,
    typer.Option(
        "--drop-traces/--keep-traces",
        help="Audit while the run goes on and free the traces behind, or never do. Default: once they pass 2 GB, "
        "or a fifth of the disk's room.",
        show_default=False,
    ),
]

ResumeOption = Annotated[
    Path | None,
    typer.Option(
        "--resume",
        metavar="DIR",
        help="Go on with the run in this folder, from its newest checkpoint. Only for a folder that you trust.",
        show_default=False,
    ),
]
CheckpointOption = Annotated[
    float | None,
    typer.Option(
        "--checkpoint-s",
        metavar="S",
        help="Wall seconds between two checkpoints, or 0 for none. Default: 20 to 24, or more where saving is slow.",
        show_default=False,
        callback=_checked_interval,
    ),
]


def only_resume(*others: object) -> None:
    if any(others):
        raise BadInput("--resume goes on with its folder's own scenario; leave SCENARIO, --set and --out out")


def out_folder(out: Path | None, name: str) -> Path:
    """The folder given with --out, or else a fresh runs/NAME-N, made now so that no other run takes it."""
    if out is not None:
        return out
    runs, stem = Path("runs"), re.sub(r"[^\w-]+", "-", name).strip("-")[:60] or "scenario"
    runs.mkdir(exist_ok=True)
    taken = (path.name.removeprefix(f"{stem}-") for path in matching(runs, f"{stem}-*"))
    number = max((int(suffix) for suffix in taken if suffix.isdecimal()), default=0)
    while True:
        number += 1
        folder = runs / f"{stem}-{number}"
        try:
            folder.mkdir()
        except FileExistsError:
            continue
        return folder
