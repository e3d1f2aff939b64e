# `check` called promises broken when it was given older copies

**Found by** a tester of the operator's tools.

**How it showed.** The manual's `rsync` and `check`, given a second time after nodes had moved, reported hundreds of violations of a run that had held everything. So did a set of copies in which one
`host-N` folder was from an earlier `down`. In a launcher's folder, that verdict then replaced the true `summary.json`.

**Cause.** A node's files came from the first folder that had a trace of it, and the manual's `rsync` left those of departed nodes in place. An old trace is sealed and agrees with its disk, so it passed for whole.

**Fix.** The facts come from the folder with the latest end, and count only if no trace goes on after it. Each node's files come from the folder in which its trace ends latest. A trace that ends before the run last
started or stopped has a gap from then on, and its disk counts as missing. `check` replaces a launcher's summary only if every trace reaches the end, and the summary is of the same use. The manual's `rsync` has `--delete`.

**Wrong guess.** Giving the old trace a gap was not enough: its disk was still believed, and lacked what the other end had been told. The run's facts alone cannot show the age either, since a crashed cluster has none.

**Cost.** `check` of several folders ignores the disk of a site whose trace ends early for any reason, so it leaves more unchecked there.

**Test.** `tests/cluster/test_stale_copies.py`.

**What was left.** [Folders that were copied while the nodes ran](copies-of-a-running-cluster-called-broken.md).
