# A sweep measured the drain of a trace that it had replaced

**Found by.** An outside check of sweeps.

**How it showed.** With `src` and `dst` on a scenario whose load was a long trace, `served_share` was 1.0 for a true 0.63.

**Cause.** The trace had set `measures_drain`, which stayed when the load was replaced.

**Fix.** It goes with the trace. The same check found that NumPy's numbers and arrays gave a traceback as `seeds` and `sites`, and
that `mètre` and `Metern` in a heading were read as kilometres. Those are mended too.

**Cost.** None.

**Test.** `test_a_trace_that_a_sweep_replaces_leaves_no_mark` and the next in `tests/workflow/test_stale_results.py`, and
`test_metres_in_another_language`.
