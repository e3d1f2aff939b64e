# One flipped bit stopped every start, or every backup

**Found by.** An outside check of the storage. Flipping each bit of the other small records found the stamp and the mark.

| The bit was in | What happened | Fix |
|---|---|---|
| A ledger's format | Every start crashed in a conversion that was not due. | Converting from format 2 can be done twice. Tables without a format, and formats above 4, are damage. |
| The format of a write log | The host exited with the advice to upgrade. | A batch whose checksum is right is of this format, so a later format must change the checksum too. |
| `disks/run` | The disks were refused as another run's. | The file has a checksum, and counts as missing if that is wrong. |
| `disks/stamp` or `mark.json` | Another epoch or time was believed. | The same. |
| A pack of a running site | Every backup waited for a mending that never began. | A reader that meets damage touches the file, so the shard checks and mends it. |

**Cause.** No checksum covered those fields, and a wrong digit is still JSON. The backup's reader told nobody what it had met.

**What failed.** At first only the reader's first look reported damage. A busy site's last write is in the log alone, so the packs are read in the second look, and the case still failed in most of its later runs.

**Cost.** The three JSON files have one more field. Those of earlier releases are read unchecked, and get it at the next start.

**Tests.** `tests/test_flipped_headers.py`, and `test_a_file_in_which_a_reader_meets_rot_is_to_be_mended`.

**Not tried.** The bits of `generation.json`, `run.json` and `log-cuts`, which have no checksum.
