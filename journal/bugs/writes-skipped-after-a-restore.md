# Writes were acknowledged and then skipped, after a restore

**Found by** an outside check of the operator's tools. A tester later showed the same with a deleted `mark.json`.

**How it showed.** `disks/` was put into a new folder as the manual advised, or a copy of a live folder was restored, or a clean backup
was unpacked over a crashed folder. `up` said nothing. Every later request was accepted and delivered, and was unknown after the next `down` and `up`.

**Cause.** The clock resumed from `mark.json` alone, so new writes were stamped earlier than the ledger's last. The store took a write for
its own if its number was the next and its time no earlier, and dropped all others in silence. Nothing checked that a moved lap had arrived.

**Fix.** The clock goes on after the latest time in the ledgers, traces and fault logs. A write in the log names the time of the write before
it, and so continues exactly one disk. The mover checks that each file holds a lap's last write, and keeps the lap until the host has mended the file.
A log that no file can take is kept in `damaged/`. A copy of a folder skips up to 0.1 s at random, because two copies of one backup would otherwise
restart at the same time, and their sites would take each other's `Epoch` for their own. The manual now says to back up the whole folder, and its commands are tested.

**Cost.** The write log has format 2. A log of format 1 is still read by the old rule, and a gap that this leaves is found by the check of the file.

**Tests.** The first three of `tests/cluster/test_real_disks.py`, and `tests/cluster/test_operators.py`, which draws operators' acts from a seed.

**Not taken.** A random name for each life of a disk would have had to be carried by mirrors, checkpoints and set-aside files, and would not have told
two continuations of one backup apart. The time of the write before is already in all of them.
