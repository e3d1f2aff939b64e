# A sweep or a resumed run missed an edit to what a policy reads when it is called

**Found by.** An outside check of the [fix for imported modules](edit-to-imported-module.md).

**How it showed.** A policy read its cut-off at its first call. With Polars, SQLite or the environment, a sweep gave 580 a second
for a true 0. With plain `open`, `--resume` went on with half a run of each cut-off.

**Cause.** Only Python's own `open` is heard, and only sweeps asked what had been heard.

**Fix.** A sweep logs a run only if the function can reach nothing but libraries that are known to read nothing unheard. A
checkpoint has a digest of each file that was heard, as it was when first opened, and is refused if one differs.

**What else was tried or thought.** The kernel's count of a thread's reads misses mapped files and other threads, which is how
Polars reads. Refusing to resume every run whose policy can reach such a library would take checkpoints from policies that read
nothing.

**What is left.** `--resume` still misses an edit to a file that a native library reads during a call.

**Cost.** Runs whose function uses any other library are repeated by every sweep.

**Test.** `tests/workflow/test_late_reads.py`, where what is left is an expected failure.
