# A `sleep` began again after a reconnection

**Found by.** An outside check of the clients.

**How it showed.** A sleep of 2,000 ms took 3,800 ms when its site was killed in between.

**Cause.** The client repeated the command as it was, and the site counted from when it read it.

**Fix.** The client asks for the time, and then sleeps until a fixed end.

**Cost.** A `sleep` takes one more round trip to the site, or two if its end has passed by then.

**Test.** `test_a_sleep_keeps_its_end_through_a_restart`.
