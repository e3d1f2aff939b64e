# After an upgrade, `host --resume` refused a machine that had missed the end

**Found by** an outside check of the operator's tools.

**How it showed.** A run of release a64d9e7 had finished without one machine. That machine's host called its checkpoint one of another build, and advised
deleting every machine's folder, which would have lost the result.

**Cause.** Its keeper checked the build before it could hear that the run was over. [The earlier fix](upgrade-of-a-run-that-lost-a-machine.md) needed a launcher that had the result.

**Fix.** Before a keeper refuses a checkpoint of other code, it asks the other machines for their plans, and answers the same question. If one has the
result, it goes on and takes that. If all have answered and none has it, it refuses as before. If some do not show up, it names them and says to delete nothing.

**What else was thought of.** Skipping the early check would let the keepers of an unfinished run write their votes before it is refused. Asking without answering would
make all of them wait for the whole of `--wait`.

**Cost.** The refusal waits for the other machines, for up to `--wait` seconds. With all three there, `run --resume` took 1.8 s to refuse in one try, and 1.4 s before.

**Test.** `test_and_so_do_hosts_that_are_resumed_by_hand` and the three after it, in `tests/cluster/test_starting_again.py`. The release's own folders, each in a
place of its own, gave the same result on all three hosts.
