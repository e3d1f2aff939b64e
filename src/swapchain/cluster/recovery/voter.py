"""What this machine has promised and accepted. Each change is on its disk before anybody hears of it."""

from pathlib import Path
from threading import Lock

from msgspec import json
from msgspec.structs import replace

from swapchain.cluster.admission import VOTES
from swapchain.cluster.recovery.messages import Plan, Saved, Votes
from swapchain.errors import BadInput
from swapchain.files.durable import read_json, write_durably


def read_votes(folder: Path) -> Votes:
    file = folder / VOTES
    votes = read_json(file, Votes) if file.exists() else Votes()
    if votes.format > Votes().format:
        raise BadInput(f"{file}: has format {votes.format}, from a later swapchain; upgrade")
    return votes


class Voter:
    def __init__(self, folder: Path) -> None:
        self.votes = read_votes(folder)
        self._file = folder / VOTES
        self._lock = Lock()

    def promise(self, number: int) -> Votes | None:
        """What it knew by then, or None if it has promised a later generation."""
        with self._lock:
            if number <= self.votes.promised:
                return None
            self.store(replace(self.votes, promised=number))
            return self.votes

    def accept(self, plan: Plan) -> bool:
        with self._lock:
            if plan.generation.number != self.votes.promised:
                return False
            self.store(replace(self.votes, plan=plan, kept=plan.start))
            return True

    def keep(self, saved: Saved) -> None:
        with self._lock:
            if saved.generation == self.votes.promised:
                self.store(replace(self.votes, kept=saved))

    def finish(self, number: int, summary: bytes) -> None:
        with self._lock:
            if (plan := self.votes.plan) and plan.generation.number == number == self.votes.promised:
                self.store(
                    replace(self.votes, plan=replace(plan, summary=summary, audited_by=plan.generation.ranks))
                )

    def conclude(self, plan: Plan) -> None:
        """A majority has accepted this plan's summary."""
        with self._lock:
            number, votes = plan.generation.number, self.votes
            if (number, True) > votes.age()[:2]:
                kept = votes.kept if votes.age()[0] == number else plan.start
                self.store(replace(votes, promised=max(votes.promised, number), plan=plan, kept=kept))

    def adopt(self, folders: list[Path]) -> None:
        """Stand in for the machines of these folders too. Before any other thread has begun."""
        for votes in map(read_votes, folders):
            latest = max(self.votes, votes, key=Votes.age)
            self.store(replace(latest, promised=max(votes.promised, self.votes.promised)))

    def store(self, votes: Votes) -> None:
        write_durably(self._file, json.encode(votes))
        self.votes = votes
