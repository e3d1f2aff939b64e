"""The process that moves a holder's long laps into the sites' files, with a `crew`.

In the host that work would hold the interpreter's lock, for which every batch has to wait a dozen times.
The clerk only ever saves the keeper work: whatever it does not report as done, the keeper does itself.
"""

import os
import select
import signal
import subprocess
import sys
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from typing import Final

from msgspec import Raw, json, msgpack

from swapchain.cluster.copies.fetch import fetch, read
from swapchain.cluster.writes.crew import crew_size, move_in_children
from swapchain.cluster.writes.lookout import FileStamp, stamp_of
from swapchain.cluster.writes.mover import SITES_A_THREAD
from swapchain.files.descriptors import memory_file
from swapchain.files.held_folder import from_folder
from swapchain.files.space import try_to_map
from swapchain.own_process import ignore_stop_signals, kill_when_closed
from swapchain.storage.store import NumberedWrite, Store
from swapchain.storage.write_log import Logged, list_head

_PATIENCE_MS: Final = 250  # before the clerk is continued, in case somebody has stopped it
_END: Final = b"\n\n"

Task = tuple[
    int, str, FileStamp, list[NumberedWrite]
]  # a site, its file as last seen, and its writes up to a tip

_decode_tasks: Final = msgpack.Decoder(list[tuple[int, str, FileStamp, list[Raw]]]).decode
_decode_done: Final = json.Decoder(tuple[int, FileStamp]).decode_lines


class Clerk:
    """For one thread. The files are in `folder`. The process dies when its host ends or restarts."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._process: subprocess.Popen[bytes] | None = None
        self._tasks = -1  # a file in memory
        self._open = ExitStack()

    def move(self, tasks: list[Task]) -> dict[int, FileStamp]:
        """By site, the files that now have all before the tip, as the clerk left them."""
        answer = b"\n"
        with suppress(OSError):
            process = self._process = self._process or self._start()
            assert process.stdin and process.stdout
            with open(self._tasks, "wb", closefd=False) as file:
                file.seek(0)
                file.write(list_head(len(tasks)))
                file.writelines(map(msgpack.encode, tasks))  # one at a time, so that batches get in between
                size = file.tell()
            process.stdin.write(b"%d\n" % size)
            answers = select.poll()
            answers.register(process.stdout, select.POLLIN)
            while not answer.endswith(_END):
                if not answers.poll(_PATIENCE_MS):
                    process.send_signal(signal.SIGCONT)
                elif more := process.stdout.read(1 << 16):
                    answer += more
                else:
                    break
        if not answer.endswith(_END):
            self.close()
        return dict(_decode_done(answer))

    def _start(self) -> "subprocess.Popen[bytes]":
        self._tasks = memory_file()
        self._open.callback(os.close, self._tasks)
        kill_pipe, ours = os.pipe()
        self._open.callback(os.close, ours)
        self._open.callback(os.close, kill_pipe)
        files = [file for file in (self._tasks, kill_pipe, from_folder(self._folder)[0]) if file >= 0]
        command = sys.executable, "-P", "-m", __name__, str(self._tasks)
        process = subprocess.Popen(command, 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE, pass_fds=files)
        kill_when_closed(kill_pipe, process.pid)
        return process

    def close(self) -> None:
        """Neither it nor any child of its own is at work when this returns, since they all hold its output."""
        process, self._process = self._process, None
        if process is not None:
            process.kill()
            process.communicate()
        self._open.close()


def _serve(tasks: int) -> None:
    ignore_stop_signals()
    for size in sys.stdin:
        _move_all(_decode_tasks(os.pread(tasks, int(size), 0)))
        os.ftruncate(tasks, 0)
        os.write(1, b"\n")


def _move_all(tasks: list[tuple[int, str, FileStamp, list[Raw]]]) -> None:
    files = {site: (Path(file), stamp) for site, file, stamp, _ in tasks}

    def move(site: int, writes: list[NumberedWrite]) -> None:
        (file, stamp), (*earlier, tip) = files[site], writes
        if stamp_of(file) == stamp:
            try_to_map(file.parent)
            with closing(Store(file)) as store:
                is_whole = fetch(store, site, tip.before, [partial(read, store, earlier)])
            if is_whole:
                os.write(1, json.encode((site, stamp_of(file))) + b"\n")

    logged = Logged({site: writes for site, _, _, writes in tasks})
    move_in_children(logged, move, max(crew_size(len(logged)), 1), SITES_A_THREAD)


if __name__ == "__main__":
    _serve(int(sys.argv[1]))
