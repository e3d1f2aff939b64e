# A tight deadline expired on a route that had just become idle

**Found by.** The tests of the idle route, as an expected failure.

**How it showed.** Just after eight requests had expired, one for 20 pairs in 100 ms was delivered in 2 of 24 runs. On a fresh route it was 19 of 24.

**Cause.** There were two. A route books further ahead after declines, and forgot that only with time, although the site's own chains had caused them.
That cost 10 to 23 ms, also after requests that were delivered. And an expiry began a pause, so the next request waited a round trip for a check, even
if the expired one had asked for more than any idle route could give.

**Fix.** When the last of the requests that filled a lane's routes ends, the routes forget their declines. An endless request's expiry no longer counts as a sign of a crowd.

**Cost.** Where others crowd the route too, a lone client of large requests learns that again with each request.

**What is left.** After the expiry of a request that an idle route might have served, the next one waits for the check. Nothing else tells a crowd from bad luck.

**Test.** `test_a_route_that_a_site_filled_itself_at_once_meets_a_tight_deadline` in `tests/faults/test_idle_route.py`. It replaces a case that a fresh
route failed too, by the luck of its swaps.
