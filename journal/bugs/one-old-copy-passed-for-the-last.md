# One old copy passed for the last

**Found by** reading which tests had changed when mirrors became [three copies](../three-copies.md). One that had demanded an announced loss was now expected to fail.

**How it showed.** One of two machines lost its folder, and the other's was put back from a backup of the same start. The sites went on without confirmed requests, and nothing said so. df732b1 had announced that.

**Cause.** Once every listed machine had answered, an heir took the latest tip, however little spoke for it. It knew a copy to be old only by its epoch or by the site's traces.
The same cause had two more forms. Two backups counted as two copies, so the heir did not wait for a third machine that had everything. And a crash just after the heir had stamped its folder made it forget a loss that it had found.

**Fix.** An heir is silent only if a holder vouches for the tip, or if every copy is there and agrees.

| What is left | The heir |
|---|---|
| Only copies whose files were put back, or whose log is missing | waits for every listed machine, and then announces a loss. The restore of a whole cluster keeps its own warning. |
| Fewer copies than were listed, all on restarted hosts | goes on, and `up` and the log say whose folders it has had to trust. |

A holder now notices that its files were put back in the way that a shard does, by an inode's time of change. It remembers that until an owner sends it a tip.

**What no design can do.** A block-level snapshot gives a host the very bytes that a power cut at that moment would have left. With the other copies gone, the two cannot be told apart.
So the second row is a warning and no loss, or every replacement of a machine in a stopped cluster would fail all later audits.

**Weighed on paper.** The map could record each shard's progress every few seconds, as the reservations did. That keeps the council's disks busy for good, still leaves a window, and is of no use with two machines, whose only map is in the old folder.

**Tests.** `test_one_of_two_folders_is_put_back_and_the_other_is_lost` in `tests/cluster/test_lost_copies.py`, and those with `set_back` in `tests/copies/test_copies_on_disk.py`.
