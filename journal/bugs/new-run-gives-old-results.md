# A new run printed an earlier run's figures

**Found by** an outside check of runs on several machines.

**How it showed.** The launcher's folder was deleted, but the machines still had theirs. The same command, with an edited policy, ran nothing and showed the old summary.

**Cause.** Nothing said which run a folder belongs to, so a host took any folder of the same scenario.

**Fix.** A run has a random identity in `run.json`, on which its hosts agree before any node starts. Hosts whose folders are of different runs turn each other away. A launcher with a new folder needs new folders on
its machines, and `up` on a used one fails if no machine has the run any more.

**Cost.** The hosts of an older release's cluster may come back one by one, so they work its identity out from the scenario. Two such clusters of one scenario therefore share one.

**Test.** `tests/cluster/test_run_identity.py`, `tests/cluster/test_folder_states.py` and `tests/cluster/test_live_folders.py`.

**Not chosen.** An identity made from the key would need no agreement, but people use one key file for many runs.
