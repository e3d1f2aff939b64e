# The explorer's own client crashed a case

**Found by** the explorer, in case 8202875. It was the only failure in 10,000 new cases.

**Cause.** While a restarted site's gateway waits for the clock, the client doubles its pause each time that it is woken. The site woke it over sixty times in a fifth of a millisecond, and the time no longer fitted 64 bits.

**Fix.** The pause has a limit, far beyond any run. No check or draw has changed, and it costs nothing.

**Test.** `test_a_client_that_is_often_woken_while_its_gateway_waits_keeps_a_pause_that_fits_a_timer` in `tests/faults/test_explore.py`.
