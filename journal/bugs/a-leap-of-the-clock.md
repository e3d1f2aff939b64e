# Beside a crowd of next to no weight, light bulk got several times its share

**Found by.** The outside check of the fixes for shares.

**How it showed.** On `line8`, 20 clients of 200 pairs at priority 0.2 got up to 7.6 times their share beside 100 clients at priority 1, if 30 clients of priority 0.001 asked too.

**Cause.** We had blamed admission, but the heavy requests were let in within 22 ms. One of the crowd's pairs was served in a lull, which moved the queue's clock
by a thousand ordinary pairs. New requests start a little behind the clock, so those that came just then started before that leap. The heavy ones' successors
started after it, and waited for 2 s while the light ones' queued pairs all went first.

**Fix.** The clock remembers its longest moves. A request that would gain more than 32 pairs by starting before one starts at its end.
On eight variations of the crowd's priority, deadline and seed, the light row gets 0.98 to 1.03 of its share, where it got 1.00 to 7.64.

**What failed.** We first applied that to any request, and to any move of over 4.5 of its pairs. Heavy clients of 20 pairs then lost the lead that makes up for their
time between requests. On a circuit they got 0.82 of their share in place of 1.16, and light bulk 3.6 times its share in place of 1.7.

**Cost.** Two short lists for each queue. Nothing changes where no pair moves the clock by 32 of another's.

**Test.** `test_a_crowd_of_next_to_no_weight_leaves_the_others_their_shares` in `tests/faults/test_priorities.py`. It had picked the light row by client numbers, which
the crowd shifts, and so measured 20 heavy clients. It now picks them by size, with the same bound.
