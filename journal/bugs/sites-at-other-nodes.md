# `--sites` chose other nodes than those named

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** With the ids n0 to n4 and the names n1 to n5, `--sites n1,n4` gave n2 and n5.

**Cause.** A word was looked up among ids before names.

**Fix.** A word is a name first. A name that several nodes share is refused, with their numbered names.

**Cost.** None.

**Test.** `tests/networks/test_misread_files.py`.
