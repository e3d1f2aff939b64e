# Sweeps still missed some edits, and a large table was hashed within a call

**Found by.** An outside check of the fixes for late reads, large sweeps and units.

**How it showed.** An optional file, a mapped file, one that SciPy read, and one that only a later value named were edited
unnoticed. A table of 4 GB overran the call's time. A column called `Kilometer` beat `length_km`.

**Cause.** Only read-only opens of existing files counted, SciPy was trusted, and only each scenario's first setting was compared.
Each file was hashed whole. The new spellings of units also made names of columns.

**Fix.** Every open that can read counts, also of a missing file, and SciPy is not trusted. Each file that a value names is
compared. A file of over 16 MB counts by its size and date. The spellings count only in a heading that the user names.

**Cost.** A checkpoint is refused if such a large file gets another date.

**Test.** `tests/workflow/test_late_reads.py`, `tests/workflow/test_stale_results.py` and `tests/networks/test_ordinary_lists.py`.
The large table and SciPy have none.
