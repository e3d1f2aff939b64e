# Long-lived memories made the audit grow

**Found by** an outside check of the system's limits.

**How it showed.** With `fade_ms = 10000`, 300,000 requests took 1,100 MB in the audit, against 300 by default, and dropping traces freed no room.

**Cause.** A round let every chain wait for 100 times `fade_ms`, whether or not it was over.

**Fix.** We first measured what chains do with memories of 1,000 s. In nine runs with timetables, circuits, loss and poor links, no record came more than 1.2 s after its chain or circuit was planned, and no lease ran more than 1.3 s ahead.
They follow the links and the requests, and not the memories. So the horizon now comes from the slowest link, and runs from the last time by which every half and lease is seen to be over. The old horizon remains as the upper bound, so nothing changes for memories of 50 ms or less.

**What failed.** After a relay's crash, a half stayed in a memory that was never loaded again. It held everything up until it faded, and 2,641 of 2,673 requests were left to the last audit.
Such a half is now handed on once no lease could name it, and its time is counted when it really ends.

The same holds for the halves of a node that a fault has killed for good. A link with a schedule counts at its slowest.

**Test.** `tests/audit/test_long_memories.py` compares rounds with one whole audit, under loss, a long hold, a cut, a pause and a crash.
