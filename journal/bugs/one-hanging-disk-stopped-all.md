# One hanging disk stopped a `run` for ever, and a live cluster if a machine joined just then

**Found by.** An outside check of the council.

**How it showed.** Under `run`, with every sync hanging on one of five machines, time stood still for the 190 wall seconds that it was watched, and `status` said "running". Under `up`, the machine was never marked if another joined in the seconds after its disk began to hang.

**Cause.** Only a serving host watched its disk. And its main loop waited for two writes when the members changed. The council's member is a task of its own, and went on sending the last report, in which all was well.

**Fix.**

- A serving host's loop no longer waits for those writes.
- A member says nothing while its host's loop has made no new report for 10 wall seconds, or 60 under `run`. That covers any wait that we have not found. The others then treat the machine as paused, which every simulator already tries.
- Under `run`, a host tries its disk every 4 seconds, and falls silent in the same way once a try has taken 25. If the disk works again, it rejoins. Otherwise it exits with status 3 after `--wait` more seconds, or at a signal.

| Option for `run` | Why not |
|---|---|
| Exit at once, as for a disk that gives errors | A shared disk that stalls for half a minute would end the whole run. |
| Report the disk, and let the leader decide | The leader may be that machine, and a host acts only on maps that it has stored. Silence needs no new rule. |
| Wait only 10 seconds, as under `up` | A large checkpoint can keep a sound disk busy for that long, and nobody outside is waiting. We did not measure how long. |

A host still waits for its disk while it takes up its folder at its start, and under `run` for each map. The silence bounds both.

**Cost.** One small sync every 4 seconds on each machine of a `run` on several. A `run` on one machine has none.

**Test.** `tests/cluster/test_hanging_hosts.py`. The outside script for the join depends on timing, and passed on the old code in our one try on busy cores. The test makes the disk hang at that very write.
