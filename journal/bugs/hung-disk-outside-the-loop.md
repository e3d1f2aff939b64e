# A disk that hung during `down`, or under a spare, held up the others for good

**Found by** a tester of the core, with a stalled device. `down` never returned. With such a spare, no other host could start again.

**Cause.** A host watched its disk only in its start and in its main loop. A spare has no such loop, and the audit comes after it.

**Fix.** The thread that tries the disk also runs there. The host falls silent after 10 wall seconds, and the others go on without it.
The try now includes a sync. Without one it passed on a device that stalls, as the same tester found during a takeover.
`down` also waited only for the first host, which may be the stuck one. It now asks all, and takes another's summary if that one is stuck.

**Test.** The last two in `tests/cluster/test_surviving_a_takeover.py`.
