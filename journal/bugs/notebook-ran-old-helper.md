# A notebook ran the old version of an edited helper

**Found by.** An outside check of the clients and the Python interface.

**How it showed.** After a helper with `functools.cache` was defined anew, or its module reloaded, `simulate` gave the old
figures. `run_cluster` refused a function with such a helper.

**Cause.** The function's copy named those helpers and did not hold them. Its bytes, and so its module's name, stayed the same,
and that module was already loaded with the old helper.

**Fix.** A cached helper that cannot be imported is copied with the function, and a copy's module is loaded anew each time that
the function is passed.

**Cost.** None.

**Test.** `tests/workflow/test_stale_results.py`.
