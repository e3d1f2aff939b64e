# A longer file of another copy, copied over a running site's, was not noticed

**Found by.** The outside check of the fixes for restores and for lost files.

**How it showed.** The host said nothing. When the peer then lost its file, 3 of 4 confirmed requests were unknown, and the other
copy's were served.

**Cause.** `cp` keeps the inode, and the lookout asked only for a sound file that was long enough.

**Fix.** With the write log, a changed file must also hold the site's last write.

**What else was tried or thought.** The first version left this out of a file's first look, to save reading the log. The test
was quicker than that look, and failed.

**Cost.** The mover reads the write log when somebody else has changed a site's file.

**Test.** `test_a_longer_file_of_another_copy_is_noticed_if_it_is_copied_over_a_running_sites` in
`tests/cluster/test_foreign_files.py`.
