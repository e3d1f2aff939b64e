# A `reconnect_s` under 5 was not honoured

**Found by.** An outside reading of the clients' code.

**How it showed.** With a silent site, the client waited 5 s whatever it had been given.

**Cause.** It looked at the limit only once it dialled again.

**Fix.** It dials again after `reconnect_s` if that is shorter. With 0, which only forbids waiting for a site that is down, it still bears 5 s of silence.

**Cost.** The last try adds a second for each address.

**Test.** `test_a_short_reconnect_s_bounds_the_wait_for_a_silent_site`.
