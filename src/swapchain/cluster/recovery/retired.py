"""The folders of machines that a resumed run no longer has, as far as a keeper can see them beside its own."""

from pathlib import Path

from swapchain.checkpoints.folder import Checkpoints
from swapchain.cluster.config import Generation, HostConfig
from swapchain.cluster.recovery.audit_share import CHECKPOINT
from swapchain.cluster.recovery.copies import Copies
from swapchain.cluster.recovery.messages import Plan, Saved, Votes
from swapchain.cluster.recovery.parcels import Packer
from swapchain.cluster.recovery.voter import Voter
from swapchain.errors import BadInput
from swapchain.formats.folder import RunFolder


def retired_folders(config: HostConfig) -> list[RunFolder]:
    """This machine's share of them. The first also takes the folder of a run that began on one machine."""
    run, count = RunFolder(Path(config.folder).parent), len(config.machines)
    found = {
        file.parent: file.parent.name.removeprefix("host-")
        for file in run.path.glob("host-*/generation.json")
    }
    ours = [
        RunFolder(path)
        for path, rank in found.items()
        if rank.isdecimal() and int(rank) >= count and int(rank) % count == config.rank
    ]
    if not config.rank and (time := Checkpoints(run).kept()):
        _pack(run, Saved(1, time, (0,)))
        ours.append(run)
    return ours


def _pack(folder: RunFolder, saved: Saved) -> None:
    """As if a keeper had been there."""
    if (folder.path / CHECKPOINT).exists():
        raise BadInput(f"{folder.path}: has been audited on one machine so far, so only one can resume it")
    copies = Copies(folder.path)
    if not copies.held:
        copies.add(Packer(folder, copies.path).pack(saved, 0))
    plan = Plan(Generation(saved.generation, [0], run_id=folder.run_id()), "", {}, None, {})
    Voter(folder.path).store(Votes(promised=saved.generation, plan=plan, kept=saved))
