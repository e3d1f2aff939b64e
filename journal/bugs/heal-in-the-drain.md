# A heal in the drain, or a failing disk during a wipe, changed a run's result

**Found by.** An outside check of runs' results, which saw the first once and suspected the second.

**How it showed.** After `swapchain fault heal` in the drain, a run ended at 3,400 ms, and `sim` with a fault of that length at 3,150 ms. With
I/O errors during a `wipe`, the site came back late and the traces differed.

**Cause.** The drain skips up to 64 looks while a fault is still to end, and a heal could fall among them. A wipe that the disk refused
kept its site dead while simulated time went on. If the fault log could not be synced, the wipe became a kill.

**Fix.** Under `run`, a live fault or heal takes hold no earlier than the drain's next look, and the drain skips no further than a planned
heal. Simulated time waits until a wipe or rollback is logged and done.

**What else was tried or thought.** Taking the next look back was rejected, since hosts agree on it by following the latest.

**Cost.** In the drain of a `run`, a heal may take hold up to 64 base timeouts later.

**Test.** `test_a_heal_ends_a_cut_as_its_own_length_would` and `test_time_waits_for_a_wipe_on_a_failing_disk` in
`tests/cluster/test_overlapping_faults.py`.
