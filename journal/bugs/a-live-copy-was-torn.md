# A copy of a live folder could lack what was confirmed before it

**Found by** a review of the project's own records.

**How it showed.** Writes move from the log into the ledger files. A copy that takes those first and the log last has them in neither. Its `up` warned only of what came after the copy.
0.3.0's recipe held a lock on `disks/log-0` against that. In 0.4.0 the lock still held that log, but not those of the shards that a machine had inherited.

**Fix.** Inherited shards share that lock, so the recipe again keeps all of a machine's own ledgers still. On a machine without that file, the recipe fails. `up` of a copy that was not made after a `down` says that earlier data may be missing too.

**A lasting notice.** Seven slow copies were tried, on one machine and on three, some of them across a `down`. `traces/N.written` is read after the copy began, so it names every write that was confirmed before, and each loss was found.
But on one machine only the first `up` and the audit said so. If two or more sites of a copy lack such writes, the loss is now noted as it is on several machines, and `status` shows it.

**What is left.** A copy without the lock cannot be made whole: it reads each file at another moment, and nothing tells the cluster of it. Refusing it would turn away copies that restore today.
The lock does not cover `held/`. A torn one there can only make the restored cluster announce a loss that its owners' files do not have.

**Cost.** A machine's first shard and its inherited ones take turns at moving their logs.

**Tests.** `test_a_copys_lock_also_holds_the_logs_of_inherited_shards`, `test_a_copy_that_lacks_confirmed_requests_says_so_for_as_long_as_it_serves`, and `test_a_copy_of_a_folder_that_was_up_says_what_it_may_lack`.
