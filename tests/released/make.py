"""Makes the archives of one format. Run it with the Python of an installed release.

Those are 2da377c for format 1, 08233b4 for 4, a64d9e7 for 5, df732b1 for 6, ae2e4e60 for 7 and 667fe275 for 8.
Release 0.5.0, which is f01f8214, also wrote format 7, so its folder has the version in its name.
With some of `faulted`, `three`, `returned`, `five`, `forked`, `policy`, `backup` and `purified` as arguments, it makes
only those.

Each archive holds one folder as that version left it. Beside it, NAME.json has that version's own audit of the
folder, and what its outside client was told.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import time
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from swapchain import __version__
from swapchain.client import Delivered, Opened, connect
from swapchain.formats.folder import FORMAT

HERE = Path(__file__).resolve().parent
STORED = HERE / ("format7-0.5.0" if __version__ == "0.5.0" else f"format{FORMAT}")
FAULTS = """fault=[{at_ms = 150, do = "kill", nodes = ["r2"], when = "after_swap", for_ms = 10},
    {at_ms = 280, do = "wipe", nodes = ["west"], for_ms = 10},
    {at_ms = 350, do = "cut", links = [["r3", "east"]], one_way = true, for_ms = 20},
    {at_ms = 480, do = "rollback", nodes = ["east"], to_ms = 200, for_ms = 10}]"""
SECOND_ROUND = "audit/1/ends-packed" if FORMAT < 5 else "audit/[1-9]/ends-waiting"
PROGRAM = Path(sys.executable).with_name("swapchain")
POLICY = "from swapchain.policies import nested\n\n\ndef policy(view):\n    yield from nested.policy(view)\n"
SWEEP = ["scenario", "--vary", "hardware.fade_ms=30,50", "--out", "sweep", "--seeds"]


def swapchain(*arguments):
    return subprocess.run([PROGRAM, *arguments], stdout=subprocess.PIPE, text=True).stdout


def status(folder):
    return json.loads(swapchain("status", folder, "--json"))


def ask_from_outside(folder):
    """Two requests that are delivered, and one that is cancelled while its pairs are opening."""
    told = {}
    with connect(folder, "west", app="old") as site:
        for key, terms in {"kept": {"pairs": 3}, "measured": {"kind": "measure", "pairs": 5}}.items():
            request = site.submit("east", key, **terms)
            pairs = [
                [e.pair, e.position, e.basis, e.bit] for e in site.follow(request) if type(e) is Delivered
            ]
            told[key] = {"terms": terms, "request": request.request, "pairs": pairs}
        request = site.submit("east", "cancelled", pairs=40)
        for count, event in enumerate(site.follow(request)):
            if count == 6 and type(event) in (Opened, Delivered):
                site.cancel(request)
    return told


def kill_host(folder):
    """Since format 7, the nodes are not in the group of their host, which leads their session."""
    node = status(folder)["nodes"]["west"]["pid"]
    groups = dict.fromkeys([os.getpgid(node), os.getsid(node)])
    assert os.getsid(node) != os.getsid(0)
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for group in groups:
            os.killpg(group, number)
    time.sleep(1)


def wait_for(pattern):
    while not any(Path().glob(pattern)):
        time.sleep(1)
    time.sleep(1)


def anonymous(member):
    member.uid = member.gid = member.mtime = 0
    member.uname = member.gname = ""
    return member


def estrange(folder):
    """So that it is a stranger to every machine alike."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_bytes().strip()
    for file in (file for within in ("*", "host-*/*", "host-*/shards/*/*") for file in folder.glob(within)):
        if file.is_file():
            file.write_bytes(file.read_bytes().replace(boot, b"0" * len(boot)))
        if file.name == "mark.json" and "crc32" in (mark := json.loads(file.read_text())):
            from swapchain.files.durable import summed_json  # which only releases with that checksum have

            del mark["crc32"]
            file.write_bytes(summed_json(mark))
        if file.name == "cluster.json" and (place := (info := json.loads(file.read_text())).get("place")):
            place.update(machine="elsewhere", path=b64encode(b"/elsewhere").decode())
            place.pop("cards", None)
            file.write_text(json.dumps(info))


