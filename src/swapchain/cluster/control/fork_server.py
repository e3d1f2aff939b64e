"""The fork server, which forks a host's children. It has no threads, and never changes, so every child starts warm.

A second one stands by. If the first dies, the host inherits its children and the second takes over.
Only if both die does the host, which has threads by then, fork another itself.
A fork copies every open file, so the servers hold next to none. A child's files come with the request for it.
"""

import ctypes
import gc
import os
import select
import signal
import socket
import struct
import sys
import traceback
from array import array
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from threading import Lock
from typing import Final, NoReturn

from swapchain.cluster.control import _snapshot
from swapchain.cluster.control.child_messages import ChildPipe, Command, Crashed, Done
from swapchain.cores import usable_cores
from swapchain.errors import RunFailed
from swapchain.failures import describe
from swapchain.files.space import is_no_room
from swapchain.own_process import ignore_stop_signals, kill_when_closed
from swapchain.plugins.own_code import OwnCode

_PR_SET_CHILD_SUBREAPER: Final = 36
_FORK_WORKER, _FORK_SERVER, _REAP, _LIST_CHANGES = range(4)
_REQUEST: Final = struct.Struct("qq")  # one of those, and a process or the number of files that follow
_ANSWER: Final = struct.Struct("qd")  # a new process or an exit code, and CPU seconds
_MOST_CHANGES: Final = 1024  # in one answer
_MOST_FILES: Final = 250  # in one message
_FORKS_A_SERVER: Final = 100  # one or two tenths of a second's work
_prctl = ctypes.CDLL(None).prctl
_fork = ctypes.PyDLL(None, use_errno=True).fork

Work = Callable[[ChildPipe, list[int]], None]
Start = tuple[Command, Sequence[int]]  # a child's first command, and its files


class Child:
    def __init__(self, pid: int, pipe: ChildPipe) -> None:
        self.pid = pid
        self.pipe = pipe

    def answer(self, task: str) -> bytes:
        """Wait for the result of a child that is not a node."""
        report = self.pipe.receive()
        if not isinstance(report, Done):
            raise RunFailed(
                f"{task} failed: {report.message if isinstance(report, Crashed) else 'it was killed'}"
            )
        return report.result


class _Server:
    def __init__(self, pid: int, sock: socket.socket) -> None:
        self.pid = pid
        self.sock = sock
        self._poll = select.poll()
        self._poll.register(sock, select.POLLIN)

    def dead(self) -> bool:
        return bool(self._poll.poll(0))

    def ask(self, what: int, pid: int = 0, files: Sequence[int] = ()) -> bytes:
        self.request(what, pid, files)
        return self.answer()

    def request(self, what: int, pid: int = 0, files: Sequence[int] = ()) -> None:
        for first in range(0, len(files) or 1, _MOST_FILES):
            end = min(first + _MOST_FILES, len(files))
            socket.send_fds(self.sock, [_REQUEST.pack(what, pid or len(files) - end)], files[first:end])

    def answer(self) -> bytes:
        while not self._poll.poll(10):
            os.kill(self.pid, signal.SIGCONT)  # in case somebody has stopped it
        if not (answer := self.sock.recv(8 * (_MOST_CHANGES + 1))):
            raise ConnectionResetError
        return answer


