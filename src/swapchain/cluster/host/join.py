"""How a host comes to be part of a run: it finds the others, learns what it has missed, and recovers its folder.

A host cannot tell whether its folder is old. So it answers the others from its disk at once, but serves only once it
has heard from a member of every majority, and from the machine that those name as its mirror. `models/join.pml` is
the model.

An heir does the same on behalf of the lost machine, until its own mirror has the sites that it has inherited.
"""

from collections.abc import Callable, Collection
from hashlib import sha256
from time import sleep
from typing import Final

from msgspec import json

from swapchain import __version__
from swapchain.checkpoints.folder import Checkpoints
from swapchain.cluster.audit.returned import forget_origin_if_empty, note_origin
from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.clock.right_to_serve import uptime
from swapchain.cluster.clock.timekeeper import Timekeeper
from swapchain.cluster.config import HostConfig
from swapchain.cluster.control.heartbeat import FRESH, PARTED, STARTING, Membership
from swapchain.cluster.host.armed_faults import forget_armed
from swapchain.cluster.host.majority import Majority
from swapchain.cluster.host.restoring import NotYet, Restorer
from swapchain.cluster.host.second_copy import SecondCopy
from swapchain.cluster.host_context import HostContext
from swapchain.cluster.mirror.restore import last_times
from swapchain.cluster.run_dir import fingerprint
from swapchain.cluster.run_identity import completed, known_part
from swapchain.errors import BadInput, RunFailed
from swapchain.files.durable import sync
from swapchain.formats.folder import RunFolder, new_run_id
from swapchain.formats.seal import shared_digest
from swapchain.formats.trace_ends import falls_short
from swapchain.runtime.trace_files import is_sealed, seal, trace_length
from swapchain.runtime.workload import forget_requests
from swapchain.storage.whole_ledgers import WholeLedgers

_TIMEOUT: Final = 5.0  # wall seconds


class RunIsOver(RunFailed):
    def __init__(self) -> None:
        super().__init__("the run that this host was to join is over")


def identity(config: HostConfig, placement: list[int]) -> dict[str, str]:
    ports = [(machine.port, machine.cores) for machine in config.machines]
    return {
        "version of swapchain": __version__,
        "scenario": fingerprint(config.scenario).hex(),
        "version of the scenario's own code": shared_digest(config.scenario.seals or ()),
        "hosts file": sha256(json.encode(ports)).hexdigest()[:8],
        "placement of nodes": sha256(json.encode(placement)).hexdigest()[:8],
        "set of options": json.encode(config.options).decode(),
    }


