# Each restart of a site stopped the cluster while it checked its history

**Found by.** An outside check of the [fix for damaged history files](torn-history.md).

**How it showed.** After a million pairs, a kill of one site held up an unconnected one for 2 to 3 wall seconds, and the delay
grew with every pair.

**Cause.** The sum over the whole file was worked out at each start, and simulated time waits for a node that is starting.

**Fix.** After each write to a large file the site notes the machine's boot, and the inode, size and time of change of the file
and its log. If those still fit, nothing else has written to it and no power cut has torn it, so the sum is skipped.

**What else was tried or thought.** A sum in each row would be cheap to check, but cannot show that a row is missing, which was
the bug.

**Cost.** The first start after a reboot still goes through the file, and so does one after a kill in the middle of a write. Bytes
of a large file that go bad with no write are noticed only then.

**Test.** `tests/gateway/test_large_history.py`.
