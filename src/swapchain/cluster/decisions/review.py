"""The leader's first decision in each era of the council: whether the voters may have forgotten earlier ones.

Every decision is in the folders of a majority of the voters. So the map lacks nothing if every majority has a sound
folder. Otherwise the others may have gone on without the sound ones, which would then know nothing of it, whether
their machines were down, frozen or cut off. The cluster still starts, but it believes nothing that a later decision
may have undone. No host uses a right to serve before this review, or stores the map.

If all nodes start anew from folders that may have been set back, the numbers that clients are told jump.
"""

from collections.abc import Collection, Iterator, Mapping
from typing import Final

from msgspec.structs import replace

from swapchain.cluster.council.quorum import is_in_every_majority
from swapchain.cluster.council.rules import View
from swapchain.cluster.map import FolderAtStart, Map, Review, ServingReport
from swapchain.formats.lineage import Restore

_AWAITED_FOR: Final = 5.0  # wall seconds from an election, for a voter whose folder might clear a doubt


def reviewed(map: Map, view: View[ServingReport]) -> Map | None:
    """None while the leader waits for the reports of more voters."""
    if map.review.era == view.era.term:
        return map
    folders = {rank: heard.body.folder for rank, heard in view.reports.items()}
    in_doubt = map.review.outdated or any(_may_have_forgotten(its, folders) for its in view.era.voters)
    unheard = [rank for voters in view.era.voters for rank in voters if rank not in folders]
    if not all(view.lapsed(rank) for rank in unheard):
        return None
    if in_doubt and unheard and view.led_s < _AWAITED_FOR * view.stretch:
        return None
    if _all_have_just_started(folders.values()) and not all(
        r in folders or view.lapsed(r) for r in map.members
    ):
        return None
    if _needs_a_jump(map, view, in_doubt):
        if not all(shard.state == "away" or view.lapsed(shard.rank, shard.life) for shard in map.shards):
            return None
        map = _with_a_jump(map, folders.values())
    if not in_doubt or not map.lineage.length:  # a new cluster has had nothing to forget
        return replace(map, review=Review(view.era.term, map.generation))
    access = map.access.all_revoked()
    # An outdated map may also lack tokens, which then stop working like the rest.
    lacks_tokens = map.review.outdated and any(heard.body.listening for heard in view.reports.values())
    lives = tuple(sorted(heard.life for heard in view.reports.values()))
    had_all = all(rank in folders and _has_its_past(folders[rank]) for rank in map.members)
    return replace(
        map,
        review=Review(view.era.term, map.generation, lives, access != map.access or lacks_tokens, had_all),
        access=access,
        put_back=all(folder.has_log for folder in folders.values()),
    )


def _has_its_past(folder: FolderAtStart) -> bool:
    """One that has lost only its map counts as empty, but it has been used, and so offers a jump."""
    return folder.kind != "copy" and (folder.kind != "empty" or bool(folder.continuity.jump))


def _all_have_just_started(folders: Collection[FolderAtStart]) -> bool:
    """And some folder is used. A host that has stayed up brings the others up to date, and does not say its time."""
    return FolderAtStart() not in folders and any(its.continuity.jump for its in folders)


def _needs_a_jump(map: Map, view: View[ServingReport], in_doubt: bool) -> bool:
    """Each write is on three machines, which need not vote, and no site starts from fewer than two old copies."""
    folders = {rank: heard.body.folder for rank, heard in view.reports.items()}
    unproven = {rank: replace(its, kind="copy") for rank, its in folders.items() if its.continuity.unproven}
    is_wary = len(unproven) > 1 or any(
        _may_have_forgotten(its, folders | unproven) for its in view.era.voters
    )
    return (in_doubt or map.restored or is_wary) and _all_have_just_started(folders.values())


def _with_a_jump(map: Map, folders: Collection[FolderAtStart]) -> Map:
    earlier = map.lineage.restores
    times = [its.continuity.unused for its in folders] + [shard.reached for shard in map.shards]
    jump = Restore(
        max(times + [each.time for each in earlier]),
        max(map.lineage.last_jump + 1, *(its.continuity.jump for its in folders)),
        at_start=True,
        unagreed=earlier[-1].unagreed if map.restored and earlier else (),
    )
    return replace(map, lineage=replace(map.lineage, restores=(*earlier, jump)))


def _may_have_forgotten(voters: Collection[int], folders: Mapping[int, FolderAtStart]) -> bool:
    """The council bears one old folder. Beside a copy, a folder that is not proved sound may be another."""
    kinds = {rank: folders[rank].kind for rank in voters if rank in folders}
    copies = [*kinds.values()].count("copy")
    sound = {rank for rank, kind in kinds.items() if kind == "sound" or (kind == "unproven" and not copies)}
    return copies > 1 or not is_in_every_majority(sound, voters)


def warnings_of(map: Map, life: int, listens: bool, has_served: bool) -> Iterator[str]:
    """What a host tells its operator of the map's review. Those that come later find a cluster at work."""
    if life not in map.review.doubted_by:
        return
    if has_served:
        yield (
            "most of the voters have started with old or empty folders, so the cluster goes on from what this machine "
            "knew. If they served while it was cut off or frozen, whatever they confirmed meanwhile is lost."
        )
    if map.review.revoked:
        yield (
            "no earlier token works any more, since these folders may lack its revocation. "
            "Give each team a new one with `swapchain token add`."
        )
    if map.access.key and not listens:
        yield "this cluster was open to teams. They can reach it only if it is started with --listen again."
