# `up` gave up at the first machine that did not start

**Found by** an outside check of the operator's tools.

**How it showed.** If one of five machines refused SSH at once, no host started. If it failed later, four served, but no tunnel or metrics port listened, however often `up` was repeated. After `down` during a drain, `up` exited with status 3 beside a sound cluster.

**Cause.** The launcher ended every login at the first failure, and took a drained host's end for one. It then skipped all that follows a start. One such step deletes the last `summary.json`, which the tunnel and the metrics take for the cluster's end.

**Fix.** For a used cluster, the launcher follows the other hosts as long as they may be enough. `up` then starts the tunnel and the metrics, and only after that names the missing machines, with status 3. With too few, it still awaits the other logins.
An `up` that finds hosts running deletes the old summary, and gives new hosts the options of those, which its folder may lack.

**Cost.** If the rest turn out not to be enough, `up` says so only after `--wait`.

**Tests.** The last three of `tests/cluster/test_second_tries.py`.
