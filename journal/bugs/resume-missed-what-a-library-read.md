# `--resume` missed an edit to a file that a library had read

**Found by.** An outside check of runs' results.

**How it showed.** A policy read its cut-off with Polars or SQLite during a call. The file was edited between two commands, and
the resumed run mixed both values.

**Cause.** Only Python's own `open` can be heard.

**Fix.** If the function can reach such a library, each file that it or its parameters name counts as read. The name may be
relative to the current folder, to a module's, or to a folder that it names. A named file that changes during the run is taken for
the policy's log.

**What else was tried or thought.** Saving no checkpoints for such code would be certain, but a job with a time limit would then
never end. The kernel's notice of opened files covers only watched folders, and does not say who opened them. Asking earlier
questions again finds only some edits.

**What is left.** A computed name was still missed, and an edited table passed for a log. [Both are fixed](resume-mixed-two-tables.md).

**Cost.** A look at each text in the function when it is loaded.

**Test.** `tests/workflow/test_late_reads.py`.

**What the fix got wrong.** The first version presumed this of any library outside a short list, and so took a policy's quiet log
for its data and refused to resume. An outside check of the fix found that. Now only a native library counts, and no file that the
code is heard to write.
