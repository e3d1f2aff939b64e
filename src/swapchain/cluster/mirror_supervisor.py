"""Starts the process that serves this machine's mirrors, and starts it again whenever it dies."""

from contextlib import suppress
from threading import Thread
from time import sleep

from swapchain.cluster.crashes import BackOff
from swapchain.cluster.nursery import Child, Nursery
from swapchain.cluster.orders import Crashed, KeepMirrors
from swapchain.errors import RunFailed
from swapchain.storage.space import log


class MirrorSupervisor:
    def __init__(self, nursery: Nursery) -> None:
        self.error = ""  # the first traceback
        self._nursery = nursery

    def start(self) -> None:
        child = self._nursery.spawn(KeepMirrors())
        child.answer("keeping mirrors")
        Thread(target=self._supervise, args=(child,), daemon=True).start()

    def _supervise(self, child: Child | None) -> None:
        back_off = BackOff()
        while True:
            if child is not None:
                self._await_death(child)
            back_off.died()
            sleep(back_off.delay)
            child = None
            with suppress(RunFailed):  # no process can be started just now
                child = self._nursery.spawn(KeepMirrors())

    def _await_death(self, child: Child) -> None:
        while (report := child.channel.receive()) is not None:
            if isinstance(report, Crashed) and not self.error:
                self.error = f"the mirror server crashed:\n{report.words}"
                log(self.error)
        self._nursery.reap(child)
