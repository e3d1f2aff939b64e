"""What the tests of used folders share: machines that are reached through a script, and a folder's every byte."""

import os
import secrets

SHORT = ("--set", "duration_ms=400", "--set", "warmup_ms=0", "--set", "fault=[]")
# While `ADDRESS.away` exists, that machine's login waits for `give-up`, and fails.
_SSH = """while [ "$1" != -- ]; do shift; done
if [ -e "$2.away" ]; then until [ -e give-up ]; do sleep 0.1; done; exit 255; fi
exec 3<&0
MACHINE=$2 sh -c "$3" <&3 3<&- &
wait $!
"""
SSH = ("--ssh", "sh ssh", "--wait", "240")


def machines(rig, count):
    """Writes `hosts`, `key` and `ssh`. Returns the addresses, which are also `MACHINE` in a launched host."""
    (rig.path / "ssh").write_text(_SSH)
    if not (rig.path / "key").exists():
        (rig.path / "key").write_text(secrets.token_hex(32))
    return rig.write_hosts(count)


def start_hosts(rig, count, *arguments, out="out"):
    words = "host", "--hosts", "hosts", "--key", "key", "--out", out, "--wait", "240", *arguments
    return [rig.start(*words, SLURM_PROCID=str(rank)) for rank in range(count)]


def do_hosts(rig, count, *arguments, status=0, out="out"):
    return [rig.finish(host, status) for host in start_hosts(rig, count, *arguments, out=out)]


def contents(path, *patterns):
    files = [file for pattern in patterns or ["**/*"] for file in path.glob(pattern)]
    return {os.path.relpath(file, path): file.is_file() and file.read_bytes() for file in files}


def evidence(path):
    found = contents(path, "**/traces/*.trace", "**/disks/*.db")
    assert found
    return found


def changed(before, after):
    return sorted(name for name in before | after if before.get(name) != after.get(name))


def flip(trace, offset, bits=1):
    with trace.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ bits]))
