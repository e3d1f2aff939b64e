"""Many outside programs at once, beside built-in clients with the same requests. Needs a quiet machine.

    python benchmarks/real_clients.py                                # continental: 2,000 connections, 5,000 requests
    python benchmarks/real_clients.py --hosts 5 --listen --kill      # through TLS, and a machine dies at the peak

Routes are drawn from the scenario's uneven demand. The programs run on the cluster's cores, with this Python's client.
`--swapchain` names another installation's program for the cluster. The exit status is 1 if any answer was wrong.
"""

import argparse
import json
import os
import secrets
import subprocess
import sys
from collections import Counter
from contextlib import closing, suppress
from multiprocessing import Pipe, Process
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from time import monotonic, sleep

import numpy as np
import psutil
from client_load import PATIENCE_S, Route, work
from watched import family

from swapchain.cluster.control.client import ControlClient
from swapchain.errors import BadInput
from swapchain.files.descriptors import allow_most_files
from swapchain.scenario.load import load_scenario

IDLE_S = 3


def draw_routes(scenario, args):
    names, used, routes, random = [node.name for node in scenario.nodes], Counter(), [], Random(args.seed)
    for row in random.choices(
        scenario.demand, [row.clients for row in scenario.demand], k=100 * args.connections
    ):
        ends = names[row.ask.src], names[row.ask.dst]
        if 2 * len(routes) < args.connections and max(used[end] for end in ends) < args.per_site:
            used.update(ends)
            routes.append(Route(len(routes), *ends, args.kind or row.ask.kind))
    print(f"{2 * len(routes)} connections, {max(used.values())} of them to the busiest site", flush=True)
    return routes


class Cluster:
    """Under `up --speed auto`. Several hosts share out this machine's cores, if there are enough."""

    def __init__(self, args, scenario, folder, demand):
        self._args, self._scenario, self._hosts, self._has_killed = args, scenario, [], False
        self.addresses = [f"127.0.0.{11 + rank}" for rank in range(args.hosts)]
        self.folder = folder / "lab"
        options = [args.network, "--speed", "auto", "--out", self.folder]
        options += ["--set", f"load.demand={demand}", "--set", "duration_ms=1e7"]
        options += ["--listen", f"{self.addresses[0]}:{args.port + 1}"] if args.listen else []
        if args.hosts == 1:
            self.do("up", *options)
            return
        (folder / "key").write_text(secrets.token_hex(32))
        (folder / "hosts").write_text("".join(f"{each}:{args.port}\n" for each in self.addresses))
        options += ["--up", "--hosts", folder / "hosts", "--key", folder / "key"]
        cores = sorted(os.sched_getaffinity(0))
        for rank in range(args.hosts):
            share = cores[rank :: args.hosts] if len(cores) >= args.hosts else cores
            command = ["taskset", "-c", ",".join(map(str, share)), args.swapchain, "host", *options]
            environment = os.environ | {"SLURM_PROCID": str(rank)}
            self._hosts.append(psutil.Popen(command, env=environment, stdout=subprocess.DEVNULL))
        self.folder /= "host-0"

    def do(self, *words):
        return subprocess.run([self._args.swapchain, *words], check=True, stdout=subprocess.PIPE, text=True)

    def await_running(self):
        give_up_at = monotonic() + PATIENCE_S
        while monotonic() < give_up_at:
            with suppress(OSError, BadInput):
                statuses = ControlClient(self.folder).fetch_statuses(in_detail=True).values()
                if [each.phase for each in statuses] == ["running"] * self._args.hosts:
                    return self._find_processes({n: pid for s in statuses for n, pid in s.pids.items()})
            sleep(0.2)
        raise TimeoutError("the cluster did not start")

    def _find_processes(self, pids):
        nodes = {psutil.Process(pid): self._scenario.nodes[node].endpoint for node, pid in pids.items()}
        ours = [each for each in next(iter(nodes)).parents() if "swapchain.cluster" in each.cmdline()]
        self._groups = {
            "sites": [each for each, is_site in nodes.items() if is_site],
            "relays": [each for each, is_site in nodes.items() if not is_site],
            "others": [
                each for host in self._hosts or ours[-1:] for each in family(host) if each not in nodes
            ],
        }

    def way_in(self):
        """What `connect` needs: the folder or the addresses, and a token."""
        if not self._args.listen:
            return self.folder, None
        token = self.do("token", "add", self.folder, "bench", "--connections", str(self._args.per_site))
        return ",".join(f"{each}:{self._args.port + 1}" for each in self.addresses), token.stdout.strip()

    def measure(self, seconds, programs=()):
        """The growth of each count over so many wall seconds."""

        def read():
            statuses = ControlClient(self.folder).fetch_statuses().values()
            counts = {"wall": monotonic(), "delivered": sum(each.delivered for each in statuses)}
            counts["simulated"] = max(each.now for each in statuses) / 1e6
            groups = self._groups | {"programs": programs}
            for name, its in groups.items():
                counts[name] = sum(sum(p.cpu_times()[:2]) for p in its)
                counts["turns", name] = sum(sum(p.num_ctx_switches()) for p in its)
            return counts

        first = read()
        sleep(seconds)
        return {name: count - first[name] for name, count in read().items()}

    def kill_a_machine(self, seconds):
        """Returns the names of its nodes, and the simulated ms that the slowest other got in each wall second."""

        def now_ms():
            return min(each.now for each in control.fetch_statuses().values()) / 1000

        control, self._has_killed = ControlClient(self.folder), True
        nodes = control.fetch_statuses(in_detail=True)[len(self._hosts) - 1].pids
        times, began = [now_ms()], monotonic()
        for process in family(self._hosts[-1]):
            with suppress(psutil.NoSuchProcess):
                process.kill()
        while len(times) <= seconds:
            sleep(max(began + len(times) - monotonic(), 0))
            times.append(now_ms())
        return {self._scenario.nodes[each].name for each in nodes}, np.diff(times)

    def close(self):
        down = subprocess.run([self._args.swapchain, "down", self.folder], capture_output=True, text=True)
        for process in (each for host in self._hosts for each in family(host)):
            with suppress(psutil.NoSuchProcess):
                process.kill()
        assert down.returncode in (0, 1), down.stdout + down.stderr
        summary = json.loads((self.folder / "summary.json").read_text())
        assert not any(summary["violations"].values()) and not summary["node_errors"], down.stdout
        assert self._has_killed or not summary["unchecked"], down.stdout  # a machine's traces go with it


