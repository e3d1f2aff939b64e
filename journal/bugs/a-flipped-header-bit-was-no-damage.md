# A flipped bit in a ledger file's header stopped all sites

**Found by.** An outside check of the operator's tools.

**How it showed.** With one of some 40 bits flipped, `up` asked for an upgrade or gave a traceback, the host died later, or every
site refused as `disk_error`.

**Cause.** The check read every row, but believed the format's number, the columns' names and SQLite's mark for files that it may
not write.

**Fix.** A format that is negative or far ahead, other tables, and that mark all count as damage.

**Cost.** None.

**Test.** `test_a_flipped_bit_in_the_header_or_the_schema_is_damage` in `tests/cluster/test_foreign_files.py`.
