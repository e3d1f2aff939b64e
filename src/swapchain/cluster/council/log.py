"""One host's log. An entry is applied as soon as it is known to be committed, so the log is always compact."""

from collections import deque
from collections.abc import Callable
from typing import Final, Generic

from swapchain.cluster.council.messages import Excerpt
from swapchain.cluster.council.records import Entry, Seats, Snapshot, Term
from swapchain.cluster.council.rules import C, S

KEPT_ENTRIES: Final = 64  # applied ones, for hosts that are a little behind. The others get a snapshot


class LostDecisions(Exception):
    """This host has applied entries that the council lacks. More folders were old or empty than it can bear."""


class Log(Generic[S, C]):
    def __init__(
        self, applied: Snapshot[S], pending: tuple[Entry[C], ...], apply: Callable[[S, C], S], kept: int
    ) -> None:
        self.applied = applied
        self.pending = pending
        self.held = applied.index  # up to here it is known to be the same as the log of this term's leader
        self._apply = apply
        self._recent: deque[tuple[Term, Entry[C]]] = deque(maxlen=kept)  # each with the term before it

    @property
    def last_index(self) -> int:
        return self.applied.index + len(self.pending)

    def last(self) -> tuple[Term, int]:
        """Higher for a log that is more up to date."""
        return (self.pending[-1].term if self.pending else self.applied.term), self.last_index

    def seats(self) -> Seats:
        for entry in reversed(self.pending):
            if entry.seats:
                return entry.seats
        return self.applied.seats

    def term_at(self, index: int) -> Term | None:
        """None beyond the end. The index must not be before the last that was applied."""
        ahead = index - self.applied.index
        if ahead > len(self.pending):
            return None
        return self.pending[ahead - 1].term if ahead else self.applied.term

    def has_given_up(self, last: int, pending: tuple[Term, ...]) -> bool:
        """Whether a log that ends with these entries lacks what this one has applied since it was level with them.

        Only after a restore of most folders can such a log have the higher term.
        """
        ahead = self.applied.index - (last - len(pending))
        return ahead > 0 and pending[ahead - 1 : ahead] != (self.applied.term,)

    def append(self, entry: Entry[C]) -> None:
        self.pending += (entry,)
        self.held = self.last_index

    def commit(self, index: int) -> None:
        while self.applied.index < index:
            before, entry, self.pending = self.applied, self.pending[0], self.pending[1:]
            state = before.state if entry.change is None else self._apply(before.state, entry.change)
            self.applied = Snapshot(before.index + 1, entry.term, entry.seats or before.seats, state)
            self._recent.append((before.term, entry))

    def excerpt(self, after: int, with_pending: bool) -> Excerpt[S, C]:
        commit, pending = self.applied.index, self.pending if with_pending else ()
        after = min(after, commit + len(pending))
        if after >= commit:
            term = self.term_at(after)
            assert term is not None
            return Excerpt(after, term, pending[after - commit :], commit, None)
        if commit - after > len(self._recent):
            return Excerpt(commit, self.applied.term, pending, commit, self.applied)
        recent = list(self._recent)[after - commit :]
        return Excerpt(after, recent[0][0], (*(entry for _, entry in recent), *pending), commit, None)

    def merge(self, excerpt: Excerpt[S, C]) -> bool:
        """Take in what this term's leader has sent, or what any leader has committed. False if there is a gap."""
        if excerpt.snapshot and excerpt.after > self.applied.index:
            self._install(excerpt.snapshot)
        if excerpt.after > self.held:
            return False
        self._check(excerpt.after, excerpt.after_term)
        for index, entry in enumerate(excerpt.entries, excerpt.after + 1):
            self._check(index, entry.term)
            if index > self.applied.index and self.term_at(index) != entry.term:
                self.pending = (*self.pending[: index - self.applied.index - 1], entry)
        end = excerpt.after + len(excerpt.entries)
        self.held = max(self.held, end)
        self.commit(min(excerpt.commit, end))
        return True

    def _install(self, snapshot: Snapshot[S]) -> None:
        """Entries that follow on from it stay, since a leader may have counted them."""
        fits = self.term_at(snapshot.index) == snapshot.term
        self.pending = self.pending[snapshot.index - self.applied.index :] if fits else ()
        self.applied = snapshot
        self.held = max(self.held, snapshot.index)
        self._recent.clear()

    def _check(self, index: int, term: Term) -> None:
        if index == self.applied.index and term != self.applied.term:
            raise LostDecisions
