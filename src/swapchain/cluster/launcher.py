"""Starts a run's hosts, here or through ssh, and follows them. The run goes on if this process dies."""

import os
import re
import shlex
import signal
import subprocess
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from queue import Empty, SimpleQueue
from threading import Event
from time import monotonic
from typing import Final

from msgspec import Struct
from msgspec.structs import replace

from swapchain.cluster.admission import State, admit, state_of
from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.config import Failed, Finished, HostConfig, HostEvent, Listening, Running, Starting
from swapchain.cluster.control.api import HostStatus
from swapchain.cluster.control.client import ENDS_WITHIN, ControlClient
from swapchain.cluster.council.quorum import enough_for_a_start
from swapchain.cluster.council.rules import MOST_VOTERS
from swapchain.cluster.host_command import HOST_ARGUMENTS, start_host
from swapchain.cluster.launched_host import LaunchedHost
from swapchain.cluster.roster import members
from swapchain.cluster.run_dir import (
    ClusterInfo,
    is_used,
    make_folder,
    note_cluster_info,
    read_cluster_info,
    read_key,
    write_cluster_info,
)
from swapchain.errors import BadInput, RunFailed
from swapchain.files.durable import read_json, sync_tree
from swapchain.files.place import Place
from swapchain.files.presence import matching
from swapchain.formats.folder import RunFolder
from swapchain.formats.hosts_folders import host_folders

_POLL_EVERY: Final = 0.25  # wall seconds
_OTHERS_GO_ON: Final = "\nAny other hosts go on. The same command starts those that are missing."


