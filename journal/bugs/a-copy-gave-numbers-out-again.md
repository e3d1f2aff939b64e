# A copy, a snapshot or a second restore gave numbers out again

**Found by** our own list of limits, which an outside reader did not accept. An outside check of backups found the case of unagreed verdicts.

**How it showed.** The numbers jumped only at `swapchain restore`, and cursors never did. So these gave a told identity, position or cursor to another pair:

- a folder that was copied back, or a block-level snapshot;
- two folders that were restored at about the same time, or on a clock that had been set back;
- a restore of a backup that had verdicts on one disk only, if the lost history had lost that disk. In one run, 51 positions named other pairs.

A client with a bare cursor from the lost part skipped events once the new history had grown as long.

**Cause.** The jump was tied to a command, and not to what a start can know. Within a ledger it was tied to the age of a pair, and not to when its verdict was agreed.

**Fix.** Each start that cannot prove that it continues the last makes the jump, in the leader's first decision. [The design](../proving-a-start.md) has the proof and the options.
The jump lies at a place of the sequencer's stream: after its first restart since then, or at the first verdict that a backup had on one disk only. Cursors jump there too.

The jump's time must be later than all that the folder holds. We first took it from the traces and the clock's mark alone. The full test run then showed that ledgers which are put into a younger folder are ahead of both,
so that pairs which had been told got new numbers. The ledgers' and the write log's last writes now count too.

**Cost.** Positions and cursors also jump when all of a cluster's machines have rebooted, and when its folders have been copied or given to `chmod -R`. Cursors rise, but are no longer consecutive across a jump.
Under `up`, each ledger write takes one more system call, into memory. Run folders have format 9, since 0.6.0 cannot read the new jumps.

**Tests.** `tests/cluster/test_numbers_after_a_restore.py` and `test_unagreed_verdicts.py`, and `test_a_copy_that_is_put_back_gives_no_position_out_again` in `test_limits_of_clusters.py`.