class ForkServer:
    """Make it in the main thread, before any other. A child calls `work` with its pipe and its files.

    The server calls `prepare` once, for what each child would otherwise do, and copy pages for.
    """

    def __init__(self, work: Work, prepare: Callable[[], None] = lambda: None) -> None:
        self.cpu_s = 0.0  # of the children that have been reaped
        self._lock = Lock()
        self._unreaped: set[int] = set()
        self._forked: set[int] = set()  # by the present server, which must reap them; the host reaps the rest
        self._unreported: set[int] = set()
        self._signals, wake = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        _prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
        _report_sigchld(wake)
        self._work, self._prepare = work, prepare
        self._first_files = _open_files()
        self._closed = False
        self._kill_pipes: list[int] = []
        self._server: _Server | None = self._fork_from_host()
        self._standby: _Server | None = None
        self._keep_standby()

    def pids(self) -> list[int]:
        """Of the fork servers and all children."""
        return list(self._unreaped)

    def fileno(self) -> int:
        """Readable when `changes` may have something to tell."""
        return self._signals

    def spawn(self, command: Command, files: Sequence[int] = ()) -> Child:
        with self._lock:
            pid, sock = self._fork(_FORK_WORKER, files)
        return _send_first_command(pid, sock, command)

    def spawn_all(self, starts: Sequence[Start]) -> list[Child]:
        """Hundreds are forked by several more servers at once, which then leave their children to the host."""
        children: dict[int, Child] = {}
        if (count := min(len(starts) // _FORKS_A_SERVER, usable_cores())) > 1:
            with self._lock:
                servers = [_Server(*self._fork(_FORK_SERVER)) for _ in range(count)]
                try:
                    children = self._fork_with(servers, starts)
                finally:
                    for server in servers:
                        os.kill(server.pid, signal.SIGKILL)
                        self._drop(server)
        return [children.get(number) or self.spawn(*start) for number, start in enumerate(starts)]

    def reap(self, child: Child) -> int:
        """Wait for a child to end, and return its exit code. Until then its number is no other process's."""
        with self._lock:
            code = self._reap(child.pid)
        child.pipe.close()
        return code

    def changes(self) -> set[int]:
        """The children that may have been stopped or continued since the last call. Replaces a dead fork server."""
        with self._lock:
            with suppress(BlockingIOError):
                os.read(self._signals, 1 << 16)
            pids: set[int] = set()
            try:
                while self._server and (more := array("q", self._server.ask(_LIST_CHANGES))[1:]):
                    pids.update(more)
            except ConnectionError:
                self._fail_over()
            while ours := _changed_children():
                pids.update(ours)
            pids, self._unreported = pids | self._unreported, set()
            self._keep_standby()
            return pids & self._unreaped

    def continue_all(self) -> None:
        """In case somebody has stopped a child, or a child's own. They are all in the servers' process groups."""
        for pid in self.pids():
            with suppress(ProcessLookupError):
                os.killpg(os.getpgid(pid), signal.SIGCONT)

    def close(self) -> None:
        """Kill all that is left."""
        with self._lock:
            for pid in self._unreaped:
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            servers, self._server, self._standby = (self._server, self._standby), None, None
            self._forked.clear()
            self._closed = True
            for server in filter(None, servers):
                self._drop(server)
            for pid in self.pids():
                self._reap(pid)

    def _fork_from_host(self) -> _Server:
        """The server keeps only the files that the host had at first."""
        sock, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        kill_pipe, ours = os.pipe()
        self._kill_pipes.append(ours)  # it stays open as long as the host lives
        gc.freeze()  # or the collector would copy every page into every child
        if not (pid := os.fork()):
            for file, _ in _open_files() - self._first_files:
                if file > 2 and file not in (theirs.fileno(), kill_pipe):
                    os.close(file)
            _serve(theirs, self._work, self._prepare)
        theirs.close()
        _kill_with_host(pid, kill_pipe)
        self._unreaped.add(pid)
        return _Server(pid, sock)

    def _fork(self, what: int, files: Sequence[int] = ()) -> tuple[int, socket.socket]:
        for _ in range(0 if self._closed else 3):  # the server, its standby, and a new one
            if self._server is None:
                try:
                    self._server = self._fork_from_host()
                except OSError as error:
                    raise RunFailed(describe(error)) from None
            kind = socket.SOCK_SEQPACKET if what == _FORK_SERVER else socket.SOCK_STREAM
            sock, theirs = socket.socketpair(type=kind)
            try:
                pid, _ = _ANSWER.unpack(self._server.ask(what, files=(theirs.fileno(), *files)))
            except ConnectionError:
                pid = 0
            theirs.close()
            if pid > 0:
                self._unreaped.add(pid)
                self._forked.add(pid)
                return pid, sock
            sock.close()
            if pid < 0:
                raise RunFailed(describe(OSError(-pid, os.strerror(-pid))))
            self._fail_over()
        raise RunFailed("cannot start another process: the fork servers keep dying")

    def _fork_with(self, servers: list[_Server], starts: Sequence[Start]) -> dict[int, Child]:
        """By number. A server that fails is given no more, and that child is left out."""
        children: dict[int, Child] = {}
        waiting = deque(enumerate(starts))
        asked: deque[tuple[_Server, int, socket.socket]] = deque()

        def ask(server: _Server) -> None:
            if waiting:
                (number, (_, files)), (sock, theirs) = waiting.popleft(), socket.socketpair()
                with theirs, suppress(ConnectionError):  # which its answer will show
                    server.request(_FORK_WORKER, files=(theirs.fileno(), *files))
                asked.append((server, number, sock))

        for server in servers:
            ask(server)
        while asked:
            (server, number, sock), pid = asked.popleft(), 0
            with suppress(ConnectionError):
                pid, _ = _ANSWER.unpack(server.answer())
            if pid > 0:
                self._unreaped.add(pid)
                ask(server)
                children[number] = _send_first_command(pid, sock, starts[number][0])
            sock.close()
        return children

    def _reap(self, pid: int) -> int:
        code, cpu_s = -signal.SIGKILL.value, 0.0
        if self._server is not None and pid in self._forked:
            try:
                code, cpu_s = _ANSWER.unpack(self._server.ask(_REAP, pid))
            except ConnectionError:
                self._fail_over()
        if pid in self._unreaped and pid not in self._forked:
            with suppress(ChildProcessError):  # a server reaped it, and died before it could answer
                code, cpu_s = _wait_for(pid)
        self._forked.discard(pid)
        self._unreaped.discard(pid)
        self.cpu_s += cpu_s
        return code

    def _fail_over(self) -> None:
        """The server has died. Once it is reaped, its children are the host's."""
        assert self._server is not None
        self._drop(self._server)
        self._server, self._standby = self._standby, None
        self._unreported |= self._forked  # it may have died before it reported their changes
        self._forked = set()
        os.kill(os.getpid(), signal.SIGCHLD)  # so that `changes` is called

    def _keep_standby(self) -> None:
        if self._standby is not None and self._standby.dead():
            standby, self._standby = self._standby, None
            self._drop(standby)
        if self._standby is None:
            with suppress(RunFailed):  # tried again at the next change
                self._standby = _Server(*self._fork(_FORK_SERVER))

    def _drop(self, server: _Server) -> None:
        self._reap(server.pid)
        server.sock.close()


def share_pages_again() -> None:
    """For a child that has done something which it seldom does."""
    sys._clear_type_cache()  # noqa: SLF001 - it holds a reference to each name that was looked up
    _snapshot.share_again()


def _send_first_command(pid: int, sock: socket.socket, command: Command) -> Child:
    child = Child(pid, ChildPipe(sock.detach()))
    with suppress(ConnectionError):  # it is dead already, as its pipe will show
        child.pipe.send(command)
    return child


def _open_files() -> set[tuple[int, int]]:
    """Each one's descriptor and inode."""
    files = set()
    for file in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):  # the listing's own
            files.add((file, os.fstat(file).st_ino))
    return files


def _kill_with_host(server: int, kill_pipe: int) -> None:
    """The server and all that descend from it hold the pipe's reading end, and only the host the other.

    When that closes, the kernel sends their process group SIGKILL, which works on a stopped process and whoever its
    parent is. A host that a shell has started may share its group with strangers, so they get one of their own.
    """
    if os.getsid(0) != os.getpid():
        os.setpgid(server, server)
    kill_when_closed(kill_pipe, -os.getpgid(server))
    os.close(kill_pipe)


def _report_sigchld(pipe: int) -> None:
    """Each SIGCHLD writes a byte to the pipe, in the host and in its children, which inherit this."""
    signal.signal(signal.SIGCHLD, lambda *_: None)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGCHLD])
    signal.siginterrupt(signal.SIGCHLD, False)
    signal.set_wakeup_fd(pipe, warn_on_full_buffer=False)


