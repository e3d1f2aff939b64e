# A long mirror was never fetched

**Found by** a tester of the core, who lengthened a stopped holder's `mirrors.db` to millions of writes.

**How it showed.** With 20 million, a takeover had not ended after 180 s, and the survivors' sites were silent. With a few million, one deleted ledger file got a healthy machine taken over.

**Cause.** A fetch begins with a check of every row. The caller gave up after a fixed 30 s, and each retry began the check again. A lost file is fetched in the host's main
loop, which counts as stuck after 10 s. [The earlier fix](long-mirror-never-attached.md) had lengthened only the wait of a machine that attaches.

**Fix.** A caller that restores or copies waits for as long as the server works. After each silent second it asks, on a second connection, for the CPU time of the thread that has the server's lock.
It gives up once that has stood still 30 times, as on a disk that hangs. Each advance also tells the host's watch that it is not stuck.

**Cost.** The fetch is no quicker: it still takes two passes through the file. While a lost file is fetched, the cluster's time stands still, and a host heeds SIGTERM only afterwards.

**What else was thought of.** A timeout that doubles would throw passes away, and leave the false takeover. Skipping the check would hand out a mirror that lacks its last write.
Mending in a thread would keep time going, but shares the write log's state with rollbacks, and the machine's writes wait for their mirror meanwhile in any case.

**Tests.** `tests/cluster/test_long_mirror.py` has a server that works, one that hangs, and a real host that awaits a file.
