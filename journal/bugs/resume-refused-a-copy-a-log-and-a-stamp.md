# `--resume` refused an unedited copy, a log's name and a time stamp

**Found by** a tester of the fixes for [copies](resume-of-a-copied-project.md), [texts](resume-missed-a-text-with-a-dot.md) and [variables](resume-missed-a-variable.md), which caused it.

**How it showed.** It refused a copied folder of Parquet files, a job's own name for a log within a folder, a variable in which the import had put the time, and another `$TMPDIR`.

**Cause.** A folder's digest had its files' full paths. A log's name was looked for only in the current folder. Only values were compared with a second import.

**Fix.** The paths are relative to the folder. A text may be the end of a log's path, unless any node knows a table whose path ends so. The second import begins without
the variables that the first has set, and those are compared too.

**What is left.** A job's own variable that a call reads, such as `$TMPDIR`, is refused, and so is a job's own name for an output that is not yet written.
Either may choose a table, and a refusal is better than a silent mix. `test_a_jobs_own_variable_does_not_count` is expected to fail.

**Cost.** A label passes if a log in any folder has just that name.

**Test.** `test_and_with_the_same_folder_or_pattern`, `test_a_logs_name_within_a_folder_counts_only_if_a_table_has_it_too` and
`test_a_variable_that_the_import_sets_counts_unless_it_is_always_new` in `tests/workflow/test_late_reads.py`.