def store(name, told=None):
    estrange(Path(name))
    with tarfile.open(STORED / f"{name}.tar.xz", "w:xz") as archive:
        archive.add(name, filter=anonymous)
    if name not in ("sweep", "hosts"):
        swapchain("check", name)
        summary = Path(name, "summary.json")  # which crashed hosts' folders are not given
        expected = {"summary": json.loads(summary.read_text()) if summary.exists() else None, "told": told}
        (STORED / f"{name}.json").write_text(json.dumps(expected) + "\n")


def two_hosts(name, *options):
    """The first has the mirror of the second, which has two sites."""
    Path("hosts.txt").write_text("127.77.2.1\n127.77.2.2\n")
    Path("key").write_text(os.urandom(32).hex())
    command = ["host", "scenario", "--hosts", "hosts.txt", "--key", "key", "--out", name, *options, "--rank"]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda rank: swapchain(*command, rank), "01"))


def mirrored():
    """Since format 5, only a cluster that is up has mirrors."""
    with ThreadPoolExecutor() as pool:
        pool.submit(two_hosts, "hosts", *["--up"] * (FORMAT >= 5))
        if FORMAT >= 5:
            wait_for("hosts/host-1/gateways/*")
            time.sleep(8)
            swapchain("down", "hosts/host-0")
    store("hosts")


def shared_checkpoint():
    """Two hosts that audit as they go, with their folders copied into one."""
    with ThreadPoolExecutor() as pool:
        pool.submit(two_hosts, "parts", "--up", "--drop-traces", "--speed", "0.4")
        wait_for(f"parts/host-0/{SECOND_ROUND}")
        swapchain("down", "parts/host-0")
    for rank in range(2):
        shutil.copytree(f"parts/host-{rank}", "shared", dirs_exist_ok=True)
    store("shared")


def faulted():
    """Killed after live faults that have changed both sites' disks, and during one more."""
    swapchain("up", "scenario", "--out", "faulted")
    told = ask_from_outside("faulted")
    time.sleep(8)
    for fault in (["wipe", "west"], ["rollback", "east", "--to-ms", "200"]):
        swapchain("fault", "faulted", *fault, "--for-ms", "10")
        time.sleep(4)
    swapchain("fault", "faulted", "slow", "r3", "east", "--by-ms", "0.1", "--for-ms", "3000")
    kill_host("faulted")
    store("faulted", told)


class Hosts:
    """Each is in a process group of its own. The folders are small, since the built-in clients soon stop."""

    def __init__(self, name, count):
        self.name, self.processes = name, {}
        Path("hosts.txt").write_text("".join(f"127.14.{FORMAT}.{rank + 1}\n" for rank in range(count)))
        Path("key").write_text(os.urandom(32).hex())
        for rank in range(count):
            self.start(rank)
        self.await_running()

    def start(self, rank):
        command = [PROGRAM, "host", "scenario", "--hosts", "hosts.txt", "--key", "key", "--out", self.name]
        command += ["--up", "--set", "duration_ms=300", "--rank", str(rank)]
        self.processes[rank] = subprocess.Popen(command, stdout=subprocess.DEVNULL, start_new_session=True)

    def kill(self, *ranks):
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for rank in ranks:
                os.killpg(self.processes[rank].pid, number)
        for rank in ranks:
            self.processes.pop(rank).wait()
        time.sleep(1)

    def down(self):
        swapchain("down", self.folder(self.await_running()))
        for process in self.processes.values():
            process.wait()

    def folder(self, rank=None):
        return f"{self.name}/host-{min(self.processes) if rank is None else rank}"

    def await_running(self):
        """Returns the rank of `west`."""
        while True:
            time.sleep(1)
            found = json.loads(swapchain("status", self.folder(), "--json") or "null")
            running = found and list(found["machines"].values()).count("running") == len(self.processes)
            if running and all(node["state"] == "up" for node in found["nodes"].values()):
                return found["nodes"]["west"]["machine"]


def three():
    """All are killed, after a wipe."""
    hosts = Hosts("three", 3)
    told = ask_from_outside(hosts.folder(hosts.await_running()))
    swapchain("fault", hosts.folder(), "wipe", "east", "--for-ms", "10")
    time.sleep(8)
    hosts.kill(*hosts.processes)
    store("three", told)


