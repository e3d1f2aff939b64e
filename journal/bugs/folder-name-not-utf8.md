# A folder's name that was not UTF-8 gave tracebacks

**Found by** an outside check of the operator's tools.

**How it showed.** `run` and `up` failed for a name in Latin-1.

**Cause.** A host's config travels as JSON, which cannot hold such bytes.

**Fix.** Paths in the config are percent-encoded. Messages from hosts escape such bytes, and standard output passes them through.

**Cost.** None.

**Test.** `test_a_folders_name_need_not_be_utf8` in `tests/cluster/test_live_folders.py`.
