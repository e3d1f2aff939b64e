"""What many idle hosts on this machine take to start and to stop, and what their leader uses of a core meanwhile.

python benchmarks/idle_hosts.py HOSTS SCENARIO

They have started once `status --check` passes. The scenario's built-in clients are left out.
"""

import secrets
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from time import monotonic, sleep

import psutil

SWAPCHAIN = str(Path(sys.executable).with_name("swapchain"))
GIVE_UP_S, SETTLE_S, IDLE_S = 90, 3, 8


def succeeds(*words):
    return not subprocess.run([SWAPCHAIN, *words], capture_output=True).returncode


def measure(hosts, folder, began):
    while not succeeds("status", folder, "--check"):
        if monotonic() > began + GIVE_UP_S or any(host.poll() is not None for host in hosts):
            sys.exit(f"{len(hosts)} hosts had not started after {monotonic() - began:.0f} s")
        sleep(0.3)
    start_s = monotonic() - began
    sleep(SETTLE_S)
    for host in hosts:
        host.cpu_percent()
    sleep(IDLE_S)
    shares = {host: host.cpu_percent() for host in hosts}
    leader = max(hosts, key=psutil.Process.num_threads)  # it has one for each shard
    began = monotonic()
    if not succeeds("down", folder):
        sys.exit("`down` has failed")
    psutil.wait_procs(hosts)
    print(
        f"{len(hosts)} hosts started in {start_s:.1f} s and stopped in {monotonic() - began:.1f} s. "
        f"The leader took {shares[leader]:.0f}% of a core, and the median host {median(shares.values()):.0f}%."
    )


def main(count, scenario):
    with TemporaryDirectory() as name:
        scratch, prefix = Path(name), f"127.{1 + secrets.randbelow(250)}.1"
        (scratch / "key").write_text(secrets.token_hex(32))
        (scratch / "hosts").write_text("".join(f"{prefix}.{rank + 1} cores=1\n" for rank in range(count)))
        command = [SWAPCHAIN, "host", scenario, "--up", "--set=load.demand=", f"--wait={GIVE_UP_S}"]
        command += [f"--{each}={scratch / each}" for each in ("hosts", "key", "out")]
        began = monotonic()
        hosts = [psutil.Popen([*command, f"--rank={r}"], stdout=subprocess.DEVNULL) for r in range(count)]
        try:
            measure(hosts, scratch / "out/host-0", began)
        finally:
            for host in hosts:
                with suppress(psutil.NoSuchProcess):
                    host.kill()
            psutil.wait_procs(hosts)
            sleep(1)  # for their children


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2])
