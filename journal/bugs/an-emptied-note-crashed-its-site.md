# An emptied note crashed its site

**How it showed.** A site died of SIGBUS if its `traces/N.written` was emptied during a `run`. It was restarted, but the run no longer gave `sim`'s result.

**Cause.** The note is mapped, since five system calls after each write had been 8% of all processor time. A store beyond a file's end raises that signal.

**Fix.** The handler that already waits for room on a full disk gives the file its size back, and the kernel repeats the store. One `pwrite` in place of the mapping would be simpler, but takes 2 µs for each write of the main job.

**Changed [later](an-emptied-trace-crashed-its-node.md).** A node whose trace was emptied under it still crashed. Its records are then really gone, while each store to the note replaces all of it.

**Test.** `test_emptied_notes_of_the_last_writes_change_nothing` in `tests/cluster/test_resuming_runs.py`.
