# Showing where the pairs' grade changes

The planner confirms pairs as soon as memories last for two crossings. Each end then keeps its half for a round trip more, so a
sweep over `fade_ms` can show a fall in rate just where the memories get better. `skew12` delivers 223 ± 11 requests a second
at 50 ms and 174 ± 3 at 70 ms, over three seeds of 1.5 s. Every figure was right, and nothing said why.

| Option | Why not, or why |
|---|---|
| Fix `protocol.commit` in a sweep | The sweep would no longer show what `sim` does with the same settings. |
| Warn only when `fade_ms` is varied | Hops, delays and holds move the grade too. |
| Show the share of pairs that were confirmed, whenever it changes | Chosen. It comes from the runs themselves, whatever the key. |

The share is worked out from two counts that every release has logged, so an earlier sweep's folder shows it with no new run.

A change under 0.05 is not pointed out. In a network with routes of both grades, any setting shifts the mix a little. That limit is
a judgement and was not measured. One route among dozens can change its grade below it, so the column is always in `results.csv`.

The plot's lines are dotted across the step and not broken, since a broken line already means that clients went unserved.
