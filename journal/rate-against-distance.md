# Rate against distance

## The problem

The field's standard figure took one `generate` and one sweep for each point, and a script to join the tables. The plot was 15 inches
wide, so at a column's width its text was 2 points high. Rates below are requests per simulated second, from audited `sim` runs.

## How to name the network

| Option | Why not, or why |
|---|---|
| `swapchain sweep chain` | `continental` is both a generator and a packaged scenario, and `generate grid` writes a folder called `grid`. |
| Generator keys in the scenario format | Every command would gain a second way to describe a network, and stored runs a new field. |
| `--generate chain`, with its options as keys | Chosen. A run is still keyed by its resolved scenario, so the log's format did not change. |

Each seed draws the network anew. With one draw for each setting, an interval would leave out the random skew of the links,
and the curve would have steps that no error bar explains.

A real topology has no length to vary, but it has pairs of sites. So `src` and `dst` are keys too, and the shortest fibre route goes along x.
A list of scenarios, one imported for each pair, would have taken a command for each point.

## The first curves measured the load, not the route

We first used the generator's own demand. Reading it showed one trap: past a round trip of 50 ms it asks for `measure` pairs in place of `keep`,
so the curve would change its meaning halfway. Two more showed only in the numbers.

**Too few clients.** A generated chain has 8. With links of 100 km, `nested` and two seeds:

| Clients | 8 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|
| 2 hops | 169 | 594 | 1,104 | 1,915 | 2,029 |
| 8 hops | 74 | 282 | 503 | 781 | 789 |

The default became 128. On SURFnet, its own 24 clients had put the two orders within about 7% of each other, with either ahead.

**Refusals.** With 128 clients and a swap success of 0.5, the rate fell from 270 at 4 hops to 10 at 6 (three seeds), where two more swaps explain a factor of 4.
Sites refused requests that might miss their 10 s deadline, and the memories stood idle. With links of 40 km, `nested`, six seeds and 3 s runs:

| Deadline | 6 hops | 8 hops | 10 hops | Wall time for 24 runs of 6 to 12 hops |
|---|---|---|---|---|
| 10 s (a89b95a) | 15 ± 11 | 1.9 ± 1.0 | 0.3 ± 0.3 | 1.9 s |
| 100 s | 49 ± 12 | 9.0 ± 3.9 | 0.5 ± 0.3 | 5.4 s |
| 384 s | 49 ± 12 | 7.6 ± 2.6 | 0.9 ± 0.8 | 9.7 s |
| 10,000 s | 50 ± 5 | 8.8 ± 2.5 | 1.6 ± 1.0 | 34.5 s |

A long deadline costs time, because a run drains every accepted request before its audit. We chose clients times duration, here 384 s. Sites then
refuse only where a run delivers about one pair, which is too few to measure anyway. A longer run gets a longer deadline with it.

One step remains, and is real. On 6 hops, `sequential` rose from 621 at 1,400 km to 739 at 1,800 km. All its pairs were `confirmed` at the
first length and `leased` at the second.

## Speed

Compiled, with 4 workers on a shared machine, so the times are rough.

| Sweep | First time | Again, with nothing to do |
|---|---|---|
| 4 runs of the demo | 1.4 s | 1.5 s, nearly all imports and the plot |
| 2,000 tiny runs of 100 generated chains | 11 to 14 s | 5 to 6 s |
| 20 settings of `continental` | 28 s | 4.0 to 6.1 s, and now 2.1 to 2.6 s |

Resuming worked out each setting's digest for two earlier releases, even when the log had the run under today's. It no longer does.
That made no measurable difference to the chains, whose time goes into drawing 2,000 networks again. Logging runs under the generator's
options would save that, but a changed generator would then pass old runs off as new, so we left it.

## The plot

Panels are stacked in one column, 3.4 inches wide. Fixed margins cannot fit a key of long scenario names, so the layout is now automatic.
A log axis would silently drop a rate of zero, which is the point that shows a route's reach. It is drawn on the axis's edge, with a note.
