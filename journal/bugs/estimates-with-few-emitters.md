# `plan` promised pairs where none came, or far too many

**Found by** an outside check of the planner.

**How it showed.** On a purified link with one emitter, `plan` said 21.8 pairs a second and none came. With one emitter at a relay, it said 41.6 for 25.6.
Of 149 drawn routes with few emitters, six were overrated by 1.3 to 1.95 times.

**Causes.** There were four.

- The rehearsal of purification let a site try on all its free memories, whatever its emitters.
- In a run, a try that awaited its herald counted against the next tick's tries, although its emitter was free. With one emitter and a little clock error, no two ticks in a row gave pairs.
- Both rehearsals slept through failed tries, so a relay's other link never had to wait for them.
- A pooled circuit was planned with more tries a tick than its links make for themselves.

We had first blamed the stock in both cases. It changed nothing.

**Fix.** The second is mended in the run, and the others in the plans. Failed tries are played only on links whose ticks work about one time in seven or more. From one in twenty on, one explored case took six times as long to plan.

`python benchmarks/plan_accuracy.py --emitters --first 20000 --routes 300` now has 213 of 214 served routes within 30%. All gave pairs, and nine in ten lie between 0.93 and 1.12.

**Cost, and what is left.** The purified link is now refused as `low_fidelity`, not `ruled_out`, although its old plan would now give 2.8 pairs a second: the bounded search misses so rare a pair.
The relay's estimate is 35.2 for 27.4. The ceiling of a whole scenario is still no bound.

**Test.** `test_and_with_few_emitters_stocks_and_purification` in `tests/planning/test_drawn_rates.py`.
