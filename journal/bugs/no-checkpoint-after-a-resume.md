# Now and then a resumed `run` never saved another checkpoint

**Found by** a test of `--resume`, which stalled three times in about 30 runs on a busy machine.

**How it showed.** The run went on, but each checkpoint waited a minute for the time 10,000,000,001, just beyond the run's end, and was declined. A stop or a
crash would have lost all work since the resume.

**Cause.** The host sets the first limit before any node has joined, and that search finds no event at all. If a node was still in its first turn at the host's first step,
no later search had been made. The host took the network for idle, and raised the limit to the next fault or the end of the window. A checkpoint must lie beyond the limit.

**Fix.** `Timekeeper.step` believes a search only once it has raised the limit.

**What else was tried or thought.** The test's policy was suspected first, but the host's stack showed the checkpoint's time. Asking whether any node is awake would leave a gap
between the last one's sleep and its search.

**Cost.** At most one more step at the start.

**Test.** `tests/cluster/test_first_step.py`.