def show_costs(who, spent):
    each = {name: 1e6 * spent[name] / max(spent["delivered"], 1) for name in ("sites", "relays", "others")}
    each["programs"] = 1e6 * spent["programs"] / max(spent["delivered"], 1)
    print(
        f"{who}: {spent['delivered'] / spent['wall']:.0f} requests a wall second,",
        f"speed {spent['simulated'] / spent['wall']:.2f},",
        f"{sum(each.values()) * spent['delivered'] / spent['wall'] / 1e6:.1f} cores; CPU us a request:",
        ", ".join(f"{name} {cost:.0f}" for name, cost in each.items()) + "; turns on a core:",
        ", ".join(f"{name} {spent['turns', name] / max(spent['delivered'], 1):.1f}" for name in each),
        flush=True,
    )


def built_in(args, scenario, routes, folder):
    rows = Counter(route[1:] for route in routes)
    lines = [f"{near},{far},{kind},{count * args.open}\n" for (near, far, kind), count in rows.items()]
    (folder / "demand.csv").write_text("".join(["src,dst,kind,clients\n", *lines]))
    with closing(Cluster(args, scenario, folder, folder / "demand.csv")) as cluster:
        cluster.await_running()
        sleep(args.warm)
        return cluster.measure(args.seconds)


def outside(args, scenario, routes, folder):
    def hear_all():
        assert all(pipe.poll(2 * PATIENCE_S) for pipe in pipes), "the programs are stuck"
        return [pipe.recv() for pipe in pipes]

    def tell_all():
        for pipe in pipes:
            pipe.send(None)

    workers, pipes, count = [], [], min(args.processes, len(routes))
    with closing(Cluster(args, scenario, folder, "")) as cluster:
        try:
            cluster.await_running()
            way_in, at_rest, began = cluster.way_in(), cluster.measure(IDLE_S), monotonic()
            for number in range(count):
                ours, theirs = Pipe()
                workers.append(Process(target=work, args=(*way_in, routes[number::count], args.open, theirs)))
                workers[-1].start()
                theirs.close()
                pipes.append(ours)
            hear_all()
            print(f"All were attached after {monotonic() - began:.1f} s.", flush=True)
            programs = [psutil.Process(each.pid) for each in workers]
            sleep(args.warm)
            idle = cluster.measure(IDLE_S, programs)
            tell_all()
            hear_all()
            sleep(args.warm)
            began, busy, ended = monotonic(), cluster.measure(args.seconds, programs), monotonic()
            loss = args.kill and (ended, *cluster.kill_a_machine(args.kill))
            tell_all()
            waits, counts = zip(*hear_all(), strict=True)
        finally:
            for worker in workers:
                worker.kill()
    waits, counts = np.concatenate([np.reshape(each, (-1, 4)) for each in waits]), sum(counts, Counter())
    idle_cores = idle["sites"] / idle["wall"], at_rest["sites"] / at_rest["wall"]
    later = waits[:, 0] >= ended
    return busy, idle_cores, waits[(began <= waits[:, 0]) & ~later], waits[later], loss, counts


