"""A child of the fork server gives up its copy of a page only if that is as the server had it."""

import resource
import subprocess
import sys

import pytest
from rigs.cluster.rig import HANG_TIMEOUT

from swapchain.compiled import is_compiled

CHILDREN = """
import re
from swapchain.cluster.control.child_messages import Done, MoveWrites
from swapchain.cluster.control.fork_server import ForkServer, share_pages_again

SEEN = [bytes([n % 251]) * 400 for n in range(50_000)]
CHANGED, GROWN, FREED = (bytearray(b"a" * 4_000_000) for _ in range(3))

def private_kb():
    return int(re.search(r"Anonymous: *(\\d+)", open("/proc/self/smaps_rollup").read())[1])

def work(pipe, files):
    pipe.receive()
    assert CHANGED.count(b"a") == len(CHANGED)
    total = sum(each[0] for each in SEEN)
    CHANGED[::10_000] = b"b" * 400
    GROWN.extend(b"c" * 40_000_000)
    FREED.clear()
    in_its_place = bytearray(b"a" * 4_000_000)
    before = private_kb()
    share_pages_again()
    freed_kb = before - private_kb()
    assert sum(each[-1] for each in SEEN) == total and CHANGED.count(b"b") == 400
    assert GROWN == b"a" * 4_000_000 + b"c" * 40_000_000 and in_its_place == b"a" * 4_000_000
    pipe.send(Done(b"%d" % freed_kb))

server = ForkServer(work)
print(*(int(server.spawn(MoveWrites()).answer("it")) for _ in range(2)))
server.close()
"""


# The child takes a reference to each object. After it has shared their pages again, it drops the server's references.
KEEPERS = CHILDREN.replace(
    "    before = private_kb()", "    kept = SEEN.copy()\n    before = private_kb()"
).replace(
    "    pipe.send(",
    "    SEEN.clear()\n    others = [bytes(400) for _ in kept]\n"
    "    assert sum(each[-1] for each in kept) == total\n    kept.clear()\n    pipe.send(",
)


def freed_kb(script=CHILDREN, **options):
    done = subprocess.run(
        [sys.executable, "-c", script], timeout=HANG_TIMEOUT, capture_output=True, text=True, **options
    )
    assert done.returncode == 0, done.stderr
    return [*map(int, done.stdout.split())]


@pytest.mark.skipif(not is_compiled(), reason="it takes the C module")
def test_pages_that_were_only_looked_at_are_shared_again():
    assert min(freed_kb()) > 15_000


@pytest.mark.skipif(not is_compiled(), reason="it takes the C module")
def test_so_are_pages_whose_objects_the_child_still_refers_to():
    assert min(freed_kb(KEEPERS)) > 15_000


def test_children_do_without_if_no_file_may_be_so_large():
    assert max(freed_kb(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20,) * 2))) < 1000
