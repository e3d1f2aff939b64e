# Under Python 3.14, every site imported HTTP and TLS

**Found by** running the tests under conda-forge's Python 3.14.

**How it showed.** The test that a node's objects stay flat saw 15,000 more, where it allows 3,000. We took it for a leak in compiled code, but tracing the allocations showed an import.

**Cause.** `Path.as_uri` now imports `urllib.request`, and a site called it when it first opened its ledger's file.

**Fix.** The address is quoted with `urllib.parse`. The same run showed that this Python has no `os.pidfd_open`, so the witness makes those system calls by number.

**Test.** `test_the_number_of_objects_stays_flat` in `tests/test_flat_memory.py`, under Python 3.14.
