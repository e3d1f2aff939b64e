# What a fault hit, without the traces

## The problem

The report found the sites that a fault had hit from the target's trace: it looked there for each two sites' last five pairs. A long run drops its traces, so
every cost in its report was unknown. Reading that code showed a second fault. A relay's trace names a circuit and not its pairs, so no fault on a relay ever hit a circuit.

| Option | Why not, or why |
|---|---|
| Keep the traces around each fault | A round does not know of a live fault that is yet to come, and with one every few seconds nothing would be dropped. |
| A route for every pair in the tables | Exact, but every run's audit would pay for it, also the many with no fault. |
| Keep only which sites crossed a target in each round | "The last five pairs" would become "any pair lately", and a detour would count as a usual route. |
| Keep the *crossings* of a fault's targets, for ten seconds around its start and its end | Chosen. |

A chain is checked only a horizon after it was planned, 7 s for `continental`. So its round already knows the faults that followed it for that long, live and real ones too. That
phase also has each segment's pair, which mends the circuits. A whole audit keeps its targets' crossings for all the run, so that sites with a pair a minute still show their routes.

With 12 faults in 40 s of `continental`, a whole audit kept 161,000 crossings in 0.8 MB, beside 34 MB for the requests and pairs.

## Reading a large run

The report used to load every request since the first fault whose cost it knew. With all costs known, that would be the whole hour. It now takes the faults of one minute at a time, and
reads only the sites that crossed their targets, from ten seconds before to ten after. If some were not served again by then, it looks eight times as far. The files are chosen by a range of identities, because times are
stored as differences and no statistics can rule them out. The first 200 faults of 93 million made-up requests take 14 CPU seconds.

The price is the look back. In a test with it cut to 400 ms, a site that had been dead for longer showed no usual route, and a second fault on that route hit three pairs of sites in place of four.
