# A busy cluster never noticed a broken wire

**Found by.** Earlier work on this code, of which only the symptom was kept. We found the cause again by reading.

**How it showed.** Two machines could not call each other, and their shards did not use that wire. Neither was marked, so clients on the one could not reach sites on the other.

**Cause.** A host calls each other one now and then, and reports it after three failures in a row, which takes 5 wall seconds at least. It stopped calling, and forgot its counts, whenever the leader had not answered for half a second. On busy machines that happens more often.

**Fix.** The calls go on, and the counts stay. A failure counts only while the host has a right to serve, since otherwise the host may itself be the one that is cut off.

**Cost.** None that we could see.

**Test.** `test_busy_hosts_notice_a_broken_wire` in `tests/cluster/test_wire_watch.py`.
