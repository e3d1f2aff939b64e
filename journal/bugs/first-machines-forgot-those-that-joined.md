# The first machines forgot those that had joined

**Found by** an outside check of the operator's tools.

**How it showed.** A cluster grew from two machines to five. After a power cut the first two started first, one with an old folder and one with an empty one.
They served alone, denied delivered requests, and turned the three sound machines away.

**Cause.** Only the folders said that machines had joined. To those two, nothing differed from a cluster of two that has lost one disk, which must go on. A host at work then won every dispute.

**Fix.** Each machine of the hosts file keeps a note of the members beside its key file, which the same command needs anyway. Hosts tell each other how many ranks they know of with every message of the council,
and [an empty folder counts only with all of them](empty-folders-revived-old-seats.md). The note holds up no restore and no other run, since it counts only if it lies in the future of every folder that is there.

**What no fix can do** is in [the entry on two empty folders](first-machines-began-a-new-run.md).

**Cost.** One small file for each first machine, once another has joined.

**Tests.** `test_the_first_two_hosts_do_not_start_without_those_that_joined` in `tests/council/test_stories.py`, and `tests/cluster/test_first_machines.py`.
