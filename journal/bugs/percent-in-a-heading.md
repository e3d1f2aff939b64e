# A percent sign in a table's heading was thrown away

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** 0.5 under `Swap error (%)` ran as 50%. `0.3%` under `readout_error` was refused.

**Cause.** A heading kept only its word characters. A cell could have a percent sign only if its rule's upper bound was exactly 1,
and that of `readout_error` is 0.5.

**Fix.** `Number.is_share` says which values may be in percent, for tables and imports alike. A heading in percent marks its
cells, and is refused on any other column. A per-mille sign makes the column unknown.

**Cost.** None.

**Test.** `tests/scenario/test_percents_and_thousands.py`.
