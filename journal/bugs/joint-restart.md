# Under `sim`, a site that restarted together with its relay lost its first messages

**Found by.** An outside check of runs' results.

**How it showed.** After one `kill` of `aspen` and `n1`, `sim` delivered 548 requests and `run` 549. With the two names swapped, both gave 549.

**Cause.** `sim` started each node as soon as its fault had ended. A site sends as it starts, and its relay was still dead then. A cut that ended at the
same instant, but was listed later, took those messages too.

**Fix.** `sim` first carries out every fault of an instant, then makes all the nodes that come back, and only then starts them.

**What else was tried or thought.** Starting relays before sites would not have served two sites that are neighbours, nor the cut.

**Cost.** The results of `sim` change where a site comes back at the same instant as a neighbour or one of its links.

**Test.** The cases "a site restarts with its relay" and "a site restarts as a cut ends" in `tests/cluster/test_overlapping_faults.py`.
