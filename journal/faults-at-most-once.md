# A fault is carried out at most once

**Problem.** On three hosts, two sites of one host were wiped in turn, and that host's folder was then deleted. The host
restored both disks from the mirrors, heard of the two live faults from its peers, found neither in its empty log, and
wiped both disks together. The ledger was gone. The change is 261c07a.

| Option | Verdict |
|---|---|
| Skip a fault whose time is over | This was the rule for a scenario's faults. It misses faults with no end and those with `when`. |
| Copy each fault log to the other hosts | A host can be lost between the wipe and the copy. Waiting for the copy would stop faults during a partition. |
| Trust the log if the folder's clock mark is recent | The mark is written seconds ahead, so an old copy can pass. |
| Trust the log unless a mirror was newer | An old copy of an idle site's disk is as new as its mirror. |
| On several machines, change no disk for a fault that began before this host started | Chosen. It needs no evidence that can be lost. |

The price is that a `when` fault which was still waiting is dropped when a host restarts. A timed fault still holds its
nodes down for the rest of its time. On one machine the log is trusted, because an old copy of the folder takes the
clock and all disks back with it. We did not copy the logs, so a lost folder's faults are missing from the audit, like its traces.

Three smaller holes had the same effect, and we found them by reading. A live fault took hold before it was on the disk,
so after a crash its number could go to another fault, which then counted as done. A new host started its nodes before it
knew of the last `heal`, and could give out a number that was in use. The log line of a `when` kill was not synced.

**Sets, not counts.** Hosts now send a digest of their fault numbers and last heal, and exchange their lists when the
digests differ. Two hosts that each knew one fault used to see equal counts, and neither asked.

**Overlapping `when` faults** (57b1d8b). A queue of traps would have been simpler, but a moment that never comes would
block those behind it. All traps of a node now see every moment, in the order of their numbers, in both engines.

**Idle time in `sim`** (57b1d8b). A request three hours away took 108,001 steps, and now takes fewer than 100. Only whole
steps are skipped, because a step's end can decide the order of events with equal times.
