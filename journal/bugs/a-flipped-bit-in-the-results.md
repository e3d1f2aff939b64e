# A flipped bit changed a run's tables

**Found by** an outside check of the researcher's tools. Of 40 flips, 30 changed a table in silence.

**Cause.** The Parquet files had no checksum.

**Fix.** Each has a CRC of its other bytes in its own metadata, so no second file must move with it. Opening a run now reads its tables once more.

**Test.** `test_damaged_results.py`.
