# `plan` put emoji in names, and cut off numbers

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** `rack:a:1` was printed with a symbol, and long names pushed figures out of the table.

**Cause.** Six consoles were each set up by hand, with emoji left on. The column of names could not wrap.

**Fix.** `cli/console.py` makes them all, and a cell that does not fit goes on in the next line.

**Cost.** None.

**Test.** `tests/workflow/test_true_pages.py`.
