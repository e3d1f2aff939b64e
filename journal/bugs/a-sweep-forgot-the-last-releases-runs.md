# A sweep forgot the runs of 0.4.0

**Found by** the folders of 0.4.0, as they were added to `tests/released`. No release had the bug, since it needed a later version to show.

**How it showed.** A sweep that 0.4.0 had finished made all its runs again.

**Cause.** A run is logged under a digest of its encoded scenario. For an earlier version, the scenario was rebuilt from dicts. In 0.4.0 a scenario has sixteen fields, of which `seals` is mostly unset.
MessagePack then has the long head of a map, with a count of fifteen, where a dict of fifteen gets the short head. Both decode to the same value, which hid the cause at first.

**Fix.** The earlier scenario is rebuilt from classes with that version's fields. It costs nothing.

**Test.** `test_a_sweep_goes_on_from_its_finished_runs[format7]`.
