"""Lets a command go on when nobody reads its output any more, as after `| head`."""

import io
import sys
from typing import TYPE_CHECKING, TextIO

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer


class _Forgiving(io.FileIO):
    def __init__(self, descriptor: int, forgiven: type[OSError]) -> None:
        super().__init__(descriptor, "w", closefd=False)
        self._forgiven = forgiven

    def write(self, data: "ReadableBuffer", /) -> int:
        try:
            return super().write(data)
        except self._forgiven:
            return memoryview(data).nbytes
        except OSError:
            self._forgiven = OSError  # or Python would meet it again on its way out, and change the status
            raise


def outlast_readers() -> None:
    """Rich and Click would end the command with status 1, which means a broken promise.

    A result that cannot be stored is still an error. No failure to write a line of progress is.
    """
    sys.stdout = _forgiving(sys.stdout, sys.__stdout__, BrokenPipeError)
    sys.stderr = _forgiving(sys.stderr, sys.__stderr__, OSError)


def _forgiving(stream: TextIO, original: io.TextIOWrapper | None, forgiven: type[OSError]) -> TextIO:
    """Any name can be printed on it. A stream that a caller has put in the original's place is left alone."""
    if original is None or stream is not original:
        return stream
    file = io.BufferedWriter(_Forgiving(original.fileno(), forgiven))
    by_line = original.line_buffering or original.write_through
    return io.TextIOWrapper(file, original.encoding, "backslashreplace", line_buffering=by_line)
