# One machine's dead disk stopped every machine

**Found by** a tester of the core, who shut down the file system under one of three hosts. Time stood still everywhere, and the healthy sites answered nothing.

**Cause.** The sick host's main loop still turned, so its heartbeats went on and all waited for its time. One of its nodes could also die
of an I/O error from `mmap`, the only step of extending a trace that was not tried again.

**Fix.** A host whose full or failing disk has held up time for 10 wall seconds falls silent, as one with a hung disk does, and is taken over.
It does so only if the healthy machines are a majority. Hosts that share one disk would otherwise all fall silent, and `down` could not reach them.

**Cost.** A long spell of errors now costs a takeover. Until then the healthy sites still wait.

**Test.** `test_a_machine_whose_disk_has_died_is_taken_over_and_returns_as_a_spare`, and `tests/cluster/test_ailing.py`.
