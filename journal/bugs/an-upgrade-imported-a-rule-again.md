# An upgrade imported the user's rule again

**Found by** an outside check of the operator's tools.

**How it showed.** An admission rule read a table at its top. The table was edited for the next experiment, and `swapchain restart` onto a new release then served the project that had been refused. If the table was gone, no upgrade was possible.

**Cause.** A copy counted as foreign under any other version of swapchain, and was sealed again from its stored sources. Their import read each machine's files as they then were.

**Fix.** Only another version of Python makes a copy foreign. The format of copies has not changed since 0.4.0, which began to seal. A host never seals again for a new release: if the copy cannot be loaded, the check of `restart` refuses.
Commands that begin a run from an earlier release's folder try the copy first too, and fall back on the sources, with a note, only if it names something of swapchain's that has moved. So a notebook's function outlasts an upgrade as well.

**Rejected.** Sealing again and refusing if the identity differs would bar every upgrade once a table was edited or gone.

**Cost.** The names in `plugins/` that a copy refers to are now part of a stored format. Renaming one makes `restart` refuse clusters that run own code.

**Tests.** `test_a_rule_keeps_its_table_through_an_upgrade` and `test_another_release_keeps_the_copy_and_its_tables`.