def _changed_children() -> list[int]:
    pids: list[int] = []
    with suppress(ChildProcessError):
        flags = os.WSTOPPED | os.WCONTINUED | os.WNOHANG
        while len(pids) < _MOST_CHANGES and (change := os.waitid(os.P_ALL, 0, flags)):
            pids.append(change.si_pid)
    return pids


def _wait_for(pid: int) -> tuple[int, float]:
    _, status, usage = os.wait4(pid, 0)
    return os.waitstatus_to_exitcode(status), usage.ru_utime + usage.ru_stime


def _serve(sock: socket.socket, work: Work, prepare: Callable[[], None]) -> NoReturn:
    try:
        ignore_stop_signals()  # the host decides what they mean
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        prepare()
        # Or each entry that a child replaces would free a name, and so copy the page that holds it.
        sys._clear_type_cache()  # noqa: SLF001
        if not OwnCode.was_loaded:  # with whatever libraries that brings
            gc.unfreeze()  # or `get_objects` would leave those out
            _snapshot.pin(gc.get_objects())
            gc.freeze()
            _snapshot.take()
        while True:
            what, pid, files = _next_request(sock)
            if what == _LIST_CHANGES:
                sock.send(array("q", [0, *_changed_children()]))  # an empty answer would read as a death
            elif what == _REAP:
                sock.send(_ANSWER.pack(*_wait_for(pid)))
            elif pid := _try_fork():
                for file in files:
                    os.close(file)
                sock.send(_ANSWER.pack(pid, 0))
            else:  # the child
                sock.close()
                if what == _FORK_WORKER:
                    _work(files[0], files[1:], work)
                sock = socket.socket(fileno=files[0])
    finally:
        os._exit(1)


def _next_request(sock: socket.socket) -> tuple[int, int, list[int]]:
    files: list[int] = []
    while True:
        request, more, _, _ = socket.recv_fds(sock, _REQUEST.size, _MOST_FILES)
        what, number = _REQUEST.unpack(request)
        files += more
        if not (more and number):
            return what, number, files


def _try_fork() -> int:
    """Negative for an error number. `os.fork` would renew the locks of other threads, which costs each child 370 KB."""
    pid: int = _fork()
    return pid if pid >= 0 else -ctypes.get_errno()


def _work(file: int, files: list[int], work: Work) -> NoReturn:
    os.dup2(file, 0)  # a number low enough for `select`
    os.close(file)
    pipe, code = ChildPipe(0), 1
    try:
        work(pipe, files)
        code = 0
    except Exception as error:
        odd = isinstance(error, OSError) and not is_no_room(error)  # it takes a traceback to see why
        with suppress(OSError):
            pipe.send(Crashed(traceback.format_exc() if odd else describe(error)))
    finally:
        sys.stderr.flush()
        os._exit(code)
