# An heir trusted a mirror that was gone or damaged

**Found by** a tester of the core, and by a developer who read the code. One bit was flipped in `mirrors.db`, or the file was deleted, and the
mirrored machine was only paused. Its heirs started with empty ledgers, and the same key made a second request.

**Cause.** The holder's word was fixed before its host started again. The damage came to light only afterwards, when the heir read the mirror.

**Fix.** The word is now the live state of the mirror server, and the heir asks for it again after it has read. The server also notices a file that
is deleted or replaced under it, and one that lacks its last write. It checks every row that it passes, since a wrong site number hid a row, and a
wrong first byte made a row look as if it had no sum. A file is put aside only if a plain copy of it is damaged too, since SQLite
reports a failed read as damage. A restore no longer cuts a disk back to the part of the mirror that has come so far.

**Cost.** The heir then waits for the lost machine. Each start asks the other hosts once more, and a mirror server reads its whole file when it starts. One bad row still puts the whole file aside.

**Test.** `tests/cluster/test_lost_copies.py`, `tests/cluster/test_damaged_mirror.py`, and `takeover.pml` with `-DFILES`.

**Wrong guess.** We took every row to be covered by its sum, until a test that wrote zeros over the rows restored them.
