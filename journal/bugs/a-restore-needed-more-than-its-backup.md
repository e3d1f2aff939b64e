# A restore needed more than its backup, or a second folder

**Found by** an outside check of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| A restored cluster did not start without the module of its own rule. | `up` seals anew. | A function whose module no import finds keeps its sealed copy, with a note. Hosts of several machines do so only in a restored cluster, since another machine may otherwise have the files. |
| A fresh disk was refused as `--out`. | It has `lost+found`. | That does not count. |
| A killed `restore` blocked the next. | Its parts made the folder look taken. | It lists its parts before it moves them, and the next one removes just those, under a lock. |
| A `backup` that failed at its end blocked the next. | It claimed the name with an empty file. | It links the finished file. A disk without links gets a look and a rename, between which another program could still take the name. |

**Tests.** `test_a_backup_needs_none_of_the_files_that_its_code_was_sealed_from`, `test_a_restore_onto_a_disk_of_its_own_can_be_repeated` and `test_its_file_appears_whole_or_not_at_all`.
