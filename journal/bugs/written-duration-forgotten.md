# A written `duration_ms` that equals the default was forgotten

**Found by.** An outside check of the clients and the Python interface.

**How it showed.** With a longer trace, a scenario measured 10 s and its own run folder 31 s.

**Cause.** A `Scenario` did not record that the key was written, so writing it out again dropped the key.

**Fix.** `Scenario.pinned` records it, as it does for cells that spell out their default. A sweep's digest leaves that out.

**Cost.** Folders of earlier releases do not have the record.

**Test.** `tests/scenario/test_written_duration.py`.
