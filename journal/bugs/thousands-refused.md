# `2,400` was refused although the file showed its decimal mark

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** A trace with 10.5, 1,250.25 and 2,400 was refused, as having two readings.

**Cause.** The reader knew a decimal mark, but not whether it was shown or only presumed from the delimiter, so it never took the
other mark for thousands.

**Fix.** A `Notation` has both marks. Tables and lists of fibres work it out with one function, also from grouped numbers.

**Cost.** None.

**Test.** `tests/scenario/test_percents_and_thousands.py`. One case of `test_bad_input.py` pinned the refusal in a file that also
held 12.5; it now has a file that shows no mark.