class Joining:
    def __init__(
        self, context: HostContext, membership: Membership, majority: Majority, time: Timekeeper,
        restorer: Restorer,
    ) -> None:  # fmt: skip
        self._restorer = restorer
        self._context = context
        self._config = context.config
        self._membership = membership
        self._majority = majority
        self._stored = majority.stored
        self._time = time
        self._waited = AwakeClock(_TIMEOUT)
        self._known = self._stored.by_rank[context.config.rank]  # by this folder
        self._restored = False
        handover, generation = context.config.handover, context.config.generation
        membership.run_id = generation.run_id if generation else known_part(context.folder, context.config)
        # Whether the folder is known not to be old. A host that executes itself again still knows.
        self.current = self._handed_over = membership.state.sure = handover is not None and handover.current
        self._unused = handover.unused if handover else None
        if self._unused is not None:
            time.origin = min(time.origin, self._unused)

    def first_unused(self) -> int:
        """The time after every one that this machine may have used, and that the others have."""
        beats = [peer.heartbeat for peer in self._membership.peers.values() if peer.heartbeat]
        reserved = [self._stored.by_rank[self._config.rank], *(beat.stored for beat in beats)]
        own = self._unused or max(reservation.limit for reservation in reserved)
        lost = [
            self._stored.by_rank[r].limit for each in self._context.takeovers.past[-1:] for r in each.lost
        ]
        return max([self._time.origin, own, *lost, *(beat.unused for beat in beats)])

    def await_peers(self) -> None:
        """A run's very first start needs every machine, and so does a generation's."""

        def enough(present: set[int]) -> bool:
            sure = [rank for rank, state in self._membership.present().items() if state.sure]
            goes_on = self._context.mirrored and self.first_unused() > 0
            return self._is_over() or (goes_on and self._know_all(present, present.intersection(sure)))

        self._await(enough)
        self._agree_on_run_id()

    def _agree_on_run_id(self) -> None:
        """The first machine draws it, once it has heard that no other has one."""
        membership = self._membership
        while not (run_id := membership.run_id):
            present = membership.present()
            if self._config.rank == min(present) and len(present) > len(membership.peers):
                if self._config.run_id:
                    raise BadInput(
                        "no machine has its folder of this run any more; choose another --out for a new one"
                    )
                membership.run_id = membership.run_id or new_run_id()
            else:
                self._pause("no machine that answers knows which run this is", 0.002)
        membership.run_id = completed(run_id, self._config.key)
        self._context.folder.set_run_id(membership.run_id)
        membership.send_now()

    def begin_afresh(self) -> None:
        self._note_placed()
        self.current = self._membership.state.sure = True

    def await_all(self) -> None:
        """Or some that are running without the rest."""
        self._waited = AwakeClock(_TIMEOUT)
        self._await(lambda _: any(s.phase not in STARTING for s in self._membership.present().values()))

    def catch_up(self, learn_from: Callable[[int, float], None], lacking: list[int], written: int) -> bool:
        """Get back the reservations, the disks, and whatever else the others know. True if the folder was old.

        The disks of the `lacking` sites are known to hold less than they did. `written` is as in `Reservation`.
        """
        rank = self._config.rank
        is_behind = rank not in self._context.spares and written < self._known.written
        self._context.copies.doubt([rank] if lacking or is_behind else [])
        while True:
            try:
                why = self._try_to_catch_up(learn_from, lacking)
            except NotYet as error:
                why = error.why
                self._note(error.awaited)
            except OSError as error:
                why = f"could not ask the other machines for their mirrors: {error}"
                self._note("the other machines' mirrors")
            if not why:
                self._note("")
                self.current = True
                return (
                    self._lacked_writes() or self._stored.by_rank[self._config.rank].epoch > self._known.epoch
                )
            self._pause(why, 0.2)
            self.await_peers()

    def _lacked_writes(self) -> bool:
        """A folder that was closed in order is not old if all that came back is from before its end."""
        if not self._restored or (facts := self._context.folder.facts()) is None:
            return self._restored
        return max(last_times(self._context.disks()).values(), default=0) > facts.end

    def reserve(self, origin: int) -> None:
        """Returns once the nodes may start at this time."""
        self._majority.begin(origin)
        self._waited = AwakeClock(_TIMEOUT)
        while self._majority.reserve(origin + 1) <= origin:
            self._pause(f"no majority answers without {self._config.name(self._majority.awaited())}", 0.002)

    def _try_to_catch_up(self, learn_from: Callable[[int, float], None], lacking: list[int]) -> str:
        """Returns why that cannot be done yet."""
        context, config, membership = self._context, self._config, self._membership
        self._check_no_takeover_is_forgotten()
        self._note_placed()
        began, listened = uptime(), self._has_listened(membership.present())
        answers = self._restorer.timed_records()
        tables = {rank: records for rank, (records, _) in answers.items()}
        missing = sorted(membership.peers.keys() - tables.keys())
        sure = [rank for rank, (records, came) in answers.items() if records.sure and came < began + FRESH]
        if missing and not (listened and self._know_all(tables, sure)):
            self._note(config.name(missing, "or"))
            return f"{config.name(missing)}, did not answer"
        self._restorer.take_in(tables)
        context.takeovers.cover(records.votes for records in tables.values())
        membership.state.sure = True
        second_copy = SecondCopy(context, self._stored)
        if (holder := second_copy.holder()) is not None and holder in missing:
            self._note(f"the ledgers that it had, from {config.name([holder])}")
            return (
                f"{config.name([holder])}, may hold the only copy of the ledgers that this machine had; "
                "start its host again, or an empty one in its place if it is gone for good"
            )
        own = dict.fromkeys(lacking if self._handed_over else context.clients, config.rank)
        inherited = {site: context.last_placement[site] for site in self._inherited()}
        self._restored |= bool(self._restorer.restore(own | inherited, tables) - inherited.keys())
        for rank in tables:
            learn_from(rank, _TIMEOUT)
        second_copy.start()
        return ""

    def _note_placed(self) -> None:
        if self._config.options.stay_up:  # any other run may be resumed on other machines
            self._context.takeovers.note_placed(self._context.first_placement)

    def _check_no_takeover_is_forgotten(self) -> None:
        """The sites would go back to older ledgers. Any host that remembers makes this one start again."""
        takeovers, folder = self._context.takeovers, self._context.folder.path
        counts = [reservation.takeovers for reservation in self._stored.by_rank]
        counts += [int(aside.name) for aside in folder.glob("taken-over/*") if aside.name.isdecimal()]
        if takeovers.placed is None and max(counts) > len(takeovers.past):
            raise NotYet(
                "a machine that still has its takeovers.json",
                "this folder has been through a takeover of which no machine that answers has the record, so the "
                "sites would go back to old ledgers. Put the latest takeovers.json back on any machine",
            )

    def _know_all(self, others: Collection[int], sure: Collection[int]) -> bool:
        """Whether these know all that any majority has recorded. Those that are `sure` have forgotten nothing."""
        membership = self._membership
        return membership.meets_every_majority(others) or (self._handed_over and membership.is_majority(sure))

    def _has_listened(self, present: Collection[int]) -> bool:
        """A host that has forgotten nothing need not wait for the machines that were absent a moment ago."""
        absent = self._context.takeovers.past[-1].absent if self._handed_over else ()
        heard_all = self._handed_over and not self._membership.peers.keys() - {*present, *absent}
        return heard_all or self._membership.has_listened()

    def _inherited(self) -> set[int]:
        """The sites that this machine's recorded mirror lacks, since they came with the last takeover."""
        context, rank = self._context, self._config.rank
        if self._stored.by_rank[rank].takeovers == len(context.takeovers.past):
            return set()
        return {site for site in context.clients if context.last_placement[site] != rank}

    def _await(self, enough: Callable[[set[int]], bool]) -> None:
        config, membership = self._config, self._membership
        while missing := sorted(membership.peers.keys() - membership.present().keys()):
            present = membership.peers.keys() - missing
            if self._has_listened(present) and enough(present):
                break
            peers = {f"{config.name([rank])},": membership.peers[rank] for rank in missing}
            for rank, (name, peer) in zip(missing, peers.items(), strict=True):
                if peer.mismatch and "key" not in peer.mismatch and self._gives_way_to(rank):
                    sleep(0.3)  # so that it hears why, too
                    raise BadInput(f"turned away from the run: {name} {peer.mismatch}")
            self._note(config.name(missing))
            why = "; ".join(f"{n} {p.mismatch or 'did not show up'}" for n, p in peers.items())
            self._pause(why, 0.02, self._turn_to_give_up(present, missing))
        self._note("")
        if self._is_over():
            raise RunIsOver

    def _gives_way_to(self, rank: int) -> bool:
        """Of two that disagree, the one that has started is right, even while it starts again for a takeover.

        Otherwise the first in the list has the right command. But that says nothing of its folder's history, so there
        the larger side is right, and the first machine only breaks a tie.
        """
        peers = self._membership.peers
        if peers[rank].started or self._handed_over:
            return peers[rank].started
        if peers[rank].mismatch != PARTED:
            return rank == 0
        parted = [other for other, peer in peers.items() if peer.mismatch == PARTED]
        return 2 * len(parted) + (0 in parted) > len(peers) + 1

    def _turn_to_give_up(self, present: set[int], missing: list[int]) -> int:
        """The council needs only TCP, so a generation may have machines that exchange no datagrams.

        It goes on without the first that gives up. That must be one without a majority, if there is one, and
        otherwise only one of each two that miss each other.
        """
        config = self._config
        if not config.generation or 2 * (len(present) + 1) <= len(config.machines):
            return 1
        return 2 if missing[0] < config.rank else 3

    def _is_over(self) -> bool:
        return any(state.phase == "auditing" for state in self._membership.present().values())

    def _note(self, awaited: str) -> None:
        """The others start without a host that is held up, which those of a generation must never do."""
        held_up = bool(awaited) and self._membership.has_listened()
        self._membership.state.held_up = held_up and not self._config.generation
        self._membership.awaited = awaited

    def _pause(self, why: str, seconds: float, timeouts: int = 1) -> None:
        if self._membership.state.interrupted:
            raise RunFailed("stopped before the run had begun")
        if self._waited() > (patience := timeouts * self._config.join_timeout):
            raise RunFailed(f"after {patience:g} s of waiting, {why}")
        sleep(seconds)


