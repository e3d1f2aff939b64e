# A power cut after a restore emptied the ledgers

**Found by.** An outside check of the operator's tools, on a real file system whose device was copied as in a power cut.

**How it showed.** Within 30 s of a restore by the manual's commands, a cut left both ledger files and `run.json` empty. All 20
requests were unknown afterwards, and 10 of them were in no backup.

**Cause.** `tar` and `cp` do not sync. A host checked the files through the page cache, and then synced writes that continued them.

**Fix.** Every host, keeper, launcher and resumed simulation syncs its whole folder, and the way to it, before it builds on it. A ledger
file is also synced whenever it is checked, which covers an heir, a restarting site, and a file that is replaced under a running one.

**Cost.** One sync for each file at a start, which was not measured. A takeover syncs only the ledger files.

**What was ruled out.** Syncing in `Store` would have been simpler. But closing any descriptor of a file drops SQLite's locks on it.

**Test.** `test_a_restored_folder_is_synced_before_its_cluster_is_up` and `test_a_copied_run_is_synced_before_it_is_resumed` in
`tests/cluster/test_starting_again.py`.
