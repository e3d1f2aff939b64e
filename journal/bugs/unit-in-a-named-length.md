# `--length 'Route length(m)'` was read as kilometres

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** Fibres of 9,000 m became 9,000 km.

**Cause.** The unit was taken from the last word of what was typed, split at spaces and underscores only.

**Fix.** Any word of the attribute's own name may be its unit, also in camel case or joined to `length`. Feet and other units that
are not read are refused.

**Cost.** None.

**Test.** `tests/networks/test_misread_files.py`.
