"""How much slower than the map a link has become, in the direction towards this node.

A sample is the time of a message's arrival by this node's clock, less that of its sending by the neighbour's. So it
holds the clocks' difference too, and only what exceeds the least sample by more than the jitter counts.
"""

from typing import Final

from swapchain.planning.network import DirectedLink, Network
from swapchain.protocol.interfaces import LinkPort

_STEPS: Final = 32  # in a link's delay. An estimate that keeps rising runs ahead, by up to one


class LinkDelay:
    """It keeps the port's `quickest` and `slowest`, between which a sample says nothing new."""

    def __init__(self, port: LinkPort, network: Network, span: DirectedLink) -> None:
        self.extra = 0
        self._port: Final = port
        self._jitter: Final = network.jitter
        self._step: Final = max(span.back // _STEPS, 1)
        # Under jitter, a sample as quick as the least of all may never come again. One that is so near it will do.
        self._as_ever: Final = network.jitter // 16
        self._rise = 0  # the least, lately
        self._least = span.back + 2 * network.clock_error
        self._set(0)

    def on_quick(self, sample: int) -> None:
        """Nothing but the link can make a message early."""
        self._least = min(self._least, sample)
        most = sample - self._least
        self._set(min(self.extra, most) if most > self._as_ever else 0)

    def on_slow(self, first: int, second: int) -> None:
        """A message came late, and the second was asked for after it. If that is on time, the first was held up."""
        most = second - self._least
        shown = [sample - self._least - self._jitter for sample in (first, second)]
        extra = max([0, *[extra for extra in shown if extra <= most]])
        if extra > self.extra:
            self._rise = min(2 * self._rise + self._step // 8, self._step) if self.extra else 0
            self._set(max(extra, self.extra + self._rise))

    def _set(self, extra: int) -> None:
        self.extra = extra
        self._port.quickest = self._least + (max(extra - self._rise, self._as_ever + 1) if extra else 0)
        self._port.slowest = self._least + self._jitter + extra
