# A few failed reads emptied both copies of a ledger

**Found by.** An outside check of the operator's tools, on a real file system whose device failed reads for five seconds.

**How it showed.** The host called both sites' files damaged, put them aside and went on with empty ones. All 20 confirmed
requests were unknown. The files were sound.

**Cause.** The [mending of damaged files](damaged-ledger-file.md) brought it in. SQLite reports a failed read as a malformed
file, and the first failed read was taken for the end of the sound part.

**Fix.** A file that seems damaged is copied with plain reads, which raise the real error, and only that copy is judged and
salvaged. The host waits out the error, as it does for a write.

**What else was tried or thought.** Reading the file once and then asking SQLite again would leave room for a second spell of
errors between the two.

**Cost.** Mending needs room for one more copy of the file. A site whose file has a block that can never be read waits until the
file is deleted.

**Test.** `test_a_file_that_cannot_be_read_just_now_is_not_taken_for_damaged` in `tests/test_damaged_disks.py`.
