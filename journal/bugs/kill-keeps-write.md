# A kill lost the write under way under `sim`, and kept it under `run`

**Found by.** The manual, which listed it as an exception to "`run` writes the same traces as `sim`".

**How it showed.** A `kill` of a site without `write_survives` gave other traces under `run`, whenever it caught a write.

**Cause.** A site handed each write to the write log at once, and the log synced it whatever became of the site.

**Fix.** A site is told of the faults that will kill or pause it. A write that one of them may catch stays in the site's slot until it is due.
If the site is killed meanwhile, the host hands the write over if the fault has `write_survives`, and otherwise it is lost. A checkpoint
keeps such a write. Under `run`, a live fault begins more than `disk_ms` ahead, so that no write that it catches has begun.

**What else was tried or thought.** The host could have cut the write from the log after the kill. That deletes durable data on the word of a note that
may be stale. Letting every write survive under `sim` would have taken a kind of crash from the fault tests.

**Cost.** A write that is held back is not synced while the site works on. So a run is slower in wall time for as long as a fault with a `when` waits at a site.

**Test.** `tests/cluster/test_overlapping_faults.py`: kills at `mid_sync`, at set times, and in a pause that a checkpoint falls into.
