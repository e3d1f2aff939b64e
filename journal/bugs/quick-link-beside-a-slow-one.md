# A link with no delay tried every microsecond beside links of 20 ms

**Found by** the explorer, at seed 20628752, which ran for over 60 CPU seconds.

**How it showed.** Nothing was stuck. Simulated time passed, but very slowly.

**Cause.** Each link of a circuit ticked as fast as its own delay allowed. While one side's memories waited for the slow links, the other side loaded, heralded and gave up at every tick.

**Fix.** A link ticks no faster than it takes to make 128 pairs in one period of its route's slowest link, or in a memory's lifetime if that is shorter.

**Cost.** A segment may wait for under a hundredth of that period more.

**What is left.** The case now ends with no failure, but takes 62 CPU seconds with its audit, which is close to the limit. A smaller figure than 128 would cut that, but would
change ordinary routes too, and was not tried.

**Test.** `tests/faults/test_hopeless_requests.py`.
