"""The *host* of a `run` on several machines: one process for each machine, with one asyncio loop and no nodes.

The council keeps the *map*, which says what each machine is to do. A host starts and stops its *shard*, the process of
`cluster/host` with its nodes, until its machine matches the map, and reports how far it has got. The leader turns those
reports into the next map, with `decide`.
"""
