# A copy that was unpacked over later files

**Found by** an outside check of the storage.

**How it showed.** After `tar xf` over every machine's folder, some ledgers had the later history and some had not, and the audit reported broken promises.

**Cause.** `tar` deletes nothing, so the folders of shards that a takeover had made stayed. The hosts took the map for an old one, and gave each node its latest folder.

**Fix.** A folder is *mixed* if a copy has been put back into it, and a shard or a write log that stayed knows more than that copy. Its host takes a seat only if a sound host knows as much, since the copies then mend it. Otherwise it exits with status 2.
Setting the later files aside by itself lost: the signs are those of the file system, and a wrong guess would throw away the latest ledgers.

**Cost.** Such a restore must be repeated into an empty place.

**Test.** `tests/cluster/test_odd_folders.py`.
