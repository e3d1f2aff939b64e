# A sweep logged the old code's results under the edited file

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** A notebook swept, edited its policy's file and swept again. The workers ran the module that was already
imported, and the results were logged under the new text. Every later sweep, in any process, served them.

**Cause.** The digest was of the file on disk, and the workers were forked from a process that had the old module.

**Fix.** A sweep's digest also covers the objects as they are loaded: byte code, constants, defaults, closures and the globals
that they name. Old code under a new file so has a digest of its own, and so has a value that a notebook sets. Each worker checks
that it has the same files, and its runs are logged only if it has the same objects.

**What else was tried or thought.** The first idea was to refuse a module whose file had changed since it was loaded. That cannot
be known for a module that was imported before swapchain, and misses a changed value. Pickling the function was the second, but
its bytes depend on which strings happen to be shared.

**Cost.** A policy that keeps a table of earlier answers in a global is run again after it has been used in the same process.

**Test.** `tests/workflow/test_stale_results.py`.
