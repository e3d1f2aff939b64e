# A site that waited for a failing disk called it full

**Found by** a test on a busy machine, and listed as a known issue.

**Cause.** The note of an I/O error lasts for 0.3 s. A site that was slower to try again took the lack of a note for a lack of room.

**Fix.** Unless the host has announced a full disk, the later of the two kinds of error decides.

**Test.** `tests/gateway/test_stalled_refusals.py`.
