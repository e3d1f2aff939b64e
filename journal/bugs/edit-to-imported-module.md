# An edit to a module that a policy imports went unnoticed

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** A policy took its cut-off from a second file. After that file was edited, a sweep with the same `--out` had
nothing to do and printed the old rate, over twice the true one. `--resume` went on with half a run of each policy.

**Cause.** The digest covered only the file of the module that the scenario names.

**Fix.** `plugins/own_code.py` follows the function's objects and every import statement, also those inside functions, through all
modules that are not Python's or from a package index. A checkpoint's digest has those files, and the data files that were read
during the import, as they were at the first load. A sweep's has the files and the loaded values. `plugins/reads.py` hears what a
function opens when it is called, and a sweep does not log a run that read anything else.

**What else was tried or thought.** Hashing every module in `sys.modules` was rejected, since a notebook's or a test runner's
modules would then refuse a good checkpoint. The loaded values are left out of a checkpoint's digest for a like reason: a path or
a start time differs from machine to machine.

**Cost.** The first load of a function compiles its own modules once more. Sweeps with own code that an earlier release logged are
done again. A function that reads a file when it is called is run every time. Such a file is not part of a checkpoint's digest.

**Test.** `tests/workflow/test_stale_results.py`, with seven ways for a policy to come by a number.
