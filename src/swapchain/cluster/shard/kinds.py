"""The three kinds of shard. They differ in who their host is, and in what happens once a machine is lost."""

import signal
from collections.abc import Callable

from msgspec import json

from swapchain.cluster.admission import stop_without_folder
from swapchain.cluster.clock.right_to_serve import uptime
from swapchain.cluster.config import HostConfig, Listening, Machine
from swapchain.cluster.hosts_file import take_port
from swapchain.cluster.map import Ending, ShardEvent
from swapchain.cluster.net.rpc import HandedCalls
from swapchain.cluster.net.tls import enter_generation
from swapchain.cluster.run_dir import ClusterInfo, write_cluster_info
from swapchain.cluster.shard.farewell import Farewell
from swapchain.cluster.shard.join import Joining
from swapchain.cluster.shard.liaison import Liaison
from swapchain.cluster.shard.main import ShardMain
from swapchain.cluster.shard.pulse import Pulse
from swapchain.cluster.shard.watchdog import watch_for_losses
from swapchain.own_process import stop_signals


class LoneShard(ShardMain):
    """That of a `run` on one machine. It has nothing to agree on, so it is its own host."""

    def _open(self) -> None:
        context, config = self._context, self._config
        for number in stop_signals():
            signal.signal(number, lambda *_: self.interrupt())
        if self._resumed:
            self._checkpointer.files.count_resume()
        stop_without_folder(config, self._announce)
        context.folder.keep_seals(config.scenario)
        listener = take_port(list(context.hosts), 0)
        machines = config.machines or (Machine(*listener.getsockname()),)
        self._addresses = [context.hosts[0] if config.machines else listener.getsockname()]
        info = ClusterInfo(machines, config.options, 0, not config.machines)
        write_cluster_info(context.folder.path, info, config.key)
        self._control_server.open(listener)
        self._announce(Listening())


class _HostedShard(ShardMain):
    """Its host gives it the map and its calls, and passes its reports on to the council."""

    def __init__(self, config: HostConfig, announce: Callable[[ShardEvent], None]) -> None:
        super().__init__(config, announce)
        self._tell = announce

    def _open(self) -> None:
        context, membership = self._context, self._membership
        assert self._config.link is not None
        self._addresses = [context.address(number) for number in context.ranks]
        membership.start(context.hosts.__getitem__, self._config.key)
        self._control_server.open(HandedCalls(fileno=self._config.link.calls))
        Liaison(context, self._time, membership, self._bridge, self._write_log).start(self._tell)


class RewindingShard(_HostedShard):
    """All shards of a generation start together from one checkpoint, and all are ended if one is lost."""

    def __init__(self, config: HostConfig, announce: Callable[[ShardEvent], None]) -> None:
        assert config.link is not None
        enter_generation(config.link.epoch)
        super().__init__(config, announce)

    def _open(self) -> None:
        signal.signal(signal.SIGINT, lambda *_: self.interrupt())  # from its host, once all are to stop
        super()._open()
        watch_for_losses(self._context, self._membership, self._bridge, self._announce)

    def _await_faults(self, joining: Joining) -> None:
        joining.await_faults(self._live_faults)

    def _begin_to_run(self) -> None:
        super()._begin_to_run()
        Pulse(
            self._context, self._time, self._membership, self._processes, self._checkpointer, self._announce,
            self._started + self._config.elapsed,
        ).start()  # fmt: skip

    def _recoveries(self) -> int:
        return self._context.feed.map().rewinding.recoveries


class ServingShard(_HostedShard):
    """It starts by itself from its sites' ledgers, while other shards may be serving, and it never goes back."""

    def __init__(self, config: HostConfig, announce: Callable[[ShardEvent], None]) -> None:
        super().__init__(config, announce)
        self._farewell = Farewell(self._context, self._processes)

    def _enter_faults(self, joining: Joining) -> None:
        """None from its folder, since only the map can say whether a fault has fired."""

    def _await_the_others(self) -> None:
        self._poll_until(self._is_let_in)

    def _is_let_in(self) -> bool:
        context = self._context
        context.report.ready |= self._write_log.listed
        shard = context.feed.map().shard(context.number)
        return self._membership.most.auditing or (shard is not None and shard.is_live)

    def _begin_to_run(self) -> None:
        if self._config.options.stay_up:
            self._hold_sites_back()
        super()._begin_to_run()

    def _hold_sites_back(self) -> None:
        """Until a census counts this shard as live, others may call a lease over that it has not passed."""
        membership, began = self._membership, uptime()
        membership.send_now()
        while not (membership.state.interrupted or membership.most.auditing):
            census = membership.census
            if census.echo > began and not any(
                s.is_live and s.number in census.silent for s in membership.peers()
            ):
                return self._context.right_to_serve.hold_until(census.group.most.acted)
            self._poll(0.002)

    def _see_to_the_nodes(self) -> None:
        super()._see_to_the_nodes()
        self._farewell.check()
        self._learner.poll()

    def _audit(self, has_run: bool) -> bytes:
        summary = super()._audit(has_run)
        if json.decode(summary, type=Ending).bad_input is None:  # or else it says why there is none
            self._learner.note_summary()
        return summary

    def _complete_the_facts(self) -> None:
        super()._complete_the_facts()
        self._learner.save()
