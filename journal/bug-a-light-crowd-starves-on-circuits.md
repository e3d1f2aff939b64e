# A crowd of low priority starves beside heavier circuits

**Found by.** An outside check of the fix for [a light circuit's share](bug-light-circuit.md), under `sim`.

**How it showed.** Three rows shared three relays. The 200 clients of priority 0.2 got 3% of the pairs for a share of 10%, and
with urgent requests beside them 81 to 141 starved in 7 s. Before that fix none starved, and they got 39%. None starves in 22 s.

**Cause.** That fix counts the requests that wait for admission in a circuit's weight. With `kept_out` set to 0 the test passes.
It fails as before without the extra pairs for those requests, the shorter first circuit, or the rule against pauses. Why the
crowd gains less by that count than the others is not known.

**Fix.** None yet. The earlier fix stays, since without it this crowd's share is further off, and a light circuit gets 15 to 22%
too little.

**Test.** The last in `tests/faults/test_starving_clients.py`, which is expected to fail.
