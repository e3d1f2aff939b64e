# A hung disk still froze every machine in two cases

**Found by** a tester of the core, with `fsfreeze` on one machine: at a low speed, and just as that host started again in a takeover.

**Cause.** A host fell silent only if its main loop was stuck. That loop need not touch the disk once time stands still, and a host that starts has none.

**Fix.** While time stands still, the loop writes the clock's mark again every two seconds. While a host starts, a thread tries the disk.
The same thread makes a starting host fall silent on a disk that stays full.

**Cost.** The others still wait for 10 seconds.

**Test.** The last in `tests/cluster/test_pace.py`, and `test_a_survivor_whose_disk_hangs_as_it_starts_again_holds_up_no_other`.

**What failed.** The first fix began to watch only once the host had opened its ports, and the tester's case hung before that.
