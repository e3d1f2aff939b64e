# A forgotten cluster wrote into a new folder of the same name

**Found by** an outside check of the operator's tools.

**How it showed.** After `rm -rf lab; swapchain up --out lab`, the old cluster overwrote the new one's write log, and accepted requests were lost. `sim` did the same to traces.

**Cause.** The lock went with the deleted folder, and every process opened its files by name again and again.

**Fix.** Hosts, keepers and `sim` hold a descriptor of their folder, and use paths through it. A host or keeper stops once the name leads elsewhere. Messages show the name.

**Cost.** Moving a live cluster's folder, or a folder above it, ends its host as in a crash.

**Test.** `tests/cluster/test_live_folders.py` stops the old processes, replaces their folder, and then lets them go on.

**Not chosen.** Watching the name alone leaves a gap before the next look, and that gap has no bound for a process that is paused.
