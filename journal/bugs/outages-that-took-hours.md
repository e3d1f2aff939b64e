# An outage of simulated days took wall hours

**Found by.** An outside check of extreme values, with the preset for colour centres, where a pair takes days and a base timeout 2.5 ms.

**How it showed.** A relay that was dead for a day took five wall minutes, and a lasting cut about nine hours. The run without a fault takes five seconds.

**Cause.** Eight loops tried again every few base timeouts, however long they had failed: a link's pings, a site's probes, a ledger's updates, a sequencer's polls,
the bookings that have no route, a stock's look at its link, a restarted site's wait for its old halves to fade, and the clients that were refused as `unreachable`.

**Fix.** All eight wait for `backed_off`: their usual time, or a 1,024th of the time that they have failed if that is longer. An outage of under 1,024 base timeouts therefore
has the same traces as before. A ping from a neighbour that counts as down, such as its notice of a restart, brings the next look forward, so a node that is back serves at once.
The first attempt left out the polls. The outside case passed, since circuits served it, but timetables still stepped through every base timeout.

**Cost.** The end of a long cut or pause is noticed late by a thousandth of its length, and a refused client may be told to wait as long: 3.5 s after an hour.
A larger divisor would shorten that, and lengthen the simulation of an outage in proportion. The dead relay took 6 wall seconds and the cut 13, before the polls were changed.

**Tests.** `test_an_outage_of_a_day_takes_few_tries_and_its_end_is_soon_noticed`, for five kinds of outage and both schedulers, `test_a_relay_that_is_back_after_a_day_serves_at_once`,
and `test_a_restarted_site_that_waits_hours_for_its_halves_to_fade_seldom_looks`.
