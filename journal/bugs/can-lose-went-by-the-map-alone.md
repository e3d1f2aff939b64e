# `Can lose` named losses that the cluster could not bear

**Found by.** Outside checks of the zones and of `status`.

**How it showed.** It counted a machine that had come back empty as a whole copy, and that loss dropped confirmed requests. It counted a voter that was cut off, and a machine that had died a second before. Once it named a loss while the hosts of a `run` gathered.

**Cause.** One host worked it out from the map, by rules of its own. The map lags behind the machines, does not know what a holder has while the shard is away, and does not know who is sure.

**Fix.** Each host's answer to `status` now has its `Stake`: its life, whether its vote counts in full, whom it cannot call, and which copies or parcels it has. Those come from the objects that an election, an heir or a rewind would ask.
The command takes the latest map for who should be in each group, and counts only the hosts that have just answered for it.

| Option | Why not |
|---|---|
| Clear `whole` when a holder of an absent shard restarts | It mends one case. The map would still be a second or two behind. |
| Put the stakes into the reports, and so into the map | Every change of a copy would be a decision, and the lag would stay. |
| Count only copies that an heir would be certain of | After a new era of the council, shards that had served throughout would have no copy that counts, for good. |

A wire counts as broken only once a host has noticed that, which takes some seconds. Under `run`, hosts notice only a wire that the run uses.

**Cost.** Each host's answer carries an outline of the map. `status` is more cautious: a host that it cannot reach counts as lost. Hosts of 0.6.0 give no stake, so a newer `status` says "no machine" of them.

**Test.** `tests/council/test_can_lose.py` checks every loss that `status` would name, at every step of schedules with crashes, pauses and broken wires, against `is_quorum` and `is_enough`. Now and then it really loses one, and the rest must serve. `tests/cluster/test_zones.py` has the single cases.
