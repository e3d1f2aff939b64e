"""What the examples share: their arguments, and an ordinary channel between their two programs."""

import argparse
import json
import socket
import time
from collections.abc import Callable
from contextlib import chdir, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple
from uuid import uuid4


class Meeting(NamedTuple):
    folder: Path
    site: str
    peer: str
    first: bool  # by name; this one submits the request
    key: str  # the request's
    pairs: int
    trade: Callable  # sends the other program a value, and returns the one that it sent


@contextmanager
def meet(name, description, pairs):
    """Read the command line, wait for the program at the other site, and agree on a request."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "folder", type=Path, help="the run folder of a cluster that is up, or its ADDRESS:PORT"
    )
    parser.add_argument("site", help="where this program runs")
    parser.add_argument("peer", help="where the other one runs")
    parser.add_argument("--pairs", type=int, default=0, help=f"how many to ask for (default {pairs})")
    args = parser.parse_args()
    first, path = args.site < args.peer, "-".join([name, *sorted([args.site, args.peer])])
    with chdir(args.folder if args.folder.is_dir() else "."):  # a socket's path may have only a hundred bytes
        sock = _listen(path) if first else _dial(path)
    with sock, sock.makefile("rw") as stream:

        def trade(value):
            theirs = None if first else stream.readline()
            print(json.dumps(value), file=stream, flush=True)
            return json.loads(stream.readline() if first else theirs)

        key = uuid4().hex
        key, pairs = max(key, trade(key)), max(args.pairs, trade(args.pairs)) or pairs
        yield Meeting(args.folder, args.site, args.peer, first, key, pairs, trade)


def _listen(name):
    Path(name).unlink(missing_ok=True)
    with socket.create_server(name, family=socket.AF_UNIX) as server:
        sock, _ = server.accept()
    Path(name).unlink()
    return sock


def _dial(name):
    sock = socket.socket(socket.AF_UNIX)
    while True:
        with suppress(FileNotFoundError, ConnectionRefusedError):
            sock.connect(name)
            return sock
        time.sleep(0.05)