def forget_the_end(folder: RunFolder) -> None:
    """Of the folder's last use."""
    for name in ("engine.json", "summary.json"):
        (folder.path / name).unlink(missing_ok=True)
    Checkpoints(folder).remove()  # the run has gone another way
    sync(folder.path)


def recover_folder(context: HostContext, time: Timekeeper, last_end: int, outdated: bool) -> list[int]:
    """Before a folder is used again: close the traces of its last use, and say so if they may lack something.

    A host that ended in order sealed them at `last_end`, but a power cut soon afterwards may have undone that.
    Returns the nodes that are new here, whose earlier traces were lost with another machine.
    """
    folder, now = context.folder, time.now()
    closed = folder.facts() is not None and not outdated
    inherited = [node for node in context.places if context.last_placement[node] != context.config.rank]
    new = [node for node in inherited if not trace_length(folder.trace(node))]
    traces = [folder.trace(node) for node in context.places.keys() - new]
    unsealed = [trace for trace in traces if not (closed and is_sealed(trace, last_end))]
    whole = all(trace_length(trace) and not falls_short(trace) for trace in unsealed)
    kept = time.mark.cache_survived and not closed and whole
    lost = outdated or (bool(unsealed) and not kept)
    if outdated or not (closed or time.mark.cache_survived):
        forget_armed(folder)
    forget_the_end(folder)
    for trace in unsealed:
        forget_origin_if_empty(trace)
        seal(trace, now, lost)
    for site, clients in context.clients.items():
        if lost or site in new:
            forget_requests(clients, context.notes(site), now)
            WholeLedgers(folder, site).forget()
    past, logged = context.takeovers.past, folder.faults(context.config.rank) if new else []
    aside = RunFolder(folder.path / "taken-over" / str(len(past)))
    for node in new:
        ran_here = (
            outdated
            or not time.mark.cache_survived
            or aside.trace(node).exists()
            or any(node in event.nodes for event in logged if event.time == past[-1].time)
        )
        note_origin(folder.trace(node), None if ran_here else (context.last_placement[node], len(past)))
        seal(folder.trace(node), now, lost=True)
    return new
