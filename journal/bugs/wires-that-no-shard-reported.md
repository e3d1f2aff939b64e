# Broken wires that no shard reported were never acted on

**Found by** an outside check of the council.

**How it showed.** Three machines that started with one wire broken never served. Of five that were running, two lost each other's sites for good if their nodes were no neighbours, and `status --check` passed elsewhere.

**Cause.** The leader heard of a wire only from a shard that missed a serving neighbour, or a holder that it could not replace. At a start of all nobody serves, and among five there is always another holder. But a client on any machine may need any other.

**Fix.** Each host of a cluster that is up keeps calling every other that the leader hears (`cluster/host/wire_watch.py`). After three failed calls in a row it reports the miss.
The leader cuts off as few machines as it can find, if most are left, and takes one back only when nobody misses it. So a machine that cannot call out, or cannot be called, goes too, whatever nodes it has.
With `--take-over-after never` this is done only at a start, since the nodes of a machine that is cut off could run nowhere.

Our first draft forgot a machine that is cut off before its shard has begun. That shard then served.

**Cost.** Each host makes one TLS call a second. So it takes about as many seconds as there are machines, and ten more, to find a wire that no shard uses. The calls decide only where nodes run, and no rule of votes, rights or copies has changed.

**Tests.** Four cases in `test_deciding_under_up.py`, `test_wire_watch.py`, and `test_three_machines_start_again_with_one_wire_broken`.
