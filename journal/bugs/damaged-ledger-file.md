# A damaged ledger file crashed its site for good

**Found by** an outside check of the operator's tools, in a `tar` of a live folder.

**How it showed.** The site crashed in a loop, or the mover did and so stopped every site's writes. A flipped bit in the newest writes, or in a mirror,
could also pass for data, since only packs had checksums.

**Cause.** Nothing told damage from other errors, and nothing mended it.

**Fix.** Batches and mirrors' rows carry sums. A host, and a site that restarts, check the whole file: SQLite's structure, each sum, and that no write or
entry is missing. The sound beginning of a damaged file becomes the disk, and the site restores the rest. The file is kept in `damaged/`. A damaged
mirror starts again empty, and its host stops vouching for it, so that no heir trusts it.

**Cost.** Ledgers and mirrors have format 3. A restart decompresses the site's whole file, though it still replays only the newest entries.

**Tests.** `tests/test_damaged_disks.py`, `tests/cluster/test_damaged_mirror.py`, and the damaged cases of `tests/cluster/test_real_disks.py`.

**What failed first.** The first check opened the file to write. Closing it then moved another file's `-wal` into a sound older file, and spoilt that.
The check now only reads, and a damaged file is tried both with and without its `-wal`.
