"""Puts together the folder of a cluster that serves, as it was at one simulated time.

That is a time which no node had reached when the snapshot began. Once all have passed it, their ledgers, traces and
fault logs are read up to there. No node waits. If a shard starts or ends meanwhile, the snapshot begins again.
"""

from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import partial, reduce
from pathlib import Path
from shutil import rmtree
from tempfile import TemporaryDirectory
from threading import Thread
from time import monotonic, sleep
from typing import Final, NamedTuple

from msgspec import json
from msgspec.structs import replace

from swapchain import __version__
from swapchain.audit import live
from swapchain.audit.context import RunContext
from swapchain.audit.pipeline.checkpoint import Checkpoint, checkpoint_of, kept_trace_states
from swapchain.audit.pipeline.contents import list_contents
from swapchain.cluster.admission import MAP
from swapchain.cluster.audit import returned
from swapchain.cluster.audit.final import latest_checkpoint
from swapchain.cluster.audit.returned_share import Share, adopt
from swapchain.cluster.backup.archive import pack
from swapchain.cluster.clock.high_water_mark import HighWaterMark
from swapchain.cluster.control import api
from swapchain.cluster.control.client import ControlClient
from swapchain.cluster.control.file_stream import fetch_files
from swapchain.cluster.copies.fetch import fetch
from swapchain.cluster.copies.messages import Piece
from swapchain.cluster.learnt import Learnt
from swapchain.cluster.map import Earlier, Map, Shard
from swapchain.cluster.net.rpc import RpcConnection
from swapchain.cluster.run_dir import ClusterInfo
from swapchain.cluster.shard.faults.fault_log import write_live_faults
from swapchain.errors import BadInput, RunFailed
from swapchain.files.durable import sync
from swapchain.files.presence import exists, is_dir, matching
from swapchain.files.space import is_no_room
from swapchain.formats.fault_sums import note_fault_files
from swapchain.formats.folder import EngineFacts, FaultEvent, RunFolder
from swapchain.formats.seal import Seal
from swapchain.runtime.trace_files import seal
from swapchain.runtime.workload import clients_by_site, forget_requests, state_cells
from swapchain.storage.stamps import note_lineage
from swapchain.storage.store import Position, Store

# In wall seconds.
_TIMEOUT: Final = 20.0
_LOOK_EVERY: Final = 0.1
_SIGN_EVERY: Final = 0.5


class Taken(NamedTuple):
    time: int
    unheard: set[int]  # the ranks whose earlier traces it lacks


class _NotNow(Exception):
    """Another snapshot may do better."""


def back_up(path: Path, file: Path, wait_s: float) -> Taken:
    in_the_way = BadInput(f"{file}: exists, and is never overwritten; choose another FILE")
    if exists(file, follow_symlinks=False):
        raise in_the_way
    if not is_dir(file.parent):
        raise BadInput(f"{file.parent}: is not a folder")
    control = ControlClient(path)
    control.require_up("has its checkpoints in place of backups")
    with TemporaryDirectory(prefix=".backing-up-", dir=file.parent) as scratch:
        taken = _take_one(control, Path(scratch, "folder"), wait_s)
        pack(Path(scratch, "folder"), Path(scratch, "file"))
        try:
            _publish(Path(scratch, "file"), file)
        except FileExistsError:
            raise in_the_way from None
    sync(file.parent)
    return taken


def _publish(draft: Path, file: Path) -> None:
    """It appears whole, or not at all."""
    try:
        file.hardlink_to(draft)
    except OSError:  # as on a disk without hard links
        if exists(file, follow_symlinks=False):
            raise FileExistsError from None
        draft.rename(file)


def _take_one(control: ControlClient, path: Path, wait_s: float) -> Taken:
    deadline = None
    while True:
        try:
            with ExitStack() as connections:
                return _Snapshot(control, path, connections).take()
        except (_NotNow, OSError) as error:
            if isinstance(error, OSError) and (error.filename or is_no_room(error)):  # of this machine's disk
                raise
            if monotonic() >= (deadline := deadline or monotonic() + wait_s):
                raise RunFailed(f"{control.path}: no backup was made in {wait_s:g} s: {error}") from None
        rmtree(path, ignore_errors=True)
        sleep(_LOOK_EVERY)


def _keep_open(host: RpcConnection) -> None:
    """A host hangs up on a backup that is stopped, so that its audit can go on. That snapshot then fails."""
    with suppress(OSError):
        while True:
            sleep(_SIGN_EVERY)
            host.send(None)


def _learnt(map: Map, statuses: list[api.HostStatus]) -> Learnt:
    return reduce(Learnt.merged, (status.learnt for status in statuses), map.learnt)


