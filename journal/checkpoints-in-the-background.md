# Saving while the run goes on

This changes the forking and the interval of [checkpoints](checkpoints.md). Unless it says otherwise, each figure is from four cores that other work shared, so wall times are high and CPU times say more.

**Problem.** On eight cores a checkpoint stopped `run continental` for 3.4 s, and `sim` at scale 10 for 12.6 s. We wanted 0.5 and 2.
The interval was fifty times that cost, and no trace can be dropped beyond the newest checkpoint. So at scale 10 the first came after 552 s, however full the disk was by then.

## `sim`: each process forks

Only the leader had forked, and with several jobs it has no nodes. The workers saved in place, and sent the bytes through a pipe.
Now each forks a copy, which writes its own file. The copy inherits a lock on that file, so the leader's copy can wait for it however it ends, and with no help from the processes that go on.
A receipt in shared memory tells a whole part from one whose copy was killed.

| Scale 5 on four workers, as many nodes for each as scale 10 on eight | Each hold, wall s |
|---|---|
| Before | 12.6, 9.9, 10.2, 15.8 |
| Now | 1.7, 1.1, 0.9 |

The work is moved and not saved, so the interval still counts the copies' processor time. Saving writes to every object's count of references, so a copy ends with a heap of its own. Without twice the team's memory free, the workers save in place as before.
A write to a huge page that two processes share splits it for good, so each worker asks Linux to join its pages again. We did not measure that step by itself, and it is not in the holds above.

## `run`: less in the hold

| CPU s over 920 nodes, in a later checkpoint | Before | Now |
|---|---|---|
| Saving the objects | 4.1 | 4.2 |
| Writing the file | 1.3 | 0.3 |
| Sharing pages again | 5.1 | 5.7, after the hold |
| The nodes' whole part of the hold | 11.2 | 5.1 |
| The first checkpoint's | 11.6 | 5.6 to 7.4 |

The hold fell from 6.4 wall seconds to 4.3 on those busy cores. On eight quiet cores of another machine it is 1.43 and 1.48 s, so **the target is missed**. The CPU time above would explain only 0.65 s of that, and we have not traced the rest.

- We had taken the saver for the whole cost. Nearly half was `share_pages_again`, which needs no hold. The host now asks for it a few nodes at a time. Up to 100 nodes still do it at once.
- A node wrote a draft and renamed it into another folder. No file counts without its manifest, so it now writes in place.
- A copy of each node was [tried before](checkpoints.md#forking), and took 29 CPU s on cores that are all busy. We did not try it again. Nor did we let each node save just before its next turn, since time would crawl for as long as it now stands.
- What is left is mostly 450 page faults in each node. A saver in C that counts no references of shared objects would avoid many of those, and the sharing too.

## The saver

| How the fields of compiled objects are read | CPU s for `continental` in one process |
|---|---|
| A column for each field, through its descriptor | 3.6 to 3.9 |
| A tuple for each object, through `attrgetter` | 2.3 to 2.8 |
| The same, joined into one list for each class (chosen) | 2.1 to 2.5 |

`pickle` remembers each tuple, which is why the joined list wins. Under `run` the gain is lost again to page faults, of which a later checkpoint now takes 420,000 where it took 230,000.
The long lists also take blocks of ever new sizes, and a node whose time stood still grew by up to 5 kB with each checkpoint. It now gives its free blocks back after saving, which is one cause of those faults.

## A checkpoint when the traces call for it

The audit's schedule asks for a checkpoint while a round is held up by the lack of one. It waits for 2 GB of new traces, and not for the 0.5 GB between other rounds, since a checkpoint costs the same however little it frees.

We wanted `sim` at scale 10 to run for 60 simulated seconds in 10 GB. We ran scale 1 for 29 simulated seconds, with a tenth of that limit and no regular checkpoints.

| At the peak of a round | MB at scale 1 |
|---|---|
| Traces | 330 |
| The checkpoint | 62 |
| Ledgers and results, which grow by 4 MB a simulated second | 115 |
| The audit's rows | 1,330 |

The traces are now bounded, but ten times that peak is 18 to 20 GB, so **this target is missed too**, and not because of the checkpoints. Each round keeps 490 MB of rows that wait for chains which may still be under way.
Two rounds' rows exist at once, beside 370 MB of the round's own. Those rows shrank 2.5 to 4.7 times under zlib's quickest level, which would about meet the target. That changes a stored format, and was not built.
