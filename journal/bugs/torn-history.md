# A damaged history file was believed

**Found by** an outside check of the clients. With a `traces/N.history` from a live backup, a delivered key was unknown, and
sending it again made a second request.

**Cause.** The file was trusted if its mark fitted the ledger. The mark was in SQLite's log and so was new, while other pages were
old. SQLite has no checksums on pages.

**Fix.** Each write keeps a sum of all rows' checksums, seeded with the run and the site. A site that starts checks SQLite's
indexes and works the sum out again. Any difference, and any error but a full disk, has the file built again from the ledgers.

**Cost.** A restart reads the whole file once. The file's format is 2, and one of format 1 is built again. A review showed that a write under a running
site still gave wrong answers. The site now looks at the file's time of change before each use, and works the sum out again if that
is not its own. Bytes that go bad with no write at all are noticed only if SQLite raises an error, or after the next reboot.

**Test.** `tests/gateway/test_damaged_history.py` swaps each page for an older one, flips bits, and edits rows under a killed
site.
