# A light crowd with short deadlines got half its share on chains

**Found by.** The check of [the fix for circuits](a-light-crowd-starves-on-circuits.md).

**How it showed.** Of three rows at three relays, 200 clients of priority 0.2 and a 500 ms deadline got 0.50 to 0.77 of their share, by the directions of the rows.

**Cause.** No forecast admits so light a request, so they entered only as trials, eight at a time. Each took about 110 ms, which allows some 70 pairs a second whatever their weight.

**Fix.** Each pair of the other requests earns the crowd a part of a place, in the ratio of the priorities. Refused clients count until they are due back. The most that may be open
grows with deliveries in good time, and falls with expiries. The crowd now gets 1.00, 1.25 and 1.33 of its share, which is within 3% of what the heavy row between the same sites gets of its own.

**What failed.** Without the refused clients it got 0.65 in the first case. Without the limit on open requests, up to 1,027 expired beside large requests, where 48 had.

**Cost.** Up to 6% fewer pairs in those runs, and from 11% fewer to 20% more in 29 drawn mixes. The two sites now use more of their claim on the relays, so the third row, of other sites, gets 1.00, 0.78 and 0.71 of its share, where it got 1.17, 0.95 and 0.86.

**What is left.** That, and a crowd beside requests for many pairs, come from [a lane's claim](large-requests-crowd-a-relay.md). A light crowd that asks for several pairs at a time gets no more places.

**Test.** `test_and_gets_its_share_on_chains_too` in `tests/faults/test_starving_clients.py`.
