# After a takeover, a policy's compressed log got plain text

**Found by** a developer who read the code for another fix.

**How it showed.** The copy of a policy with a top-level `gzip.open(..., "at")` wrote plain lines into that file, which could then not be unpacked. It was not run on real hosts.

**Cause.** Every text file that was open for writing was opened again with `open`.

**Fix.** Only a plain file is. Any other is taken from the new import, as other handles are.

**Cost.** None.

**Test.** `tests/workflow/test_compressed_logs.py`.
