"""One rehearsed chain. Its tries take real memories, so a chain that runs late can leave the next without."""

from collections.abc import Callable
from typing import Final

from swapchain.formats.entries import MEASURED
from swapchain.planning.rehearsal.stage import Stage
from swapchain.planning.timetables.expected import storage, usable_at
from swapchain.planning.timetables.stays import LinkUse, first_width, most_storage
from swapchain.planning.tries import link_chance


class Chain:
    """Link i has the sides 2i and 2i + 1. Times count from the start.

    `on_over` is called when the first end knows the result. It gets the pair's storage time, or -1 for none.
    """

    def __init__(self, stage: Stage, start: int, on_over: Callable[[int], None]) -> None:
        links = len(stage.places) - 1
        self.start: Final = start
        self._stage: Final = stage
        self._on_over: Final = on_over
        self._active: Final = [False] * (links + 1)
        self._ready: Final = [0] * (links + 1)
        self._unready = links + 1
        self._aborted = False
        self._rounds: Final = [0] * links
        self._loaded: Final = [0] * links
        self._up: Final = [False] * links
        self._wasted = False  # its latest round, on a lone link
        self._memories: Final = [0] * (2 * links)
        self._linked: Final = [False] * (2 * links)
        self._late_until: Final = [0] * (2 * links)

    def book(self, at: int) -> None:
        stage = self._stage
        stage.places[at].calendar.book(stage.places[at].demand, self.start)
        self._active[at] = True
        if at < len(self._rounds):
            stage.at(self.start + stage.table.loads[at], self._load, at)

    def decline(self, at: int, on_declined: Callable[[int], None], hint: int) -> None:
        self._end(at, on_declined, hint)

    def _use(self, side: int) -> LinkUse:
        return self._stage.places[(side + 1) // 2].uses[side % 2 - 1]

    def _load(self, link: int) -> None:
        if not self._active[link] and not self._active[link + 1]:
            return
        stage = self._stage
        near, far = self._load_side(2 * link), self._load_side(2 * link + 1)
        self._up[link] = stage.draws.next() < link_chance(self._use(2 * link).span, min(near, far))
        self._wasted = len(self._rounds) == 1 and stage.shortage.wastes(stage.now, near > 0, far > 0)
        self._loaded[link] = stage.now - self.start
        self._rounds[link] += 1
        try_time = self._use(2 * link).span.try_time
        stage.at(stage.now + max(stage.delay(link + 1, link), try_time), self._on_herald, 2 * link)
        stage.at(stage.now + max(stage.delay(link, link + 1), try_time), self._on_herald, 2 * link + 1)
        if not self._up[link]:
            stage.at(stage.now + stage.table.tries[link].period, self._load, link)

    def _load_side(self, side: int) -> int:
        stage, at, use = self._stage, (side + 1) // 2, self._use(side)
        place, tries = stage.places[at], stage.table.tries[side // 2]
        width = tries.width if self._rounds[side // 2] else first_width(tries)
        count, most = 0, min(width, place.most_tries(stage.now)) if self._active[at] else 0
        while count < most and (
            count < use.firm or place.calendar.try_book(stage.now, stage.now + use.herald)
        ):
            count += 1
        self._keep(side, count)
        place.emit(count, stage.now + use.span.emitter_time())
        return count

    def _keep(self, side: int, memories: int) -> None:
        self._stage.places[(side + 1) // 2].free -= memories - self._memories[side]
        self._memories[side] = memories

    def _on_herald(self, side: int) -> None:
        stage, at, link = self._stage, (side + 1) // 2, side // 2
        if not self._active[at]:
            return
        self._keep(side, int(self._up[link]))
        self._linked[side] = self._up[link]
        tries, rounds = stage.table.tries[link], self._rounds[link]
        if not self._up[link]:
            last = self._wasted or rounds >= tries.rounds + tries.late
            if last or (rounds >= tries.rounds and not self._run_late(side)):
                self._abort(at)
        elif stage.places[at].site:
            if stage.table.grade == MEASURED:
                self._keep(side, 0)
            self._on_ready(at)
        elif self._linked[2 * at - 1] and self._linked[2 * at]:
            planned = self.start + (stage.table.ready[at] if stage.table.wait_to_swap else 0)
            stage.at(
                max(planned, stage.now + stage.network.swap_times[stage.table.nodes[at]]), self._swap, at
            )

    def _run_late(self, side: int) -> bool:
        stage, at, use = self._stage, (side + 1) // 2, self._use(side)
        place, since, until = stage.places[at], max(stage.now, self._late_until[side]), stage.now + use.period
        self._late_until[side] = until - until % stage.slot + stage.slot
        memories = use.firm + int(not place.site and (self._linked[2 * at - 1] or self._linked[2 * at]))
        unbooked = max(since, self.start + place.demand.length + stage.slot)
        if not place.site and not place.calendar.bears_late(unbooked, until, memories, place.demand):
            return False
        place.calendar.add_late(since, until, memories)
        return True

    def _swap(self, at: int) -> None:
        if not self._active[at]:
            return
        stage, left, right = self._stage, self._loaded[at - 1], self._loaded[at]
        now, table = stage.now - self.start, stage.table
        self._leave(at)
        faded = now >= min(left, right) + stage.network.lifetimes[table.nodes[at]]
        stale = 2 * now - left - right > most_storage(table, at, stage.plan.noise.weights[at])
        if faded or stale or stage.draws.next() >= stage.network.noise[table.nodes[at]].swap_success:
            self._abort(at)
        else:
            self._on_ready(at)

    def _on_ready(self, at: int) -> None:
        stage, last = self._stage, len(self._rounds)
        self._ready[at] = stage.now - self.start
        self._unready -= 1
        if self._unready or self._aborted:
            return
        ready = [self._loaded[0], *self._ready[1:-1], self._loaded[-1]]
        first, second = usable_at(stage.network, stage.plan, ready)
        stored = storage(stage.network, stage.plan, self._loaded, ready)
        stage.at(self.start + first, self._leave, 0)
        stage.at(self.start + second, self._leave, last)
        stage.at(self.start + max(first, second), self._on_over, stored)

    def _abort(self, source: int) -> None:
        self._end(source, self._on_over, -1)

    def _end(self, source: int, tell: Callable[[int], None], news: int) -> None:
        stage = self._stage
        self._leave(source)
        if not self._aborted:
            self._aborted = True
            for at in range(len(self._active)):
                stage.at(stage.now + stage.delay(source, at), self._leave, at)
            stage.at(stage.now + stage.delay(source, 0), tell, news)

    def _leave(self, at: int) -> None:
        place = self._stage.places[at]
        if self._active[at]:
            self._active[at] = False
            for side in range(max(2 * at - 1, 0), min(2 * at + 1, len(self._memories))):
                self._keep(side, 0)
            if self._stage.now < self.start + place.demand.length:
                place.calendar.book(place.demand, self.start, -1)
