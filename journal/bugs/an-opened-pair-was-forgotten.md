# A pair that had opened got no verdict after a stop or two crashes

**Found by** outside checks of clients' records: after SIGTERM to a host, a crash of both ends, or a crash of a circuit's sequencer.

**Cause.** A pair opens before any ledger has it. If both ends then lose their memory, nobody can name it. [We had thought](no-verdict-after-two-crashes.md) that only a sync in every lease could help.

**Fix.** Most such faults spare the machine. A site notes each pair in `traces/N.shown` before it tells a client, with no sync, and erases the note at the verdict.
A restarted sequencer gets the follower's notes as they reconcile. It voids each noted pair of an open request, unless the ledger has a verdict since the place that the note names.
So both ends hear one verdict, with a cursor, before the request ends.

**What stays.** The notes do not follow a site to another machine, and a power cut can take them. A pair then still lacks a verdict if the other end forgets it too, or never knew of it.
Only a replicated sync before each `opened` would close that. In simulated time it would use up the lease, and in wall time it would delay the uses of every other open pair. The Python client voids such a pair itself.

**Cost.** Two small writes to the page cache for each pair of an outside `keep` or `qubit` request.

**Tests.** `tests/gateway/test_verdicts_after_crashes.py`, of whose 72 cases 49 failed before.

**Later.** [Notes that are synced in no simulated time](../notes-in-no-time.md) closed what had stayed.
