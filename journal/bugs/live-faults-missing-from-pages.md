# A comparison missed live faults, and the command to repeat a run left them out

**Found by.** An outside check of the files, sweeps and reports.

**How it showed.** Two runs differed by a `fault kill`, and the page said that no setting differed.

**Cause.** The pages read only the scenario.

**Fix.** They also read the live faults, the heals and the real crashes. The command sets the live faults, and the page names what
it cannot repeat.

**Cost.** None.

**Test.** `tests/workflow/test_true_pages.py`.
