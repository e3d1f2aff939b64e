"""What an application's history costs a new connection: `python benchmarks/long_history.py DIR SITE PEER [PAIRS]`.

The cluster must be up. With PAIRS, it only gives the application so many. Without, it connects with the defaults, asks
for one pair, and then reads the whole history.
"""

import resource
import sys
from time import monotonic

from swapchain.client import Ended, connect


def main(folder, name, peer, pairs=0):
    began = monotonic()
    with connect(folder, name, "history", history=not pairs) as site:
        request = site.submit(peer, kind="measure", pairs=int(pairs) or 1, deadline_ms=86_400_000)
        end = next(event for event in site.follow(request) if isinstance(event, Ended))
        megabytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000
        print(f"{end.delivered} pairs after {monotonic() - began:.2f} s, with {megabytes:.0f} MB", flush=True)
        if not pairs:
            began, last = monotonic(), end.cursor - 3
            next(event for event in site.events() if getattr(event, "cursor", 0) >= last)
            megabytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000
            print(f"{last} earlier events after {monotonic() - began:.1f} s, with {megabytes:.0f} MB")


if __name__ == "__main__":
    main(*sys.argv[1:])
