"""One train of chains at one node: link pairs, the swaps at a relay, and the leases and commits at an end.

The chains of a *train* have one route, start and expiry, so they share their messages and timers. In all else each is
on its own: it has its identity and tries, and is leased, aborted and opened by itself. A lone chain is a train of one.
"""