def taken_over(name, count):
    """The machine of `west` is lost, and the outside client comes only then."""
    hosts = Hosts(name, count)
    time.sleep(5)
    hosts.kill(lost := hosts.await_running())
    time.sleep(8)
    return hosts, lost, ask_from_outside(hosts.folder(hosts.await_running()))


def returned():
    """The lost machine comes back as a spare, and all stop in order."""
    hosts, lost, told = taken_over("returned", 3)
    hosts.start(lost)
    hosts.down()
    store("returned", told)


def five():
    """The lost machine's folder knows of no takeover, and the others are killed."""
    hosts, _, told = taken_over("five", 5)
    hosts.kill(*hosts.processes)
    store("five", told)


def forked():
    """All are restored from a backup and used. Then that of `west` is put back from the part that was given up."""

    def use(seconds):
        hosts = Hosts("forked", 3)
        time.sleep(seconds)
        told = ask_from_outside(home := hosts.folder(hosts.await_running()))
        hosts.down()
        return home, told

    Hosts("forked", 3).down()
    shutil.copytree("forked", "backup")
    use(10)
    Path("forked").rename("given-up")
    Path("backup").rename("forked")
    home, told = use(0)
    shutil.rmtree(home)
    Path("given-up", Path(home).name).rename(home)
    store("forked", told)


def policy():
    """It names `own.py`, which has `POLICY`."""
    Path("own.py").write_text(POLICY)
    swapchain("up", "scenario", "--set", "protocol.policy=own:policy", "--out", "policy")
    told = ask_from_outside("policy")
    time.sleep(8)
    swapchain("down", "policy")
    store("policy", told)


def backup():
    """Of three machines, after a wipe. `restored` is what that release's `restore` made of it."""
    hosts = Hosts("original", 3)
    told = ask_from_outside(hosts.folder(hosts.await_running()))
    swapchain("token", "add", hosts.folder(), "optics")
    swapchain("fault", hosts.folder(), "wipe", "east", "--for-ms", "10")
    time.sleep(8)
    swapchain("backup", hosts.folder(), "three.backup")
    hosts.down()
    shutil.copyfile("three.backup", STORED / "three.backup")
    swapchain("restore", "three.backup", "--out", "restored")
    store("restored", told)


def purified():
    """Made with f01f8214, whose rounds all rotate about X, although these links now get another rotation."""
    settings = (
        "hardware.link_model=single_click(alpha=0.05)", "hardware.fade_ms=2000", "hardware.coherence_ms=20000",
        "load.min_fidelity=0.95", "duration_ms=200", "warmup_ms=0",
    )  # fmt: skip
    swapchain("sim", "scenario", *(f"--set={each}" for each in settings), "--out", "purified")
    store("purified")


def main():
    STORED.mkdir(exist_ok=True)
    shutil.copytree(HERE / "scenario", "scenario")
    later = (
        [returned, five] * (FORMAT >= 5)
        + [forked, policy] * (FORMAT == 6)
        + [backup] * (FORMAT >= 7)
        + [purified] * (__version__ == "0.5.0")
    )
    for make in (faulted, *[three] * (FORMAT < 7), *later):
        if make.__name__ in sys.argv or not sys.argv[1:]:
            make()
    if sys.argv[1:]:
        return
    swapchain("sim", "scenario", "--set", FAULTS, "--out", "sim")
    store("sim")
    swapchain("sweep", *SWEEP, "2")
    store("sweep")
    for name in ("up", "killed"):
        swapchain("up", "scenario", "--out", name)
        told = ask_from_outside(name)
        time.sleep(8)  # until the built-in clients have stopped
        kill_host(name) if name == "killed" else swapchain("down", name)
        store(name, told)
    # By the second round the built-in clients' chains have been audited, and the outside client's still wait.
    swapchain("up", "scenario", "--out", "checkpoint", "--drop-traces", "--speed", "0.4")
    wait_for("checkpoint/audit/0")
    told = ask_from_outside("checkpoint")
    wait_for(f"checkpoint/{SECOND_ROUND}")
    swapchain("down", "checkpoint")
    store("checkpoint", told)
    if FORMAT < 7:
        mirrored()
    if FORMAT > 1:
        shared_checkpoint()


if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        os.chdir(scratch)
        main()
