"""A keeper's main loop: it follows the others' reports, and keeps its own report, host and files in step with them."""

import secrets
import signal
import socket
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from shutil import rmtree
from threading import Event, Lock, Thread
from time import monotonic, sleep
from typing import Final

from msgspec import Raw
from msgspec.structs import replace

from swapchain.cluster.address_book import AddressBook
from swapchain.cluster.admission import State, check_folder, occupy, state_of
from swapchain.cluster.awake_clock import AwakeClock
from swapchain.cluster.config import Finished, HostConfig, HostEvent, Listening, Starting
from swapchain.cluster.host.inspection import inspect_folder
from swapchain.cluster.host.join import identity
from swapchain.cluster.host.main import Host
from swapchain.cluster.hosts_file import take_port
from swapchain.cluster.net.rpc import serve
from swapchain.cluster.recovery.audit_share import read_checkpoint
from swapchain.cluster.recovery.copier import Copier, Progress
from swapchain.cluster.recovery.copies import Copies
from swapchain.cluster.recovery.earlier_folders import as_if_kept, retired_folders
from swapchain.cluster.recovery.evidence import as_far_as_whole, whole_nodes
from swapchain.cluster.recovery.local_host import LocalHost
from swapchain.cluster.recovery.messages import GetPlan, Plan, Report
from swapchain.cluster.recovery.missed_end import unless_over
from swapchain.cluster.recovery.parcels import Packer
from swapchain.cluster.recovery.peers import Peers, Unavailable, hearing_each_other, keeper_addresses
from swapchain.cluster.recovery.proposer import Proposer
from swapchain.cluster.recovery.server import KeeperServer
from swapchain.cluster.recovery.voter import Voter
from swapchain.cluster.run_dir import ClusterInfo, note_cluster_info, write_cluster_info
from swapchain.cores import usable_cores
from swapchain.errors import BadInput, RunFailed
from swapchain.files.durable import sync_tree, write_durably
from swapchain.files.space import log
from swapchain.formats.folder import RunFolder

# All in wall seconds.
_TICK: Final = 0.05
_LINGER: Final = 5.0  # for the others to fetch the summary
_LAST_COPY: Final = 20.0  # for the checkpoint of a run that was stopped


def host_for(
    config: HostConfig, announce: Callable[[HostEvent], None], stopped: Callable[[], bool] = lambda: False
) -> "Host | Keeper":
    """A keeper, if the machines can go back to a checkpoint."""
    if config.held is None and (path := Path(config.folder)).is_dir():
        if config.options.stay_up:
            inspect_folder(path)
        sync_tree(path)
    recovers = bool(config.machines[1:]) and config.options.recovers
    goes_on = not config.options.stay_up and state_of(Path(config.folder)) is State.RESUMABLE
    if config.machines and (config.resume_at is not None or recovers or goes_on):
        return Keeper(config, announce, stopped)
    return Host(config, announce, stopped)


