# `buy` was slow on a satellite's pass

**Found by** CI, whose test of `satellite_pass.toml` ran out of time.

**How it showed.** `buy examples/hardware/satellite_pass.toml --set duration_ms=60 --set warmup_ms=0 --wait-ms 100000` took 113 CPU seconds, and 48 under 0.5.0.

**Cause.** There were three, and the earlier note in [choosing-for-batches](../choosing-for-batches.md) had only tried the first.

1. A route whose links change is planned again for each stage, and each plan's races had the whole budget of events. One run held 25 contests. The stages now share that budget.
2. The search makes 101 runs where 0.5.0 made 83. The second of the scenario's two requests is at the edge of being admitted, so the search's path is partly chance.
   It also scales each node's use by the run's length over `duration_ms`, which here is 300 times, so it took the satellite for far fuller than full and gave it every memory. That is now capped, and it buys 196 memories in 95 runs, for 1,893.
3. Every message and every try asked the link's timeline for its values, in interpreted code that rebuilt them. The timeline now keeps the delays of each row, and the device keeps a link's values until the next row.

| | CPU seconds |
|---|---|
| 0.6.0 | 113 |
| The stages share a budget | 77 |
| The timeline keeps its delays | 58 |
| The device keeps a link's values | 49 |
| No node counts as fuller than full | 36 |
| 0.5.0 | 46 |

These were taken on a busy machine, so differences of a tenth are noise.

**A wrong guess.** We expected the races to be all of it, since they were nine tenths of an interpreted profile. After the first change they were a tenth of a compiled one.

**Cost.** A stage's choice of memories rests on shorter rehearsals. The first 20 s of the pass gave 959 pairs for 969.

**Test.** `test_the_stages_of_a_pass_share_the_events_of_a_race`.