class _Snapshot:
    def __init__(self, control: ControlClient, path: Path, connections: ExitStack) -> None:
        self._control, self._connections, self._map = control, connections, control.map()
        if not self._map.shards:
            raise _NotNow("the cluster has not started")
        for shard in self._map.shards:
            if shard.state != "serving":
                raise _NotNow(f"the nodes of machine {shard.rank} do not run")
        if (version := control.ask_any(api.GetInvitation(), api.Invitation).version) != __version__:
            raise BadInput(
                f"{control.path}: its hosts run swapchain {version}, not {__version__}. "
                "Back it up with their version, or copy its folders after `swapchain down`"
            )
        source = RunFolder(control.path)
        scenario = replace(source.scenario(), seals=control.ask_any(api.GetSeals(), tuple[Seal, ...]))
        self._clients = clients_by_site(scenario)
        self._folder = RunFolder.create(path, scenario, "run")
        (path / "run.json").write_bytes(json.encode(replace(source.header(), run_id=self._map.history)))
        self._folder.raise_format()
        # By shard. From now on no round of the live audit ends, or drops a trace.
        self._hosts = {shard.number: self._open(shard) for shard in self._map.shards}
        self._shards = [self._call(shard.rank, shard.number) for shard in self._map.shards]
        sound = self._map.lives.keys() - {*self._map.ailing}
        ask = partial(control.ask, request=api.GetForgotten(), kind=list[Earlier], timeout=_TIMEOUT)
        self._earlier = {each.number: each for each in returned.with_forgotten(self._map, sound, ask)}
        # Before the time is chosen, so that it counts nothing that the backup lacks.
        self._delivered = _learnt(self._map, self._statuses()).delivered
        progress = self._progress()
        self._time = max(self._map.faults.last_time(), *(its.unused for its in progress))
        self._checkpoint = latest_checkpoint([its.checkpoint for its in progress])

    def take(self) -> Taken:
        self._await_time()
        map = self._same_map()
        with ThreadPoolExecutor() as pool:
            firsts = {node: first for its in pool.map(self._fetch, map.shards) for node, first in its.items()}
        keepers = {number: each.keeper for number, each in self._earlier.items()}
        if self._checkpoint:
            self._join_audits(self._checkpoint, firsts, keepers)
        logs = {
            n: self._control.ask(rank, api.GetEarlierFaults(n), list[FaultEvent] | None, _TIMEOUT)
            for n, rank in keepers.items()
        }
        whole = {self._earlier[number]: log for number, log in logs.items() if log is not None}
        # Before the logs, which show whether one of the losses that they tell of is later than the snapshot.
        statuses = self._statuses()
        learnt = replace(_learnt(map, statuses), delivered=self._delivered)
        lost = {name for host in self._hosts.values() for name in host.ask(api.GetLostInputs(), list[str])}
        self._log(returned.all_faults(whole, [its.faults for its in self._progress()]))
        map = replace(map, faults=map.faults.until(self._time), learnt=learnt)
        self._close(map, max(status.speed for status in statuses), sorted(lost))
        self._same_map()
        return Taken(self._time, {e.keeper for n, e in map.taken_over().items() if n not in self._earlier})

    def _call(self, rank: int, shard: int | None = None) -> RpcConnection:
        return self._connections.enter_context(closing(self._control.call(rank, shard, _TIMEOUT)))

    def _open(self, shard: Shard) -> RpcConnection:
        """A round that is under way may take any time."""
        (host := self._call(shard.rank)).keeps_waiting = lambda: bool(self._same_map())
        host.ask(api.OpenFolder(shard.number), None)
        host.keeps_waiting = lambda: False
        Thread(target=_keep_open, args=(host,), daemon=True).start()
        return host

    def _statuses(self) -> list[api.HostStatus]:
        return [shard.ask(api.GetStatus(in_detail=True), api.HostStatus) for shard in self._shards]

    def _progress(self) -> list[api.AuditProgress]:
        return [shard.ask(api.GetProgress(), api.AuditProgress) for shard in self._shards]

    def _same_map(self) -> Map:
        map = self._control.map()
        if map.generation != self._map.generation or any(shard.state != "serving" for shard in map.shards):
            raise _NotNow("machines came or went")
        return map

    def _await_time(self) -> None:
        last, moved_at = -1, monotonic()
        while (until := min(its.until for its in self._progress())) <= self._time:
            if until != last:
                last, moved_at = until, monotonic()
            if monotonic() > moved_at + _TIMEOUT:
                raise _NotNow("simulated time stands still; see `swapchain status`")
            sleep(_LOOK_EVERY)

    def _fetch(self, shard: Shard) -> dict[int, int]:
        """Returns, by node, the shard that the first part of its trace is from."""
        folder, host, checkpoint = self._folder, self._hosts[shard.number], self._checkpoint
        sites = self._clients.keys() & shard.nodes
        for site in sites:
            last = host.ask(api.GetLastWrite(site), Position | None)
            with closing(Store(folder.disk(site), durable=False)) as store:
                if not (last and fetch(store, site, last, [partial(host.ask, kind=Piece)])):
                    raise _NotNow(f"a ledger's file on machine {shard.rank} has yet to be mended")
        # After the ledgers, so that it has what any later rollback has set aside.
        fetch_files(host, api.GetFiles(checkpoint.rounds if checkpoint else 0), folder.path)
        for site in sites:
            with closing(Store(folder.disk(site), durable=False)) as store:
                store.go_back(self._time)
        hosts, firsts = {shard.number: host}, {}
        for node in shard.nodes:  # as if this folder had just inherited it
            seal(trace := folder.trace(node), self._time + 1, True, shard.number)
            while (origin := returned.origin_of(trace)) in hosts or origin in self._earlier:
                hosts[origin] = hosts.get(origin) or self._call(self._earlier[origin].keeper)
                request = partial(api.GetEarlierTrace, origin, node, until=self._time)
                if not returned.put_before(
                    trace, request, hosts[origin], checkpoint.until if checkpoint else 0
                ):
                    break
                firsts[node] = origin
        return firsts

    def _join_audits(self, checkpoint: Checkpoint, firsts: dict[int, int], keepers: dict[int, int]) -> None:
        """What the rounds of the live audit have left in each shard becomes that of one machine."""
        folder, inherited = self._folder, defaultdict[int, list[int]](list)
        latest = folder.path / "audit" / str(checkpoint.rounds - 1)
        whole = not checkpoint.lacking(folder)  # if every shard is an heir, only the keepers have any of it
        if checkpoint.shares == 0 and not checkpoint.werner_rounds:
            for node in firsts.keys() - kept_trace_states(folder, checkpoint).keys():
                inherited[firsts[node]].append(node)
        for number, rank in keepers.items():
            with closing(self._control.call(rank, timeout=_TIMEOUT)) as host:
                fetch_files(host, api.GetEarlierFiles(number, only_results=True), folder.path)
                if nodes := inherited[number]:
                    request = api.GetEarlierShare(number, checkpoint.rounds, checkpoint.until)
                    adopt(folder, 0, checkpoint, host.ask(request, Share), nodes)
        for file in matching(latest, "contents-*"):
            file.unlink()
        if whole and exists(latest):  # otherwise every later audit says what is missing
            list_contents(folder.path, checkpoint.rounds, checkpoint.until, "0")
        live.save(folder, checkpoint)
        with checkpoint_of(RunContext(folder), whole=False) as with_states:
            live.save(folder, replace(with_states, shared=False, shares=1))

    def _log(self, events: list[FaultEvent]) -> None:
        """Real faults get the numbers that one machine would have given them."""
        if any(e.fault < 0 and e.do == "rollback" and e.time > self._time for e in events):
            raise _NotNow("a ledger's file was lost")
        numbers: dict[int, int] = {}
        self._folder.log_faults(
            event
            if event.fault >= 0
            else replace(event, fault=numbers.setdefault(event.fault, -1 - len(numbers)))
            for event in sorted(events, key=lambda event: event.time)
            if event.time <= self._time
        )

    def _close(self, map: Map, speed: float, lost_inputs: list[str]) -> None:
        """Add all else that a host leaves as it stops."""
        folder, end, nodes = self._folder, self._time + 1, tuple(range(len(map.placement())))
        for site, clients in self._clients.items():
            notes = bytearray(8 * max(state_cells(clients), 1))
            forget_requests(clients, memoryview(notes).cast("q"), end)
            folder.clients(site).write_bytes(notes)
        write_live_faults(folder, map.faults)
        facts = EngineFacts(len(nodes), speed, end, interrupted=True, lost_inputs=lost_inputs)
        map.learnt.add_to(facts)
        note_fault_files(folder, 0, facts.lost_inputs)
        folder.write_facts(facts)
        note_lineage(folder.disks, map.lineage)
        HighWaterMark(folder.path).write(end + 1)
        first = Map(
            map.history, rewinds=False, faults=map.faults, lineage=map.lineage, generation=map.generation,
            fired=tuple(each for each in map.fired if each[2] < end), restored=True, access=map.access,
            shards=(Shard(0, 1, nodes, 0, "away", reached=end, served=1),),
            learnt=map.learnt.of_one_shard(),
        )  # fmt: skip
        info = ClusterInfo((), self._control.info.options, 0)
        for name, content in ("host.json", facts), (MAP, first), ("cluster.json", info):
            (folder.path / name).write_bytes(json.encode(content))
