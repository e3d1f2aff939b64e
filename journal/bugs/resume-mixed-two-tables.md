# `--resume` mixed two versions of a policy's table, or refused one that had not changed

**Found by.** An outside check of the clients and the Python interface, after [three earlier fixes](resume-missed-what-a-library-read.md).

**How it showed.** A resumed run mixed two cut-offs, with status 0, if Polars had read the table at the module's import, if the table was
edited before the run was stopped, or if its name was computed. A policy that saved a table at its first import, or opened its log with
`"a+"`, could never be resumed.

**Cause.** A checkpoint knew only the files that Python had opened, and those that the function spelled out. It took each of the
latter that changed during the run for a log. The import's files were part of the build's digest, where nothing could tell a log from a table.

**Fix.** `plugins/evidence.py` has one record of what the code depends on, which a [takeover](a-takeover-ran-another-policy.md) uses too.

- The import counts by its result: a digest of each value that the function can reach, wherever it came from. If one differs, a second
  process imports the module, and a value that differs there too, such as the time, is let pass.
- A trace function sees the arguments that the code gives to a native library, so a computed name counts.
- A file is a log only on evidence that the code wrote it: Python's `open`, or a change within the library call that first names it,
  or within the trial. Nodes pool that evidence, and a resumed run inherits it with the digests.

**What else was tried or thought.** One digest of all values would refuse every policy that keeps its start time. Comparing dates around every call would take
an outside edit for the policy's own. `inotify` does not say who opened a file, and `seccomp` cannot be undone. The first version watched a library's call only if the
name was new, and so missed a log whose name was spelled out. It also hung once the watchdog had stopped a call in that process, since Python 3.11 then spins under any trace function. An existing test showed that.

**What is left.** A computed name that goes straight to a compiled function, as through `ctypes`, is still missed. That test is expected to fail.

**Cost.** Each call of a function that can reach a native library is traced. In two tries on a busy core, 3 s of `line8` with such a policy took 3.6 and 4.7 s of CPU time, for 2.4 and 2.5 s before.
A value that differs adds a second and one more import to `--resume`.
A value that is the same at every import on one machine, such as its name, refuses a resume on another. So does an existing log that a native library first writes late in a run, such as a SQLite database.

**Test.** `tests/workflow/test_late_reads.py`.
