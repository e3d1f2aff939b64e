"""One link's values over time, as `network.schedule` gives them. Times are microseconds."""

from bisect import bisect_right

from msgspec.structs import replace

from swapchain.formats.scenario_model import Link, micros


class LinkTimeline:
    """`links[i]` is the link as it is from `times[i]` until the next time. The first holds from the start."""

    def __init__(self, link: Link) -> None:
        by_time = {0: (current := replace(link, changes=()))}
        for change in link.changes:
            cells = {
                "success": change.success,
                "fidelity": change.link_fidelity,
                "delay_ab_ms": change.delay_ab_ms,
                "delay_ba_ms": change.delay_ba_ms,
            }
            current = replace(current, **{key: cell for key, cell in cells.items() if cell is not None})
            by_time[micros(change.at_ms)] = current
        self.times, self.links = list(by_time), list(by_time.values())
        fidelities = {each.fidelity for each in self.links if each.success} or {link.fidelity}
        # Each of its values at its best. The map has this, so no message is ever quicker than the map says.
        self.best = replace(
            current,
            success=max(each.success for each in self.links),
            fidelity=max(fidelities),
            delay_ab_ms=min(each.delay_ab_ms for each in self.links),
            delay_ba_ms=min(each.delay_ba_ms for each in self.links),
        )
        self.changes_delay = len({(each.delay_ab_ms, each.delay_ba_ms) for each in self.links}) > 1
        self.changes_only_chance = len(fidelities) == 1 and not self.changes_delay
        # Each message and each try asks for one of these.
        ab, ba = micros(self.best.delay_ab_ms), micros(self.best.delay_ba_ms)
        self._extra_delays = [
            (micros(each.delay_ab_ms) - ab, micros(each.delay_ba_ms) - ba) for each in self.links
        ]

    def row(self, time: int) -> int:
        return bisect_right(self.times, time, 1) - 1

    def rows(self, since: int, until: int) -> range:
        """Those that hold at any time from the one to the other, both included."""
        return range(self.row(since), self.row(until) + 1)

    def during(self, since: int, until: int) -> Link:
        """With its longest delays, its highest chance, and the lowest fidelity of any pair that it makes."""
        links = self.links[self.row(since) : self.row(until) + 1]
        if len(links) == 1 and links[0].success:
            return links[0]
        return replace(
            self.best,
            success=max(each.success for each in links),
            fidelity=min((each.fidelity for each in links if each.success), default=self.best.fidelity),
            delay_ab_ms=max(each.delay_ab_ms for each in links),
            delay_ba_ms=max(each.delay_ba_ms for each in links),
        )

    def extra_delay(self, sender: int, sent: int) -> int:
        """Of a message, beyond that of `best`. It goes by the sender's clock, which is all that the receiver knows."""
        return self._extra_delays[bisect_right(self.times, sent, 1) - 1][sender != self.best.a]


def at_its_best(link: Link) -> Link:
    return LinkTimeline(link).best if link.changes else link
