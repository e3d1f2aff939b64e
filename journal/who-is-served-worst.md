# Who is served worst, and why

## One request in the warm-up

Sites were ranked over the whole run, by the share delivered. So two sites whose only request was refused at time 0 came before any that suffered all through the run.

| Option | Why not, or why |
|---|---|
| Rank by a lower confidence bound of the share lost | One of one still beats every pair that lost nothing, which in a healthy run is all of them. |
| Demand a least number of requests | A starved client makes few, and the number would be one more threshold. |
| Leave out requests that ended in the warm-up | A cold start's slow request, which ends just inside the window, would still lead. |
| Rank by requests submitted in the window, as the summary does | Chosen. |

That alone would hide the worst service of all. A client that is refused for good, or that waits through the whole window, submits nothing in it. So such sites get a
short list of their own below the ranking. `Run.site_pairs` keeps its columns for the whole run, and has the window's beside them.

On `continental` the new lines answered the question at once: each of the first eight had the site e0082 as an end and as the busiest node on its way.

## The table of faults

It was a box of 420 pixels that scrolled by itself. A phone and a printer draw no scroll bar, so 19 faults looked like 2, or 7. No table scrolls inside the page now.
Showing all 200 would be some 50,000 pixels on a phone, so the rest after 20 are folded under a title that counts them, and that title is printed too.

"Spans later faults" goes by time alone: they began before the slowest two sites were served again. Asking whether they also hit those sites would miss
a fault that only moved others' traffic onto their route.

## Found by looking

The test of a policy with a long name failed on a tablet's width, and the screenshot showed the cause in the old table of settings: its keys had one letter to a line.
Reading the map's code showed that it left out every node with the role `both`.
