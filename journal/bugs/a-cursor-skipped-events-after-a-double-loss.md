# A bare cursor skipped events after both disks were lost

**Found by** our own test, which was marked as a limit: "the site cannot tell it from a true one".

**How it showed.** Both sites of a ledger lost their disks while the cluster was up, and counted on from what was left. Once the new history had grown as long, a client that resumed with a bare cursor from the lost part was accepted, and missed the events before it. Positions came twice too.

**Cause.** Both sites must give the same numbers, so they work them out from the ledger alone. A ledger that has lost its end looks like one that never had it.

**Fix.** Each site notes beside its trace how many of the sequencer's entries it has told, and the highest position or cursor. A restarted sequencer compares its own note and the follower's with the reconciled ledger.
If the ledger is shorter, its first new entry is a `Jump` to just past the highest number.
An outside check then took both sites back to a longer ledger from before such a loss. So the note also has the last `Jump`, which the ledger must still hold.

| Option | Why not |
|---|---|
| Refuse every bare cursor in the lost range | The new history's own cursors lie there too. |
| A jump of the whole cluster | Its other nodes go on running. |
| Jump to the simulated time | It can outrun the wall time, from which the other jumps come. |
| A new field in `Epoch` | The auditor's digest of every old `Epoch` would change, and stored rounds hold such digests. |

**Cost.** One write of 28 bytes, not synced, for each verdict on an outside request. It is part of run folder format 9.
If both sites lose their traces too, as with their machines and every copy, nobody remembers, and the numbers come again. That loss is announced.

**Tests.** `test_a_cursor_is_refused_once_another_history_has_grown_as_long` and `test_no_number_is_given_again_after_both_disks_are_lost`, in `tests/gateway/test_history.py`.
