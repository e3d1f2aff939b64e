# Three slips in the fixes for clients

**Found by.** An outside check of those fixes, and the test of a full disk.

**How it showed.** Events came twice if a stalled connection spoke and closed just after the client had dialled again. A program
that was late once stayed late beside another. A client found no site through `/proc/PID/root`.

**Cause.** The new link had been greeted with old cursors. Only a refusal that had waited gave a program its time again. The check
for a copied folder resolved a link that must be followed by the kernel.

**Fix.** The new link is taken only if nothing has been heard since. Every refusal gives time, for up to half a second a pair. The
path is not resolved.

**Cost.** None measured.

**Test.** `tests/client/test_dead_connections.py`, `tests/client/test_answers_in_time.py` and `tests/cluster/test_full_disk.py`.
