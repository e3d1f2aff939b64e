# A backup's lock covered only one of a machine's logs

**Seen.** With three copies in place of the mirror, the test of a live backup through a takeover lost the requests of the lost machine's sites.

**Cause.** A backup is whole only if no write moves from a file that is copied late to one that was copied early. The lock on `disks/log-0` stopped the one
mover that a machine used to have. A mirror needed none, since it was one file that only grew. A machine now also has a log for the copies that it holds, and one for each shard that it inherits.

**First guess.** The manual could tell users to lock every log. But an inherited shard's log may appear after the backup has begun, and a spare has no `disks/log-0` at all.

**Fix.** A backup locks the machine's folder itself. Every mover shares that lock while it moves, and a holder lets its lap grow meanwhile, so other machines do not wait.
The old lock is still heeded by all of them, but only looked at before each move, since the first shard's own mover needs it too.
