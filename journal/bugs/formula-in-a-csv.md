# A folder's name reached a CSV file as a formula

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** A run called `=1+1` stood so in a comparison's files.

**Cause.** Only sweeps guarded their text.

**Fix.** `report/csv_text.py` writes every such file.

**Cost.** None.

**Test.** `tests/workflow/test_true_pages.py`.
