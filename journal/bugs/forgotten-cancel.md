# A restarted sequencer forgot a cancel

**Found by** an outside check of the ledgers, with plain kills on a live cluster.

**How it showed.** A client cancelled a request while the sequencer was down. The cancel was answered, and the request then stayed open and got more pairs.

**Cause.** A replay reads the follower's stream only as far as the sequencer's next verdict needs. A summary does not name the requests that have ended, so a
late `Void` for one of them made the replay read all of the follower's stream at once. It met the `Cancel` before the sequencer's `Request`, and dropped it.

**Fix.** What a replay finds no longer depends on the order in which it reads the two streams. It keeps every cancel until the end, and then drops those of
ended requests. Two more results depended on that order:

- If both ends had cancelled a request, the reason was that of whichever came first. Now the higher-numbered reason counts, in summaries too.
- After more than 2,048 voids in a row, the replay forgot the oldest before it had read their reports, and the sequencer voided them again. It now forgets only at its end.

**Cost.** A replay holds one number for each late cancel and each void without a report, until it is done.

**Test.** `tests/ledger/test_replay.py` draws ledgers, and restarts each end from the summary after every entry. The state, the added entries and the next summary
must equal those of a replay from the start, and the drawn truth. The older test, which compares whole `sim` runs, never met the case.

**Not chosen.** Ended requests could go into the summary. That changes a stored format, and would not help where a report was lost with both disks.
