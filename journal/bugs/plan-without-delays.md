# `plan` crashed on the published examples

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** All five ended in a ZeroDivisionError.

**Cause.** With no delays, a client's quickest request took no time.

**Fix.** It takes at least the clock's one microsecond, so the memories set the ceiling.

**Cost.** None.

**Test.** `tests/workflow/test_every_scenario.py` runs the commands on every packaged scenario and example.
