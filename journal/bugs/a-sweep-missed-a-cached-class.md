# A sweep missed an edit that changed which class a cache held

**Found by.** An outside check of the clients and the Python interface.

**How it showed.** A bounded `lru_cache` held the class that a settings file chose. After an edit, a sweep into the same folder gave the old figures.

**Cause.** The digest left out all classes that a wrapper refers to, so as to skip the cache's own.

**Fix.** It leaves out none. The cache's own count by their names, like any library's.

**Cost.** Sweeps repeat the logged runs of a policy that has such a wrapper, once.

**Test.** The way "a class in a bounded cache" in `tests/workflow/test_stale_results.py`.
