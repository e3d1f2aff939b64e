# `down` blames a sound disk while a lost file awaits its mirror

**Found by** a developer, in the first test of [the bounded `down`](bug-down-waits-for-what-is-gone.md).

**How it showed.** A busy site had lost its file, and the machine with its mirror was dead. `down` said "the write log cannot be written: Input/output error".

**Cause.** A lap of the write log stays until each site's file has taken its writes, so the log fills. `cluster/writes/mover.py` reports an unusable file as `EIO`.

**Fix.** None was tried. The bug is open.

**Test.** The last in `tests/cluster/test_down_ends.py` is expected to fail. It fills the log at a moment of its choice.
