"""What a keeper takes over: the folders of machines that a resumed run no longer has, and runs that had no keepers."""

from collections.abc import Callable
from pathlib import Path

from swapchain.checkpoints.folder import Checkpoints
from swapchain.cluster.admission import VOTES, State, lock_folder, refuse_going_back, state_of
from swapchain.cluster.config import Generation, HostConfig
from swapchain.cluster.recovery.copies import Copies
from swapchain.cluster.recovery.messages import Plan, Saved, Votes
from swapchain.cluster.recovery.missed_end import unless_over
from swapchain.cluster.recovery.parcels import Packer
from swapchain.cluster.recovery.voter import Voter, read_votes
from swapchain.cluster.run_dir import fingerprint, is_used, read_cluster_info
from swapchain.errors import BadInput
from swapchain.files.held_folder import hold, reach
from swapchain.formats.folder import RunFolder
from swapchain.formats.hosts_folders import audited_by, host_folders


def retired_folders(config: HostConfig, stopped: Callable[[], bool]) -> dict[int | None, RunFolder]:
    """This machine's share of those beside its own, by rank. It holds them from now on, and has written nothing.

    The first also takes the folder of a run that began on one machine, which has no rank.
    """
    own, count = Path(config.folder), len(config.machines)
    found: dict[int | None, Path] = {
        rank: path
        for rank, path in host_folders(own.parent).items()
        if rank >= count and rank % count == config.rank and state_of(path) is not State.NEW
    }
    if is_used(own.parent):
        refuse_going_back(own.parent)
        if not config.rank and (
            read_cluster_info(own.parent).alone or Checkpoints(RunFolder(own.parent)).kept()
        ):
            found[None] = own.parent
    run_id = RunFolder(own).run_id() if state_of(own) is not State.NEW else config.run_id
    for path in found.values():
        folder = RunFolder(path)
        lock_folder(path)
        refuse_going_back(path)
        # The keepers of a run that starts again from nothing name it anew.
        another = run_id and folder.run_id() not in ("", run_id) and state_of(path) is not State.UNSAVED
        if another or fingerprint(folder.scenario()) != fingerprint(config.scenario):
            raise BadInput(f"{path}: holds another run than {own}; move one of them away")
        if state_of(path) is State.RESUMABLE and not config.is_over:
            with unless_over(config, path, stopped):
                Checkpoints(folder).admit(config.scenario, of_this_machine=False)
    return {rank: RunFolder(reach(hold(path), path)) for rank, path in found.items()}


def as_if_kept(folder: RunFolder, config: HostConfig) -> None:
    """If the folder's run had no keepers, store what they would have: its result, or else its checkpoint."""
    plan = read_votes(folder.path).plan if (folder.path / VOTES).exists() else None
    if plan is not None and plan.hosts_file:
        return
    plan, saved = Plan(Generation(1, [0], run_id=folder.run_id()), "", {}, None, {}), None
    if folder.has_result():
        plan.summary, plan.audited_by = (folder.path / "summary.json").read_bytes(), audited_by(folder.path)
    elif time := Checkpoints(folder).kept():
        Checkpoints(folder).manifests(time, config.scenario)
        copies, saved = Copies(folder.path), Saved(1, time, (0,))
        if (saved, 0) not in copies.held:
            copies.keep_only(lambda _: False)
            copies.add(Packer(folder, copies.path).pack(saved, 0))
    else:
        return
    voter = Voter(folder.path)
    voter.store(Votes(promised=max(voter.votes.promised, 1), plan=plan, kept=saved))
