"""A shard's part of what the cluster has learnt. It goes on from the map and from its folder, whichever has more."""

from contextlib import suppress
from functools import partial
from time import monotonic
from typing import Final

from msgspec.structs import replace

from swapchain.cluster import counter_layout
from swapchain.cluster.learnt import Counts, Learnt
from swapchain.cluster.shard.children.node_processes import NodeProcesses
from swapchain.cluster.shard.faults.real_faults import RealFaults
from swapchain.cluster.shard_context import ShardContext
from swapchain.errors import BadInput
from swapchain.files.durable import append_lines, read_json, summed_json, whole_lines, write_durably
from swapchain.files.presence import exists
from swapchain.files.space import succeeds
from swapchain.formats.folder import EngineFacts, RunFolder

_LOSSES: Final = "losses.txt"
_FILE: Final = "traces/learnt.json"  # as of the last orderly stop, for which the council decides nothing
# In wall seconds.
_EVERY: Final = 0.25
_IN_A_HANDOVER: Final = 0.02


def learnt_in(folder: RunFolder, number: int) -> Learnt:
    """What that shard has left there, in this release or an earlier one."""
    learnt = Learnt()
    if exists(file := folder.path / _LOSSES):
        learnt = Learnt(dict.fromkeys(whole_lines(file).decode().splitlines(), 1))
    if exists(file := folder.path / "host.json"):
        facts = read_json(file, EngineFacts)
        mistakes = facts.policy_errors + facts.earlier_policy_errors
        counts = {number: Counts(facts.messages, facts.late_messages, mistakes)}
        learnt = learnt.merged(Learnt(counts=counts, first_mistake=facts.first_policy_error))
    with suppress(FileNotFoundError, BadInput):  # the map has all of it but the last counts
        learnt = learnt.merged(read_json(folder.path / _FILE, Learnt))
    return learnt


class Learner:
    """It fills in the shard's report. Use it with the lock of the node processes, once there are any."""

    def __init__(self, context: ShardContext, processes: NodeProcesses, real: RealFaults) -> None:
        self._context, self._processes, self._real = context, processes, real
        context.report.learnt = learnt_in(context.folder, context.number)
        self._before = self.known().counts.get(context.number, Counts())
        self._add(Learnt(counts={context.number: self._before}))
        self._looked_at = 0.0
        # A site counts on from there, since its ledgers tell it all only once their peers have answered.
        delivered = self.known().delivered if context.config.options.stay_up else {}
        for site in context.clients:
            context.slot(site)[counter_layout.EVER_DELIVERED] = delivered.get(site, 0)

    def known(self) -> Learnt:
        return self._context.feed.map().learnt.merged(self._context.report.learnt)

    def note_loss(self, loss: str, evident: bool = False) -> None:
        """An acknowledgement of the same words does not cover it."""
        if not evident and loss not in self._context.report.learnt.losses:
            append_lines(self._context.folder.path / _LOSSES, f"{loss}\n".encode())
        self._add(Learnt({loss: self.known().acknowledged.get(loss, 0) + 1}, evident=(loss,) * evident))

    def poll(self) -> None:
        """Only a serving shard needs this, since any other has its checkpoints."""
        shard = self._context.feed.map().shard(self._context.number)
        leaving = shard is not None and bool(shard.heirs)
        is_first = self._processes.first_mistake and not self._context.report.learnt.first_mistake
        if is_first or monotonic() > self._looked_at + (_IN_A_HANDOVER if leaving else _EVERY):
            self.look(with_errors=leaving)

    def look(self, with_errors: bool = False) -> None:
        """Errors count only of a shard that ends in order, since a machine that fails makes its nodes fail."""
        context, processes, mistakes = self._context, self._processes, self._context.planner.mistakes
        since = Counts(
            processes.total(counter_layout.MESSAGES),
            processes.total(counter_layout.LATE),
            processes.total(counter_layout.POLICY_ERRORS) + mistakes.count,  # its own are of the placement
        )
        self._add(
            Learnt(
                counts={context.number: Counts.total([self._before, since])},
                delivered={
                    site: context.slot(site)[counter_layout.EVER_DELIVERED] for site in context.clients
                },
                first_mistake=mistakes.first or processes.first_mistake,
                node_errors=tuple(self._real.errors.values()) if with_errors else (),
                refusal_notes=processes.refusal_notes,
            )
        )
        self._looked_at = monotonic()

    def close(self, facts: EngineFacts) -> None:
        """Once the nodes have stopped. The facts get this shard's counts, and the notices of all."""
        context = self._context
        self._add(Learnt(first_mistake=facts.first_policy_error))
        self.look(with_errors=True)
        known = self.known()
        known.add_to(facts, but=known.counts.keys() - {context.number})

    def save(self) -> None:
        write_durably(self._context.folder.path / _FILE, summed_json(self._context.report.learnt))

    def note_summary(self) -> None:
        """The council decides nothing at the end, so the next start finds this in the folder.

        If it cannot be written, the next `down` only reports the same mistakes again.
        """
        learnt = self._context.report.learnt.merged(self.known().after_a_down())
        succeeds(partial(write_durably, self._context.folder.path / _FILE, summed_json(learnt)))

    def _add(self, new: Learnt) -> None:
        new = replace(new, downs=self.known().downs)
        self._context.report.learnt = self._context.report.learnt.merged(new)
