# Damage to a crashed cluster's traces was taken for a broken promise

**Found by** a developer, who had recorded it as a cost of the first checksums.

**How it showed.** After every process had been killed, one flipped bit in a swap's record gave violations under `physics`. The next `up`
and `down` then stored sums of the damaged page.

**Cause.** Traces were summed only when the nodes stopped in order.

**Fix.** A node maps `traces/N.sums`, and renews its page's sum with one store after each record. The sum says how many bytes it covers, so
it is right whenever the node dies. A trace that is shorter than its sums has a gap. The layout of a trace is unchanged.

**Cost.** Each node has one more file and mapping, and a few more instructions for each record. These sums add up words, so unlike a CRC
they miss records that have changed places within a page. The audit takes longer to check them. A kill between a record and its sum leaves
that record without one. A killed `sim` still has none.

**Tests.** The first three of `tests/cluster/test_lost_traces.py`.

**What was rejected.** Sums by the host every few seconds leave out the very last records. A sum in each record's spare bits would have
changed the format for every reader.
