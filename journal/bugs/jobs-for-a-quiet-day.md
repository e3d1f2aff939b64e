# `sim` took several jobs for a quiet day

**Found by.** An outside check of extreme values.

**How it showed.** A trace of 5,000 requests over a day, or clients on links that work once in a million tries, took 20 to 130 times as long by default as with `--jobs 1`.

**Cause.** Districts cross idle time in steps of a link's delay, so they help only a busy network. The estimate of the traffic counted each row of a trace as a client that
asks all the time, and knew nothing of the links' chances.

**Fix.** A trace counts for its pairs over the run's length, and a client for the part of the run in which it asks. Together they count for at most four times what their route's poorest
link can make. The same estimate shares nodes out among machines. Both cases now take as long as with one job: 3 and 6 wall seconds.

A busy grid whose relays were all dead for a day still took 10 s with one job, and was a fifth done after 70 s by default. So `sim` also leaves out the time for which a fault breaks a client's quickest route.

**Cost.** The number of jobs is chosen once, from the mean load. Clients that go round a lasting fault count for nothing, so such a run may get fewer jobs than would help.

**Test.** `test_more_jobs_are_taken_only_for_what_keeps_the_nodes_busy`.