class Keeper:
    """Make and run it in the main thread."""

    def __init__(
        self, config: HostConfig, announce: Callable[[HostEvent], None], stopped: Callable[[], bool]
    ) -> None:
        self._started = monotonic() - config.elapsed
        self._config = config
        self._announce = announce
        announce(Starting())
        resuming = config.resume_at is not None
        self._retired = retired_folders(config, stopped) if resuming else {}
        with unless_over(config, Path(config.folder), stopped):
            occupy(config)
        self._folder = occupy(config)  # which is held by now
        assert config.held is not None
        self._news = Event()
        self._host = LocalHost(config.held, announce, self._news)
        for folder in (self._folder, *self._retired.values()):
            as_if_kept(folder, config)
        self._voter, self._copies = Voter(self._folder.path), Copies(self._folder.path)
        self._voter.adopt([folder.path for folder in self._retired.values()])
        if resuming and (plan := self._voter.votes.plan) and plan.was_stopped():
            self._voter.store(replace(self._voter.votes, plan=replace(plan, summary=b"")))
        self._addresses = AddressBook(keeper_addresses(config.machines, self._folder.path))
        self._own = Report(
            identity(config, []) | {"rank": str(config.rank)}, secrets.randbits(63), usable_cores()
        )
        self._own.was_over = resuming and self._voter.votes.age()[1]
        self._peers = Peers(config.rank, self._addresses, config.key, replace(self._own), self._news)
        self._copier = Copier(self._folder, config.rank, self._copies, self._voter, self._peers)
        self._proposer = Proposer(config, self._peers)
        sources = [self._copies, *(Copies(folder.path) for folder in self._retired.values())]
        self._server = KeeperServer(self._own.life, self._voter, sources, self._peers, self._news)
        self._moving = Lock()  # held while files are moved
        self._agreed: Plan | None = None  # by all its members, and with no earlier host left here
        self._error: Exception | None = None  # in moving files
        self._signalled = 0

    def interrupt(self, number: int = signal.SIGINT) -> None:
        """For any thread, and for signal handlers."""
        self._signalled = number

    def run(self) -> None:
        config, addresses = self._config, list(self._addresses)
        for number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(number, lambda number, _: self.interrupt(number))
        put_back_info = note_cluster_info(self._folder.path)
        try:
            listener = take_port(addresses, config.rank, socket.SOCK_STREAM, addresses[config.rank][1])
            write_cluster_info(
                self._folder.path, ClusterInfo(config.machines, config.options, config.rank), config.key
            )
            self._publish()
            serve(listener, config.key, self._server.handle)
            self._peers.start()
            self._addresses.follow(config.machines, self._peers.reports)
            self._announce(Listening())
            Thread(target=self._move_files, daemon=True).start()
            while (plan := self._step()) is None:
                self._news.wait(_TICK)
                self._news.clear()
            if self._host.generation == plan.generation.number:
                self._host.await_summary(_LINGER)
        except (BadInput, RunFailed):
            if not self._server.ran and self._current() is None:
                put_back_info()
            raise
        finally:
            self._agreed = None
            self._host.end()
        self._conclude(plan)

    def _step(self) -> Plan | None:
        """Returns the plan with the summary, once that counts."""
        own, plan, reports = self._own, self._current(), self._peers.reports()
        check_folder(self._config)
        self._host.take_events()
        if self._error is not None:
            raise self._error
        own.failed = max(own.failed, self._proposer.failed, self._host.generation * self._host.lost)
        group = hearing_each_other(reports, self._config.rank, plan.generation.ranks if plan else [])
        if plan is not None and not _is_healthy(
            plan, {r: reports[r] for r in group} | {self._config.rank: own}
        ):
            own.failed, plan = max(own.failed, plan.generation.number), None
        own.healthy = plan is not None
        self._publish()
        reports[self._config.rank] = own
        if (final := self._final(reports)) is not None:
            return final
        self._tend_host(plan)
        if not self._signalled:
            self._proposer.step({rank: reports[rank] for rank in group}, plan, self._host.move)
        self._server.waiting_for = self._proposer.waiting_for
        return None

    def _current(self) -> Plan | None:
        """The plan that this very process is part of."""
        votes = self._voter.votes
        ours = votes.plan and votes.plan.lives.get(self._config.rank) == self._own.life
        return votes.plan if ours and votes.age()[0] == votes.promised else None

    def _publish(self) -> None:
        own, votes, progress = self._own, self._voter.votes, self._copier.progress
        own.hears = sorted(self._peers.reports())
        own.promised, (own.accepted, own.finished, own.kept) = votes.promised, votes.age()
        own.known = votes.plan is not None and votes.plan.hosts_file == own.identity["hosts file"]
        own.run_id = votes.plan.generation.run_id if votes.plan and (own.kept or own.finished) else ""
        own.sure |= votes.plan is not None and votes.plan.lives.get(self._config.rank) == own.life
        _, own.saved, own.copied, own.rounds = progress if progress.generation == own.accepted else Progress()
        self._peers.publish(replace(own))

    def _tend_host(self, plan: Plan | None) -> None:
        host, number = self._host, plan.generation.number if plan else 0
        if host.generation not in (0, number):
            self._agreed = None
            host.end()
        if self._signalled and not host.running:
            raise RunFailed(
                "stopped; `--resume` goes on" if self._own.kept else "stopped before the run had begun"
            )
        host.prepare()
        self._agreed = plan if plan and len(self._members(plan)) == len(plan.lives) else None
        if plan is None or self._copier.progress.generation != number:
            return
        if not host.generation:
            self._begin(plan)
        if self._signalled:
            host.interrupt(self._signalled)
        host.keep(self._own.kept)
        if (
            host.summary
            and not plan.summary
            and (not self._copier.is_behind() or monotonic() > host.finished_at + _LAST_COPY)
        ):
            self._voter.finish(number, host.summary)
            self._news.set()

    def _begin(self, plan: Plan) -> None:
        config, generation = self._config, plan.generation
        if generation.time < (config.resume_at or 0):
            raise BadInput(f"the first machine cannot see the checkpoint in {Path(config.folder).parent}")
        if generation.placement and config.rank == generation.ranks[0]:
            absent = config.name(sorted(set(range(len(config.machines))) - plan.lives.keys()))
            log(f"Going on from {generation.time / 1000:,.0f} ms{f', without {absent}' if absent else ''}.")
        self._server.ran, elapsed = generation.number, monotonic() - self._started
        self._host.begin(replace(config, generation=generation, resume_at=generation.time, elapsed=elapsed))

    def _members(self, plan: Plan) -> dict[int, Report]:
        """Those that have accepted it."""
        reports, number = self._peers.reports(), plan.generation.number
        return {
            rank: reports[rank] for rank in plan.lives if rank in reports and reports[rank].accepted == number
        }

    def _move_files(self) -> None:
        copier = self._copier
        try:
            while True:
                before = copier.progress, self._voter.votes
                with self._moving, suppress(Unavailable):
                    if (plan := self._agreed) and copier.progress.generation == plan.generation.number:
                        copier.step(plan, self._members(plan))
                    elif plan and not plan.summary:
                        copier.install(plan)
                if before != (copier.progress, self._voter.votes):
                    self._news.set()
                else:
                    sleep(_TICK / 2)
        except Exception as error:
            self._error = error

    def _final(self, reports: dict[int, Report]) -> Plan | None:
        finished = Counter(report.accepted for report in reports.values() if report.finished and report.known)
        for rank, report in reports.items():
            if report.over or (report.finished and 2 * finished[report.accepted] > len(self._addresses)):
                with suppress(Unavailable):
                    ours = self._own.finished and self._own.accepted == report.accepted
                    plan = self._voter.votes.plan if ours else self._peers.ask(rank, GetPlan(), Plan)
                    if plan and plan.summary:
                        return plan
        return None

    def _conclude(self, plan: Plan) -> None:
        self._voter.conclude(plan)
        earlier = any(report.was_over for report in self._peers.reports().values())
        summary = self._confirm(plan) if earlier else plan.summary
        write_durably(self._folder.path / "summary.json", summary)
        self._own.over, self._own.healthy = True, False
        self._publish()
        deadline = monotonic() + _LINGER
        while not all(report.over for report in self._peers.reports().values()) and monotonic() < deadline:
            sleep(0.005)
        if not plan.was_stopped() and summary == plan.summary:
            with self._moving:
                Packer(self._folder, self._copies.path).let_go(read_checkpoint(self._folder)[0])
                for rank, folder in self._folders().items():
                    if rank not in plan.audited_by:  # its nodes have gone on elsewhere
                        kept = ["summary.json"] * (
                            folder is self._folder
                        )  # which says that the run is finished
                        Packer(folder, self._copies.path).clear(kept.__contains__)
                    for name in ("copies", "checkpoints"):
                        rmtree(folder.path / name, ignore_errors=True)
        self._announce(Finished(Raw(summary), min(plan.lives), earlier))

    def _folders(self) -> dict[int | None, RunFolder]:
        return self._retired | {self._config.rank: self._folder}

    def _confirm(self, plan: Plan) -> bytes:
        """The summary of a run that was over. It waits for every machine, so that a late one is told too."""
        config, waited, found = self._config, AwakeClock(), dict[int, list[int]]()
        audited = [folder for rank, folder in self._folders().items() if rank in plan.audited_by]
        self._own.whole = whole_nodes(audited, config.scenario)
        while len(found) < len(config.machines) and waited() < config.join_timeout:
            if self._signalled:
                raise RunFailed("stopped before every machine had answered")
            self._publish()
            for rank, report in self._peers.reports().items():
                if report.whole is not None:
                    found[rank] = report.whole
                elif report.over:  # it has audited the run just now
                    return plan.summary
            sleep(_TICK)
        return as_far_as_whole(plan.summary, set().union(*found.values()), config.scenario)


def _is_healthy(plan: Plan, group: dict[int, Report]) -> bool:
    number = plan.generation.number
    return all(
        rank in group
        and group[rank].life == life
        and group[rank].promised <= number
        and group[rank].failed < number
        for rank, life in plan.lives.items()
    )
