# Failed tries escaped the check of emitters, and a setback could go unlisted

**Found by.** A review of the journal's own notes.

**Failed tries.** Since they [share one record](../summing-up-failed-tries.md), the auditor could not see whether they overlapped beyond a node's emitters.
The device, which records every command and knows nothing of the bookings, now counts the tries under way, and writes a record when they are too many. A sound run's traces are unchanged.
Recording every try again would have made the ions' traces 60 times as long. The cost is one short list for each try at a node with few emitters, which was not measured.
The test is `test_the_audit_sees_failed_tries_that_lack_an_emitter`.

**Setbacks.** One was not listed if no machine that had seen it was there at the end. Hosts now report them, and [the map keeps them](a-handover-hid-a-rules-mistakes.md). The test is in `tests/cluster/test_setbacks.py`.
