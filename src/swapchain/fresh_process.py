"""Does work in a new Python, which has none of this one's threads, and hashes each text as every such Python does.

The order of a set of names follows from those hashes, and the user's rules may depend on it.
"""

import logging
import os
import pickle
import signal
import subprocess
import sys
import traceback
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from logging.handlers import BufferingHandler
from typing import Final, TypeVar, cast

from swapchain.errors import BadInput, RunFailed
from swapchain.files.descriptors import memory_file
from swapchain.formats.seal import Seal
from swapchain.hashes import FIXED_HASHES, has_fixed_hashes
from swapchain.own_process import end_with_parent, flush_output
from swapchain.plugins.mistakes import make_expendable

_T = TypeVar("_T")
_PROGRAM: Final = (
    f"import sys; sys.path[:] = sys.argv[3:]; import {__name__} as it; it.serve(*map(int, sys.argv[1:3]))"
)


def needs_a_fresh_process(own: Iterable[Seal]) -> bool:
    """In a user's Python, the order of a set of names is a matter of chance."""
    return not has_fixed_hashes() and any(seal.may_hash for seal in own)


def in_a_fresh_process(work: Callable[[], _T]) -> _T:
    """The work, its result and its exception must all pickle. Ctrl-C is passed on to it, and its notes come back."""
    flush_output()
    with open(memory_file(), "r+b") as file, _output() as output:
        pickle.dump(work, file)
        file.seek(0)
        command = [sys.executable, "-c", _PROGRAM, str(file.fileno()), str(os.getpid()), *sys.path]
        with subprocess.Popen(
            command, stdout=output, env=os.environ | FIXED_HASHES, pass_fds=[file.fileno()]
        ) as child:
            try:
                _await(child)
            except BaseException:
                try:
                    with suppress(subprocess.TimeoutExpired):  # a terminal has told it too
                        child.wait(1)
                    child.send_signal(signal.SIGINT)
                    _await(child)
                finally:
                    child.kill()
                raise
        if child.returncode:
            raise RunFailed("the scenario's own code ended the process that tried it")
        result, error, notes = pickle.loads(os.pread(file.fileno(), os.fstat(file.fileno()).st_size, 0))
    for text in notes:
        logging.getLogger("swapchain").warning("%s", text)
    if error:
        raise error
    return cast(_T, result)


@contextmanager
def _output() -> Iterator[int | None]:
    """What is printed reaches a `sys.stdout` that has been replaced, as in a notebook, when the work is done."""
    if sys.stdout is sys.__stdout__:
        yield None
        return
    with open(memory_file(), errors="replace") as file:
        try:
            yield file.fileno()
        finally:
            file.seek(0)
            print(file.read(), end="")


def _await(child: subprocess.Popen[bytes]) -> None:
    """Under Polars' signal handler, Ctrl-C cannot end a wait that has no timeout."""
    while child.returncode is None:
        with suppress(subprocess.TimeoutExpired):
            child.wait(1)


def serve(descriptor: int, parent: int) -> None:
    """In the new process. It leaves at once, whatever threads the work has started."""
    end_with_parent(parent)
    make_expendable()
    logging.getLogger("swapchain").addHandler(notes := BufferingHandler(sys.maxsize))
    with open(descriptor, "r+b") as file:
        outcome: tuple[object, BaseException | None]
        try:
            outcome = pickle.load(file)(), None
        except BaseException as error:
            if not isinstance(error, BadInput | RunFailed):
                error.add_note("".join(traceback.format_tb(error.__traceback__)))
            outcome = None, error
        file.seek(0)
        pickle.dump((*outcome, [record.getMessage() for record in notes.buffer]), file)
    flush_output()
    os._exit(0)
