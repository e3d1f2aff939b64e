"""One client's socket, as lines in and lines out. It never blocks, and both of its buffers are bounded."""

import socket
from collections import deque
from selectors import EVENT_READ, EVENT_WRITE, BaseSelector
from typing import Final

import msgspec

from swapchain.client_protocol.messages import LONGEST_LINE, MOST_UNREAD, Message, Refusal, Refused

_KERNEL_BUFFER: Final = 1 << 16

encode: Final = msgspec.json.Encoder().encode


class Connection:
    def __init__(self, sock: socket.socket, selector: BaseSelector) -> None:
        sock.setblocking(False)
        if sock.family != socket.AF_UNIX:
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _KERNEL_BUFFER)
        self.app = ""  # until it has said hello
        self.closed = False
        self.lines: deque[bytes] = deque()
        self.unsent = bytearray()
        self.busy = False  # there is work to do for it besides its lines
        self._sock = sock
        self._selector = selector
        self._partial = b""
        self._interest = EVENT_READ
        selector.register(sock, EVENT_READ, self)

    def receive(self) -> None:
        try:
            data = self._sock.recv(LONGEST_LINE)
        except BlockingIOError:
            return
        except OSError:
            data = b""
        lines = (self._partial + data).split(b"\n")
        if not data:
            self.close()
        elif len(lines[0]) > LONGEST_LINE:
            self.dismiss(Refusal("line_too_long", f"a line may have {LONGEST_LINE} bytes"))
        else:
            self._partial = lines.pop()
            self.lines.extend(filter(bytes.strip, lines))

    def send(self, message: Message) -> None:
        self.send_line(encode(message))

    def send_line(self, line: bytes) -> None:
        self.unsent += line + b"\n"

    def refuse(self, refusal: Refusal, ref: int | None) -> None:
        self.send(Refused(refusal.reason, refusal.message, refusal.retry_ms, ref))

    def dismiss(self, refusal: Refusal, ref: int | None = None) -> None:
        self.refuse(refusal, ref)
        self.flush()
        self.close()

    def ask_for_turn(self) -> None:
        self.busy = True
        self.flush()

    def flush(self) -> None:
        """Send what the socket takes, and say what to wake the node for."""
        if self.closed:
            return
        try:
            if self.unsent:
                del self.unsent[: self._sock.send(self.unsent)]
        except BlockingIOError:
            pass
        except OSError:
            self.close()
            return
        if len(self.unsent) > MOST_UNREAD:
            self.close()
            return
        # A socket is nearly always writable, so asking for that is how leftover work gets another turn.
        wants_turn = self.unsent or self.lines or self.busy
        interest = (0 if self.lines else EVENT_READ) | (EVENT_WRITE if wants_turn else 0)
        if interest != self._interest:
            self._interest = interest
            self._selector.modify(self._sock, interest, self)

    def close(self) -> None:
        if not self.closed:
            self.closed = True
            self.lines.clear()
            self._selector.unregister(self._sock)
            self._sock.close()
