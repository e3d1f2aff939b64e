# A takeover made a host forget that it had lost its files

**Found by** the testers of the core and of the operator's tools, each alone. One machine lost `disks/` and `traces/` just before another was
taken over. Its sites started empty and overwrote their mirror, in silence.

**Cause.** What the host had seen of its disks was in memory, and it executes itself again in a takeover. The new one went by the notes in
`traces/`, which were gone too.

**Fix.** The time of each site's last write is handed over. A file that turns out to lack it later in the start is refused by its site, and then mended.

**What lost.** Asking the mirror for every site. A survivor would then wait for a lost machine that held its mirror.

**Test.** `test_files_that_a_survivor_loses_during_a_takeover_come_back_from_its_mirror`, with `disks and traces`.