def percentiles(seconds):
    return "p50 {:.0f}, p99 {:.0f} wall ms".format(*1000 * np.percentile(seconds, [50, 99]))


def show_loss(routes, waits, killed_at, moved, simulated_ms):
    print(f"From the kill on: {percentiles(waits[:, 2])}, the longest {waits[:, 2].max():.1f} s")
    print("  Simulated ms in each wall second:", *simulated_ms.round().astype(int))
    is_moved = np.isin(waits[:, 3], [each.number for each in routes if {each.near, each.far} & moved])
    for who, its in ("With a site that moved", waits[is_moved]), ("Others", waits[~is_moved]):
        ended = np.histogram(its[:, 0] - killed_at, range(len(simulated_ms) + 1))[0]
        print(f"  {who}: {percentiles(its[:, 2])}; ended in each second:", *ended)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("network", nargs="?", default="continental")
    parser.add_argument("--swapchain", default=Path(sys.executable).with_name("swapchain"))
    parser.add_argument("--connections", type=int, default=2000)
    parser.add_argument("--per-site", type=int, default=2000, help="connections; 64 before version 0.6.0")
    parser.add_argument("--open", type=int, default=5, help="requests of each program")
    parser.add_argument("--kind", help="of all requests; by default as in the demand")
    parser.add_argument("--processes", type=int, default=max(len(os.sched_getaffinity(0)) // 4, 1))
    parser.add_argument("--warm", type=float, default=3, help="wall seconds")
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--hosts", type=int, default=1)
    parser.add_argument("--port", type=int, default=7400, help="the hosts'; the next is for --listen")
    parser.add_argument("--listen", action="store_true", help="come in as a team, with TLS")
    parser.add_argument("--kill", type=float, nargs="?", const=15, help="a host, and go on for so long")
    parser.add_argument("--outside-only", action="store_true")
    args = parser.parse_args()
    allow_most_files()
    scenario = load_scenario(args.network)
    routes = draw_routes(scenario, args)
    with TemporaryDirectory() as folder:
        busy, (idle, at_rest), waits, later, loss, counts = outside(args, scenario, routes, Path(folder))
    show_costs("Outside clients", busy)
    if not args.outside_only:
        with TemporaryDirectory() as folder:
            show_costs("Built-in clients", others := built_in(args, scenario, routes, Path(folder)))
        share = busy["delivered"] / busy["wall"] * others["wall"] / others["delivered"]
        print(f"Share of the built-in clients' rate: {100 * share:.1f}%")

    checked, wrong = (
        counts["checked", "requests"],
        {why: n for (of, why), n in counts.items() if of == "wrong"},
    )
    equal = counts["bits", "equal"] / (counts["bits", "equal"] + counts["bits", "unequal"])
    print(f"A submission's answer: {percentiles(waits[:, 1])}. The whole request: {percentiles(waits[:, 2])}")
    if args.kill:
        show_loss(routes, later, *loss)
    print(
        f"Uses refused as lease_over: {100 * counts['use', 'lease_over'] / checked:.3f} for each 100 requests"
    )
    print(f"Idle connections: {idle:.3f} cores at the sites, which take {at_rest:.3f} with none")
    print("Refused:", {f"{of} {why}": n for (of, why), n in counts.items() if of in ("use", "submit")})
    print(f"Checked {checked} requests: {100 * equal:.1f}% of bits in Z were equal; wrong: {wrong or 'none'}")
    sys.exit(bool(wrong) or equal < 0.6)


if __name__ == "__main__":
    main()
