# Comments, totals and matrices were read as fibres

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** `#A,C,25` and `Total,2,50` became fibres. A matrix of distances among A, B, C and D gave sites called 10 and
20.

**Cause.** A comment needed a space after its mark, any row with two filled ends was a fibre, and the columns `A` and `B` name a
fibre's ends.

**Fix.** Marked rows and totals are skipped and listed. A table whose rows carry its headings' names, or whose diagonal is zero,
is refused.

**What else was tried or thought.** The old pattern for totals also matched towns such as Sumy, and a first column of `#1`, `#2`
is no comment. Both have a test.

**Cost.** None.

**Test.** `tests/networks/test_misread_files.py`.
