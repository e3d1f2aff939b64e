# A loss was announced though the mirror was whole

**Found by** a tester of the core. A machine lost `disks/` while the holder of its mirror was paused and taken over. Every write came back, but `status` said that data was lost.

**Cause.** A spare reserved nothing, so it could not tell an old folder from having been away. It doubted its mirror of every machine that had gone on.

**Fix.** A spare renews its reservation as every host does, with the same limit and mirror. Its special rule is gone.

**Test.** `test_a_spare_doubts_its_mirrors_only_if_its_folder_is_old`.