class Launcher:
    """`config` is the run's; on many machines each host's folder is `host-RANK` under its folder."""

    def __init__(self, config: HostConfig, ssh: str, started: float) -> None:
        self._config = config
        self._path = Path(config.folder)
        self._ssh = [
            *map(os.path.expanduser, shlex.split(ssh)),
            "-T",
            "-o",
            "BatchMode=yes",
            "-o",
            "ServerAliveInterval=10",
            "-o",
            "RemoteCommand=none",  # or one in the user's config would clash with ours
        ]
        self._started = started
        self._hosts: dict[int, LaunchedHost] = {}
        self._events: SimpleQueue[tuple[int, HostEvent | str]] = SimpleQueue()  # or its last output
        self._control: ControlClient | None = None
        self._heard: set[int] = set()
        self.warnings: list[str] = []
        self._running: set[int] = set()
        self._ended: dict[int, str] = {}
        self._missing: dict[int, Failed] = {}  # the hosts that failed to start, the earliest first
        self._others_run = False  # hosts of this cluster that it did not start
        self._interrupted = Event()
        self._ending: Finished | None = None
        self._waited = AwakeClock()
        self._recorded = not config.machines  # the folder says what these hosts are
        self._key_is_unsaved = False  # a restored folder's new one
        self._unrecord: Callable[[], None] = lambda: None

    def start(self, ranks: Sequence[int], early: subprocess.Popen[bytes] | None = None) -> None:
        """A run on this machine alone may have its host started `early`.

        A used folder stays as it is until a host is running, so one that is refused takes nothing away.
        """
        config = self._config
        config.is_new = not is_used(self._path)
        if config.machines and config.is_new:
            make_folder(self._path, config.scenario, True)
            self._record()
            config.is_new = config.resume_at is None
        elif config.machines:
            admit(config, None)
            sync_tree(self._path)
            config.run_id = RunFolder(self._path).run_id()
            # Some of its hosts may be up, even if none answers just now. A restored folder takes a new key, so that
            # the one that was put aside has no say.
            before = read_cluster_info(self._path)
            config.machines = before.with_folders_of(self._path, config.machines)
            if len(ranks) < len(members(config.machines)) or before.is_written_in(self._path):
                config.key = read_key(self._path / "key")
                self._recorded = (before.machines, before.options) == (config.machines, config.options)
            elif not before.machines:  # before the first host moves a backup's files out of it
                self._unrecord = note_cluster_info(self._path)
                self._record()
            else:
                self._key_is_unsaved = config.options.stay_up
        for rank in ranks:
            self._start_host(rank, early)

    def until_running(self, progress: Callable[[list[HostStatus]], None], others_run: bool = False) -> None:
        """A used cluster may go on without some machines. `name_the_missing` then raises for those."""
        self._others_run = others_run
        try:
            self._follow(lambda: self._running | self._missing.keys() >= self._hosts.keys(), progress)
        except KeyboardInterrupt:
            self._give_up()
            raise

    def name_the_missing(self) -> None:
        if self._missing:
            raise self._failure()

    def until_finished(self, progress: Callable[[list[HostStatus]], None]) -> Finished:
        """Ctrl-C stops the run, which is then audited; a second one leaves the hosts to that.

        SIGTERM counts as Ctrl-C.
        """
        signal.signal(signal.SIGTERM, lambda *_: self._interrupted.set())
        try:
            self._follow(lambda: self._ending is not None, progress)
        except KeyboardInterrupt:
            self._interrupted.set()
            self._follow(lambda: self._ending is not None, progress)
        assert self._ending is not None
        self._wait(ENDS_WITHIN)
        return self._ending

    def until_gone(self) -> None:
        """For a run that is over already."""
        self._follow(lambda: self._ending is not None, lambda _: None)
        self._wait(self._config.join_timeout)

    def detach(self) -> None:
        for host in self._hosts.values() if self._config.machines else ():
            host.terminate()  # only ssh: the host has no terminal to lose

    def _record(self) -> None:
        config, self._recorded, self._key_is_unsaved = self._config, True, False
        write_cluster_info(self._path, ClusterInfo(config.machines, config.options, None), config.key)

    def _start_host(self, rank: int, early: subprocess.Popen[bytes] | None) -> None:
        config = replace(self._config, rank=rank, folder=str(self._path.absolute()))
        login: list[str] = []
        if config.machines:
            machine = config.machines[rank]
            config.folder = f"{machine.joined_in or config.folder}/host-{rank}"
            config.launcher = Place.of(self._path).token()
            remote_command = f"{_quote_path(machine.python or sys.executable)} {shlex.join(HOST_ARGUMENTS)}"
            login = [*self._ssh, "--", machine.ssh or machine.address, f"exec {remote_command}"]
        self._hosts[rank] = LaunchedHost(
            config, self._started, self._interrupted, lambda event: self._events.put((rank, event)), login,
            None if login else early or start_host(),
        )  # fmt: skip

    def _follow(self, done: Callable[[], bool], progress: Callable[[list[HostStatus]], None]) -> None:
        while not done():
            try:
                self._handle_event(*self._next_event(_POLL_EVERY))
            except Empty:
                self._check_silence()
                if self._control is not None and (statuses := self._control.cached_status()):
                    progress(statuses)

    def _next_event(self, timeout: float) -> tuple[int, HostEvent | str]:
        """A new key is saved as soon as a host has taken it."""
        rank, event = self._events.get(timeout=timeout)
        if isinstance(event, Listening) and self._key_is_unsaved:
            self._record()
        return rank, event

    def _handle_event(self, rank: int, event: HostEvent | str) -> None:
        if rank in self._missing or rank not in self._hosts:
            return
        if isinstance(event, Failed) and event.drained:
            self._hosts.pop(rank).terminate()
        elif isinstance(event, Starting):
            self._heard.add(rank)
        elif isinstance(event, Listening) and self._recorded:
            self._control = self._control or ControlClient(self._path)
        elif isinstance(event, Running):
            self.warnings += event.warnings
            if self._config.machines and not self._running:
                self._record()
                RunFolder(self._path).set_run_id(event.run_id)
                RunFolder(self._path).keep_seals(replace(self._config.scenario, seals=event.seals))
                (self._path / "summary.json").unlink(missing_ok=True)
                self._control = ControlClient(self._path)
            self._running.add(rank)
        elif isinstance(event, Finished):
            self._ending = event
        elif isinstance(event, Failed) and rank in self._running and self._config.options.saves_checkpoints:
            self._handle_event(rank, event.message)
        elif isinstance(event, Failed):
            self._fail(rank, event)
        elif isinstance(event, str):  # a machine that is lost in mid-run costs time, and the others go on
            self._ended[rank] = event
            if rank not in self._running or self._ended.keys() >= self._hosts.keys():
                self._fail(rank, Failed(event, False))

    def _check_silence(self) -> None:
        if (
            self._config.machines
            and (silent := self._logging_in())
            and self._waited() > self._config.join_timeout
        ):
            self._fail(min(silent), Failed(f"did not show up within {self._config.join_timeout:g} s", False))

    def _logging_in(self) -> set[int]:
        return self._hosts.keys() - self._heard - self._missing.keys() - self._ended.keys()

    def _leaves_hosts(self) -> bool:
        """Hosts that are started for a used cluster may have joined others that are up, so they are left to go on."""
        return bool(self._config.machines) and self._config.options.stay_up and not self._config.is_new

    def _fail(self, rank: int, failed: Failed) -> None:
        """Raises, unless the rest run, or may be enough for a start of all."""
        self._missing[rank] = failed
        self._running.discard(rank)
        machines = len(members(self._config.machines))
        may_start = machines - len(self._missing) >= enough_for_a_start(min(machines, MOST_VOTERS))
        goes_on = self._others_run or (may_start and self._hosts.keys() - self._missing.keys())
        if not (self._leaves_hosts() and goes_on):
            self._give_up(awaits_logins=self._leaves_hosts())
            raise self._failure()

    def _failure(self) -> BadInput | RunFailed:
        """With the first machine for each reason."""
        machines, lines = self._config.machines, dict[str, str]()
        for rank, failed in self._missing.items():
            lines.setdefault(failed.message, f"machine {rank}, {machines[rank]}: " if machines else "")
        is_bad_input = next(iter(self._missing.values())).bad_input and not self._running
        text = "\n".join(place + message for message, place in lines.items())
        return (BadInput if is_bad_input else RunFailed)(text + _OTHERS_GO_ON * self._leaves_hosts())

    def _give_up(self, awaits_logins: bool = False) -> None:
        """A host that is left to go on may yet have to be given its config, or take the new key."""
        if not self._leaves_hosts():
            self._interrupted.set()
            self._wait(2)
        with suppress(Empty):
            while (awaits_logins and self._logging_in()) or (
                self._key_is_unsaved and self._hosts.keys() - self._ended.keys() - self._missing.keys()
            ):
                left_s = self._config.join_timeout - self._waited() * (not self._key_is_unsaved)
                rank, event = self._next_event(max(left_s, 0))
                if isinstance(event, Starting):
                    self._heard.add(rank)
                elif isinstance(event, str):
                    self._ended[rank] = event
        self.detach()
        if not self._heard and not any(matching(self._path, "host-*")):
            self._unrecord()

    def _wait(self, seconds: float) -> None:
        deadline = monotonic() + seconds
        for host in self._hosts.values():
            host.wait(max(deadline - monotonic(), 0))


class _Recoveries(Struct):
    """Of `summary.json`."""

    recoveries: int = 0


def gather_finished_run(config: HostConfig, ssh: str) -> None:
    """Before `up`: a machine that the run has left behind still has its nodes' old files, and has missed the end.

    So the hosts meet once more, as for `--resume`. That machine's host then clears its folder.
    """
    path = Path(config.folder)
    if state_of(path) is not State.FINISHED:
        return
    unaware = any(state_of(host) is State.RESUMABLE for host in host_folders(path).values())
    if unaware or read_json(path / "summary.json", _Recoveries).recoveries:
        admit(config, None)
        hosts = Launcher(
            replace(config, options=read_cluster_info(path).options, resume_at=0), ssh, monotonic()
        )
        hosts.start(range(len(config.machines)))
        hosts.until_gone()


def _quote_path(path: str) -> str:
    """For the other machine's shell, which is left to expand a leading `~`, `~USER` or `$HOME`."""
    home = re.match(r"~[\w.-]*/|\$HOME/|\$\{HOME\}/", path)
    if home is None:
        return shlex.quote(path)
    return (home[0] if path.startswith("~") else "~/") + shlex.quote(path[home.end() :])
