# A crowd of low priority starved beside heavier circuits

**Found by.** An outside check of the fix for [a light circuit's share](light-circuit.md), under `sim`.

**How it showed.** Three rows shared three relays. The 200 clients of priority 0.2 and a 500 ms deadline got a fifth to a quarter of their share, and 14 to 19 of
them got nothing in 7 s. Before that fix none starved, but they got three times their share, at another circuit's cost.

**Cause.** We blamed the circuits' weights, but those were right: the two circuits divided the relays as they should. The pairs went astray among the requests of one circuit.
Admission lets in only about eight light requests at a time, since more would miss their deadline. Those that it keeps out add to the circuit's weight, but the circuit's pairs went by the priorities of the admitted
requests alone. So the heavy row got the crowd's share too. With only those two rows, 0.2.0 also gave the crowd 0.41 of its share. A circuit that took too much had hidden that.

**Fix.** An open request of under a quarter of the usual priority also stands for the light requests that wait for admission at its site, up to the usual priority.
A ledger update tells the peer how many those are. On three seeds the crowd now gets 0.79 to 0.94 of its share, and none starves. With two rows it gets 1.00.

**Cost.** Both sites need the same version, as before. Nothing changes where priorities are within a factor of four.

**What failed.** Counting all who wait let light requests take the share of heavy ones that were kept out. Letting more light requests in, because they are now served sooner, cost three crowds
on one route of chains 17% of their pairs, and gave another crowd 2.6 times its share. Counting every request below the usual priority as light gave the
lightest of three crowds a third too much, which the benchmark showed and a test in `tests/faults/test_priorities.py` now does.

**What is left.** None starved in 14 such loads, but admission still keeps a light crowd with short deadlines below its share: at 0.5 to 0.6 of it on chains, and at 0.3 with requests for ten pairs. [The first is mended](a-light-crowd-on-chains.md).

**Test.** `test_a_crowd_of_low_priority_is_served_beside_heavier_circuits` in `tests/faults/test_starving_clients.py`, with the crowd at either end.
