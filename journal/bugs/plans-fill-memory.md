# A site grew with every new term that a client asked for

**Found by** an outside check of the clients. With a computed `min_fidelity` for each request, a site grew by 22 kB a request, to 1.9 GB in 3.5 minutes.

**Cause.** Plans are remembered by their exact terms. The planner kept 200,000 and the scheduler 20,000, which is far too many for one site. A set of circuits and its set of
timetables also refer to each other, so a node, which has no garbage collector, could never free them.

**Fix.** Both keep 512 more than the scenario's own load can need, and the scheduler breaks the cycle when it forgets.

**A second cause.** The gateway remembers its last 16,384 pairs, and each kept its request and plans. So the site still grew from 71 to 120 MB between 4,000 and 12,000
such requests. It now remembers only a pair's identity, peer and close.

**Cost.** A site whose outside clients keep using more than about 500 different terms plans them again and again.

**Test.** `tests/gateway/test_varied_terms.py`.
