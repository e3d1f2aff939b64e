# `link.*.*.delay_ab_ms` slowed other directions for a run folder

**Found by** an outside check of a researcher's use.

**How it showed.** The same key gave other waits for a run's folder than for its scenario's files.

**Cause.** For files, the direction is that of each row. A resolved scenario has every link in the order of its names.

**Fix.** A stored scenario refuses the key, unless both directions get one value.

**What failed.** Storing each row's direction would not help the runs that exist. Using the order of names for files too would change their results silently.

**Cost.** Such a repeat must name an end, or use the files.

**Test.** `test_a_stored_scenario_refuses_a_direction_that_only_its_files_could_give`.
