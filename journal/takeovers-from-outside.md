# Takeovers, moves and purified pairs, from outside

This builds on [machine faults from outside](machine-faults-from-outside.md).

**Problem.** The witness had one story of a takeover, in which the machine never returned. Its clients always went straight to a site's
machine, its clusters never audited in rounds, and its only noise was one poor link. So it could not break most of the newer promises.

## What was added, and why

| Addition | Reason |
|---|---|
| Five stories around a takeover | A random episode seldom has a fault within a second of the decision. The stories hit that second at 19 offsets. |
| `--forwarded`, and a `welcome` from every site on every machine | Nothing had gone through a host's tunnel under faults. It is an option so that the suite's runs keep their load. |
| `--drop-traces` | Rounds had not met a replaced machine while outside clients were served. |
| `purified` | It measures X, Y and Z apart, since a purified pair's errors differ by basis. With 1,800 pairs it sees an error of 0.02 to 0.04 in the fidelity, and no smaller one. |
| `slow-run` | The witness's own network has too few nodes for a move, so this story generates one. |

## What they found

| Finding | Seeds | Cause |
|---|---|---|
| The audit reported outcomes that the ledger lacked, though every client's record held | 319, 331, 334; then 361, 362, 721, 745, 753 | Rounds mishandled what a site was told again after its machine was replaced. Fixed in 474790a and 089c76c. |
| A use was refused as `lease_over`, and the other end's then succeeded, 48 ms behind | 702, `second-loss` on five hosts | The two sites shared a machine, and their only relay was on another. A refusal did not wait for a peer on the same machine. Fixed in 363fb0f. |
| A key was refused, and then accepted from a connection that its client had dropped | 304, 311, 317 | The first `submit` was still in a tunnel. No site can order two connections, so `asked_for` allows exactly that case. |
| Priorities of 1 to 3 got 1 to 1 | 701, `priorities` | It lasted for as long as an endless `keep` request of priority 1,000 shared the route. |

Two failures were the witness's own. It chose ports that some kernels hand out, so a host could not take its port back. And `slow-run`
waited for a machine to work that the manual lets rest.
