# Planning for key took a noisy route, and too short a cut-off

**Found by** outside checks of the planner, against a closed route and against a closed form.

**How it showed.** Beside a clean route that gave 1,970 secret bits a second, opening a quick and noisy one left 29. On one relay with slow links, the default gave 0.20 bits a second where a forced cut-off gave 0.31.

**Causes.** A site that fills its route adds others, and chose among them by their time for a pair. Any pair ends a request, so the noisy route took the requests and the clean one stood idle.
For key, the usual wait of a segment is a tenth of the decay time. The race tried up to twice that and then no cut-off at all, and with slow links the best lies between.

**Fix.** For key, a route's slowness counts for each bit. A further route is added only if the pairs that the clients want, made by all the routes in proportion, would give more key. The race for key has four longer cut-offs.

**What failed.** We first refused any route whose pairs were worth under 1/1.6 of the best. That mended the case, but a network with clients enough for both routes fell from 4,293 to 2,885 bits a second. It now gives 4,329.
The two cases give 1,970 and 0.316, of a best of 0.326.

**What is left.** The first routes are ranked by memory time for a bit, whatever the demand. With few clients, a slightly noisier route cost 12% on one drawn network.

**Tests.** `test_the_default_keeps_the_rules`, for `two_routes` and `key_over_slow_links`.
