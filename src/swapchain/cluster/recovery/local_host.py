"""A keeper's hosts, one after the other: it starts each, passes on its events, and ends it."""

from collections.abc import Callable
from queue import SimpleQueue
from threading import Event
from time import monotonic, sleep
from typing import Final

from msgspec import json
from msgspec.structs import replace

from swapchain.cluster.config import Beat, Failed, Finished, HostConfig, HostEvent, Move, Running
from swapchain.cluster.recovery.host_process import HostProcess
from swapchain.cluster.recovery.messages import Ending
from swapchain.cluster.recovery.timeline import Timeline
from swapchain.errors import BadInput, RunFailed
from swapchain.files.space import log

_MOST_FAILURES: Final = 4  # with no checkpoint in between


class LocalHost:
    """For the main thread. `descriptors` are the folder's."""

    def __init__(
        self, descriptors: tuple[int, ...], announce: Callable[[HostEvent], None], news: Event
    ) -> None:
        self.generation = 0  # of the present host, if there is one
        self.running = False
        self.lost = False  # it has died, or missed another
        self.summary = b""
        self.finished_at = 0.0
        self.move: Move | None = None  # that it asks for
        self._timeline = Timeline()
        self._descriptors = descriptors
        self._announce = announce
        self._news = news
        self._events: SimpleQueue[tuple[HostProcess, HostEvent | None]] = SimpleQueue()
        self._process: HostProcess | None = None
        self._kept = 0
        self._failures = 0
        self._signalled = False

    def prepare(self) -> None:
        """The next host loads its modules while its generation is being agreed. It logs where this process does now."""
        self._process = self._process or HostProcess(self._descriptors, self._notify)

    def begin(self, config: HostConfig) -> None:
        self.prepare()
        assert self._process is not None and config.generation is not None
        self.generation, self._kept = config.generation.number, config.generation.time
        self._process.begin(replace(config, past=self._timeline.before(config.generation)))

    def keep(self, time: int) -> None:
        if self._process is not None and time > self._kept:
            self._kept, self._failures = time, 0
            self._process.tell(time)
            self._timeline.forget(time)

    def interrupt(self, number: int) -> None:
        if self._process is not None and not self._signalled:
            self._signalled = True
            self._process.signal(number)

    def await_summary(self, seconds: float) -> None:
        """The others may have finished first. This host has yet to tidy up, and perhaps to answer `down`."""
        deadline = monotonic() + seconds
        while not self.summary and not self.lost and monotonic() < deadline:
            sleep(0.005)
            self.take_events()

    def end(self) -> None:
        if self._process is not None:
            self._process.end()
        self._process, self.generation, self.running, self.lost, self.summary = None, 0, False, False, b""
        self.move = None

    def take_events(self) -> None:
        """Raises what has made the host fail, unless another generation may do better."""
        while not self._events.empty():
            process, event = self._events.get()
            if process is self._process:
                self._take(event) if self.generation else self.end()

    def _notify(self, process: HostProcess, event: HostEvent | None) -> None:
        self._events.put((process, event))
        self._news.set()

    def _take(self, event: HostEvent | None) -> None:
        if isinstance(event, Running):
            self.running = True
            self._announce(event)
        elif isinstance(event, Beat):
            self.move = event.move
            self._timeline.take(self.generation, event)
        elif isinstance(event, Finished):
            if json.decode(event.summary, type=Ending).bad_input is not None:
                raise RunFailed(json.decode(event.summary, type=Failed).message)
            self.summary, self.finished_at = bytes(event.summary), monotonic()
        elif isinstance(event, Failed) and not event.lost:
            raise (BadInput if event.bad_input else RunFailed)(event.message)
        elif isinstance(event, Failed | None) and not self.summary and not self.lost:
            why = event.message if event else "this machine's host was killed"
            self.lost, self._failures = True, self._failures + 1
            if self._failures > _MOST_FAILURES:
                raise RunFailed(f"the run gets no further: {why}")
            log(f"Going back to the last checkpoint, because {why}.")
