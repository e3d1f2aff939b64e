# `--resume` went on with another table in a copied project, or with a new variable

**Found by** a tester of [the earlier fix](resume-of-a-copied-project.md), which caused the first case.

**How it showed.** A resume was accepted in a copy whose import chose another table, or whose table behind a pattern was edited. So it was after a new variable
was set, if a call merged `os.environ` with its defaults.

**Cause.** Any absolute path passed once the project had moved. A pattern never "exists", so only the original's was checked. A listing of the environment was not heard.

**Fix.** A path passes only if it is the old one's counterpart, with or without the links in the module's path. A pattern is checked wherever it matches.
A call that lists the environment makes the set of its names count.

**Cost.** A table that moves otherwise than its module is refused if the function can reach its path.

**Test.** `test_and_with_the_same_choice_of_tables`, `test_and_with_the_same_folder_or_pattern` and `test_a_new_variable_counts_if_a_call_lists_them_all`
in `tests/workflow/test_late_reads.py`.
