# A passing I/O error ended the cluster, or went unsaid

**Found by** an outside check with a disk that fails on command.

**How it showed.** Three seconds of errors on the clock's mark, or during a `wipe`, ended the host. An error on a trace crashed its node.
Failed syncs of traces were swallowed.

**Cause.** The helpers in `files/space.py` forgave only a full disk, and the traces' sync forgave everything.

**Fix.** `is_passing` decides for all of them, and notes an I/O error in memory that the host's processes share. While such notes keep coming,
`status` and `host.log` name the error, sites refuse new requests as `disk_error` even if time stands still, and a `run` gives up after five seconds.
A line that `host.log` cannot take is written with the next. A mark whose write failed counts as the lower of its two values, since it may have arrived.

**Cost.** A cluster whose traces cannot be synced now refuses new requests.

**Tests.** `tests/cluster/test_io_errors.py`.
