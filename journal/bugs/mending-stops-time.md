# Mending many older files stopped a machine's time for half a minute

**Found by.** An outside check of the core.

**How it showed.** With 60 of 120 ledger files replaced by older copies, sound sites waited 32 s, and `status` blamed the disk. On
several machines that would have caused a takeover.

**Cause.** Each older file is compared with the files of all its peers, which takes half a second with 119 of them. The host
mended every file in one turn of its main loop.

**Fix.** The host mends for half a second at a time, and leaves as long to the rest of its loop.

**What else was tried or thought.** Comparing with fewer peers would be quicker, but would let a foreign file pass.

**Cost.** Many files take up to twice as long to mend.

**Test.** `test_the_hosts_loop_goes_on_between_the_mending_of_many_files` in `tests/cluster/test_real_disks.py`.
