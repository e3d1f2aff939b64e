"""How long a site takes to serve again as its ledgers grow: `python benchmarks/restarts.py SCENARIO SECONDS...`.

A cluster runs under its own load. After each of so many simulated seconds, the site with the largest disk is sent
SIGKILL while a client is attached. It serves again once that client has an answer about every peer. In the end the
cluster is taken down and resumed.
"""

import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil

from swapchain.client import Refusal, connect
from swapchain.formats.folder import RunFolder


def swapchain(*arguments):
    command = [Path(sys.executable).with_name("swapchain"), *map(str, arguments)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def status(folder):
    return json.loads(swapchain("status", folder.path, "--json"))


def disk_bytes(folder, pattern):
    return sum(file.stat().st_size for file in folder.disks.glob(pattern))


def ask_about_every_peer(site):
    def ask(peer):
        with suppress(Refusal):
            site.ask(peer, "unused")

    with ThreadPoolExecutor(len(site.peers)) as pool:
        list(pool.map(ask, site.peers))


def kill_the_busiest(folder):
    nodes = folder.scenario().nodes
    number = max(range(len(nodes)), key=lambda node: disk_bytes(folder, f"{node}.db*"))
    name = nodes[number].name
    with connect(folder.path, name) as site:
        for peer in site.peers:  # so that the gateway has something to remember
            with suppress(Refusal):
                site.submit(peer, kind="measure")
                break
        before = status(folder)
        victim = psutil.Process(before["nodes"][name]["pid"])
        began = time.monotonic()
        os.kill(victim.pid, signal.SIGKILL)
        ask_about_every_peer(site)
        wall_s = time.monotonic() - began
    cpu_s = sum(psutil.Process(status(folder)["nodes"][name]["pid"]).cpu_times()[:2])
    print(
        f"{before['time_ms'] / 1000:.0f} s, {before['delivered']:,} delivered, speed {before['speed']:.2f}: "
        f"{name} served after {wall_s:.2f} s, and had used at most {cpu_s:.2f} s of CPU"
    )
    return name


def measure(folder, scenario, marks):
    began = time.monotonic()
    swapchain(
        "up", scenario, "--out", folder.path, "--speed", "auto", "--set", "duration_ms=1e8", "--drop-traces"
    )
    print(f"up in {time.monotonic() - began:.1f} s")
    try:
        for mark in marks:
            while status(folder)["time_ms"] < 1000 * mark:
                time.sleep(1)
            name = kill_the_busiest(folder)
        swapchain("down", folder.path)
        delivered = json.loads((folder.path / "summary.json").read_text())["delivered"]
        print(f"the disks hold {disk_bytes(folder, '*') / delivered:.0f} bytes a request")
        began = time.monotonic()
        swapchain("up", "--out", folder.path)
        up_s = time.monotonic() - began
        with connect(folder.path, name) as site:
            ask_about_every_peer(site)
        print(f"up again in {up_s:.1f} s, and {name} served after {time.monotonic() - began:.1f} s")
    finally:
        swapchain("down", folder.path)


if __name__ == "__main__":
    with TemporaryDirectory() as path:
        measure(RunFolder(Path(path, "run")), sys.argv[1], list(map(float, sys.argv[2:])))
