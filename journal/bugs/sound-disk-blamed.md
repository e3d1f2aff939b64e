# A sound disk was said to have an input/output error

**Found by.** An outside check of the operator's tools.

**How it showed.** A busy site's file was deleted while the machine with its mirror was down. Once the write log was full,
`status` and `down` reported an input/output error.

**Cause.** The mover had only error numbers to say why a lap stays, and used `EIO` for a file that waits to be mended.

**Fix.** That state has a value of its own, and the message says that the log waits for a site's file.

**Cost.** None.

**Test.** `test_a_sound_disk_is_not_blamed_while_a_busy_sites_lost_file_awaits_its_mirror` in `tests/cluster/test_down_ends.py`,
which was an expected failure.
