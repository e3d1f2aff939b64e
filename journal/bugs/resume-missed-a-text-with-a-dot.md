# `--resume` missed a changed text such as "model.v2", or another folder of tables

**Found by** a reading of the code.

**How it showed.** A policy set `MODEL = "model.v" + os.environ[...]` at its import and took its cut-off from that. A resume with another value
mixed both in silence. So it did if the import chose between `a/n.txt` and `b/n.txt`, or between two folders, and a call read the table.

**Cause.** A log's name may differ with each job, so whatever looked like a file's name was left out of a value's digest. It was put back only
if it named a table, and then without its folder.

**Fix.** Each such text has a digest of its own, and counts in full. It is let pass only if the code writes that file or into that folder, if it
differs at every import, or if it names no table or folder of tables and is an absolute path or ends in `.log`. Absolute paths also pass once [the project has moved](resume-of-a-copied-project.md).

**What else was tried or thought.** One digest for all of a value's texts would let a time stamp in a log's name hide the model's name beside it.

**What is left.** An absolute path or a name in `.log` that serves only as a label still does not count.

**Cost.** A job's own name for an output that has not been written yet is now refused, which loses nothing.

**Test.** The last three cases of `test_a_run_is_resumed_only_with_the_values_that_the_import_gave` in `tests/workflow/test_late_reads.py`.
