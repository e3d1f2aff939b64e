# Nothing warned of the clock's end, and the audit's count of restarts wrapped

**Found by** an outside reading of the code for fields that are too narrow.

**How it showed.** Identities hold 2^47 microseconds. Requests past that were refused already, but `status --check` passed until then, and a `sleep` could name a later time.
The auditor kept a site's number of restarts in 16 bits. After 65,535 it no longer asked whether the site had been told of its requests' outcomes.

**Fix.** Once nine tenths of the clock are used, `status` warns and `status --check` fails. At the speed of `auto`, that leaves eight wall days. A rule by the present speed would fail a cluster at `--speed 10000` from its start, so we did not take it.
A `sleep` past the end is refused as `too_far`. The auditor has 32 bits, two bytes of which were unused and zero in its stored rows, so those read as before.

We read every other use of `Identities.take`. Chains and circuits are booked only for a start before their request's deadline, and no deadline lies past the end.

**Cost.** None.

**Tests.** `tests/faults/test_old_clusters.py`.
