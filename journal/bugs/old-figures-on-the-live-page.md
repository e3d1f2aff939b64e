# The live page showed old figures as live, and no request that still waited

**Found by** an outside check in a browser.

**How it showed.** With its machine stopped, the page kept its figures for 30 s. While simulated time stood still, it kept the last rate and wait.
If requests were stuck, the waits stayed low, since only those that ended were counted.

**Cause.** The page changed its figures only when something new came. So the absence of news looked like good news.

**Fix.** Figures are withdrawn three seconds after they came, and while time stands still. Each site also publishes the identity of its oldest open request,
which contains the time of its submission. The host subtracts that from the clock, so the wait grows even while the site is idle or dead.

| Way to find the oldest request | Why not, or why |
|---|---|
| Count the open requests and the sum of their times | It is cheap, but gives only a mean, and a crash would leave the counters wrong. |
| Search at every turn | It would slow every site, whether or not anybody watches. |
| Search at fixed intervals | A site that then goes idle would show an ended request as waiting for ever. |
| Forget the oldest when it ends, and search at most every 50 simulated ms | Chosen. What is shown is always open. It can be missing for those 50 ms. |

**Tests.** `test_the_page_shows_no_old_figure_as_live` and `test_a_request_that_still_waits_shows_in_the_metrics`.
