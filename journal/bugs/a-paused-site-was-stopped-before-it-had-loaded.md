# A resumed run could lose the write of a site that was paused

**Found by.** A test of overlapping faults, which failed once on a very busy machine.

**How it showed.** A run was resumed while its sites were paused, and a kill with `write_survives = true` followed. Two sites came
back without their writes, so the run differed from `sim`'s.

**Cause.** The host sent a paused node SIGSTOP as soon as it had forked it. One that had not yet loaded its checkpoint had not put
its write where the kill looks for it.

**Fix.** Such a node is absent at once, but is stopped only when it has loaded. The host waits for that before time goes on.

**Cost.** None.

**Test.** `test_a_paused_site_is_loaded_before_a_kill_looks_for_its_write` in `tests/cluster/test_overlapping_faults.py`.
