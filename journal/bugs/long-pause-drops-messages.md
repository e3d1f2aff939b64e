# A long pause dropped messages under `run`

**Found by** an outside check of runs' results. The traces differed from `sim`'s, and the rates were called trusted.

**Cause.** A sender dropped what a paused node's socket had no room for.

**Fix.** A sender always waits for room. The host empties the inboxes of absent nodes every 50 ms, and hands the messages over
before the node goes on or is saved.

**Cost.** The host's memory grows with what is sent to a paused node, as `sim`'s does.

**Test.** `test_a_paused_node_gets_more_messages_than_its_inbox_holds` in `tests/cluster/test_nothing_real_leaks.py`.
