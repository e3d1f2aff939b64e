# One unreadable copy ended the heir's host

**Found by.** An outside check of the council and the copies.

**How it showed.** Reads of one `held/N.db` failed, and the ledger's owner was killed. The heir failed five times, and its host exited, which left no majority. The other holder's copy was sound.

**Cause.** An heir copies its own machine's file first, since that is quicker, and an error there ended it. A holder also tried such a file again for ever, and took no writes meanwhile.

**Fix.** The heir fetches from the others if that copy fails. A holder moves a file that cannot be read to `damaged/`, and fetches it anew. It does so only if another machine has its writes, since the error may pass.

**Cost.** After any error on a held file, the holder reads it through, at most once a second.

**Test.** `test_two_machines_go_on_though_one_cannot_read_its_copy`.

**Not changed.** An owner still waits for its own unreadable `disks/N.db`, and a start fails on it. The manual says to delete such a file.
