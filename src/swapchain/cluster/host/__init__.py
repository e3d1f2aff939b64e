"""A *host*: one process for each machine, with one asyncio loop and no nodes. `loop.py` is the place to start reading.

The council keeps the *map*, which says what each machine is to do. A host starts and stops its *shards*, the processes
of `cluster/shard`, until its machine matches the map, and reports how far it has got. The leader turns those reports
into the next map, with `cluster/decisions`.

A host is a `RewindingHost` or a `ServingHost`, as `start.py` chooses. Both run their shards through a `Supervisor`.
"""
