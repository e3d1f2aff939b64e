# The report, and drawing one pair

[Results as columns](results-as-columns.md) replaces what this says of the cache and the cost of a large report.

## The problem

A researcher wants the verdict first, figures that can go into a paper, and for an odd pair an answer to "what did
each end know, and when?". The page has to work offline, stay small on 920 nodes, and show names from strangers'
files. Timings below are from a shared 32-core machine that was about half busy, so they are rough.

## Static SVG, no script

Considered and not built: a JavaScript chart library with the data embedded, which would let the page draw any pair.
`continental` leaves 20 million records, 640 MB, so the page could hold only a sample of pairs anyway, and a paper
would need a second way to draw each figure. Matplotlib draws each once, for the page and for PDF. `continental`'s
page is 0.6 MB, and with no script its content policy can forbid everything.

What that cost:

- Importing Matplotlib and Polars takes 1.4 s of the 3 s that even a small report needs.
- Matplotlib cannot give a dot a tooltip. It can give it a link, which we turn into a title afterwards.
- It reads `$...$` in a name as mathematics, and hides a legend entry that starts with `_`, which is just how the
  importer marks a name that looked like a formula. Both have tests.

## Messages are reconstructed, not traced

Tracing every message would multiply the main job's trace for the sake of one picture. So the diagram draws
records as marks, and messages at their links' nominal delays from the record that sends them. Is that honest? A
test holds the drawn commits against the recorded ones on the 12-hop chain, under three swap orders: they agree to
2 µs. On a real cluster the gap between a line's end and its mark turned out to be useful by itself. In the first
void pair that we drew from one, the commits were 3 and 6 ms behind their lines and no fault was near: the machine
had stalled. The story now names late messages, loss and faults elsewhere as suspects when the route itself was sound.

A wrong guess: that a void pair is one that opened at one end. `amnesia` had 328 void pairs and only 144 one-sided
ones, because the ledger also gives up pairs for which it lacks an end's word. The page now gives both counts, and
lists the one-sided first.

One pair's records are found by walking the route from the end that planned it, whose number is part of the
identity. That reads 13 traces rather than 920. Only a chain that was cut short needs them all.

## The audit is most of the cost, so its tables are kept

Every figure comes from the auditor's tables, so the page cannot disagree with `check`. But auditing `continental`
takes 40 to 50 CPU seconds, and finding a pair and then drawing it would pay that twice. `tables.npz` keeps the result
under a digest of every input file's size and time.

| `continental`, 32 cores | Wall | CPU |
|---|---|---|
| Auditing | 7.7 s | 51 s |
| From `tables.npz` | 4.5 s | 6.6 s |

Reading the verdict from `summary.json` would have been simpler, but would show "held" for a folder whose traces have
since been damaged. A live cluster's tables are never kept, since its traces change through memory maps.

## A map without coordinates

Spring layouts take every pair of nodes in each step, which is 85 million pairs on a ten-times network, so none was
tried there. Pivot MDS needs 50 breadth-first searches: 0.05 s for 920 nodes and 0.14 s for 9,200, and from hops alone it
gave back the generated continent's rectangle. It puts nodes with the same neighbours on the same spot, such as all the
sites of `crash8`'s hub, so networks of up to 300 nodes are then refined by stress majorisation.

## The cache, and the cost of a large report

The first `report`, `explain` or `Run` on a folder audits it and keeps the result in `tables.npz`, about 175 bytes
for each request with one pair. That file is used only while no trace, disk or log has changed its size or time,
and may be deleted. `swapchain check` never uses it.

| Run | Requests | Page | Memory of the first report's largest process |
|---|---|---|---|
| `continental` | 257,000 | 0.6 MB | 540 MB |
| `swapchain generate continental --scale 10`, for 300 ms | 115,000 | 3.5 MB | 390 MB |

These were measured with `/usr/bin/time swapchain report` on `sim` runs, on 8 cores.
