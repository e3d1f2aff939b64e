# A spare did not make up for an old folder

**Found by** an outside check of the folders.

**How it showed.** Of three machines, one had an old folder and one was a spare. Their start revoked every token.

**Cause.** Only a machine with nodes counted as sound, since only it has a mark of the clock that shows a copy.

**Fix.** A folder also counts if its `revoked-N` is the very file that its host made. A spare without such a file still does not, since it may be a copy from before the first token.

**Cost.** None. On a file system that keeps no time of creation, such a start still revokes.

**Test.** `test_a_spare_helps_to_make_up_for_an_old_folder_only_if_it_is_shown_to_be_no_copy`.
