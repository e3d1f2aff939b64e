# The start, the stop and the audit, a third time

**Problem.** We wanted `run continental` in 9 s, and it took 11.2. This goes on from [the last look](the-last-seconds-of-a-command.md).
These are three runs of 667fe275 on 32 quiet cores, by `benchmarks/timeline.py`, on a day when the whole command took 13.1 to 14.1 s.

| Step | Wall s | What the cores did, in another run |
|---|---|---|
| Until the shard is being made | 0.76 to 0.88 | One or two load modules |
| Making it | 0.23 to 0.25 | One works |
| Forking and booting | 1.06 to 1.13 | 20% programs, 41% kernel, 38% idle |
| Stopping | 0.83 to 0.97 | 8% programs, 32% kernel, 60% idle |
| The audit | 1.81 to 1.84 | 43% programs, 12% kernel, 45% idle |

**No change below was timed in turn on 32 cores.** Our second series there was given the old commit twice by mistake. The figures are from four cores that other work
shared, so they show little of what a serial step costs.

One later run on 32 cores, of 22cb70a5, had all these changes, the stop that lost, and quicker nodes. It took 1.6 s to start, 0.66 to stop, 1.55 to audit and 9.5 in all.
That is less than above, but no less than 667fe275 took on its best day. So a gain is not shown, and **the target is missed**.

## The start

The command loaded Typer and all its commands, started Python anew to fix the hashes, loaded them again, and only then started the host.
Each loading took 0.14 to 0.18 s. Now `swapchain.__main__` does both first, after 0.04 s of imports. The shard was begun after 0.84, 0.82 and 1.27 s, against 1.13 and 1.21.
`sim` and the other commands that start anew save one loading.

A relay's boot takes 9.6 ms of CPU time, with 1,080 page faults: 1.8 ms until it knows who it is, 2.0 to open its trace, 1.4 to make its objects, and 4.4 to [share its pages again](sharing-pages-again.md).
We thought of remembering the snapshot's ranges, in place of reading `/proc/self/maps`. That would save 0.03 s on 32 cores, and a range that has been used again would be silently wrong. It was not built.

## The stop: a design that lost

The kernel takes 0.4 to 0.6 s to clear 800 relays away, and closing the traces then mostly waits for the disk. So d32f7b71 sent SIGKILL to the nodes that were seen to have stopped,
closed the traces at once, and reaped the nodes afterwards.

| Stopping, in turn, wall s | | | | | |
|---|---|---|---|---|---|
| Reap, then close (kept) | 1.60 | 1.62 | 1.89 | 2.59 | 2.22 |
| Close while they die | 2.40 | 2.59 | 1.47 | 2.95 | 2.83 |

The dying processes took the cores from the shard, so the closing began hardly sooner. And the 0.1 to 0.2 s of Python that reaping takes had been hidden in the waiting, and now came on top.
With idle cores it might win, but we had no figure for that, and took it out.

## The audit

Its profile is flat: no line has 3%. So we went for what each worker repeats, and for the serial end.

| Change | By itself |
|---|---|
| `np.unique` loaded `numpy.ma` in each of 32 workers. It is now loaded before they are forked. | With the next, the second phase of 5 simulated seconds went from 2.5 to 2.1 CPU s. |
| A worker writes all buckets of a table in one go, and each table has a sorted index. Every read had searched all pieces, which grows with the square of the network. | No change that we could see in the first phase |
| Rows are sorted into buckets a megabyte or two at a time, and not node by node. | The first phase went from 7.1 to 6.4 CPU s, and from 327,000 to 221,000 page faults. The later phases took some of that back: 15.1 to 14.4 in all. |
| The tables are written while the summary is made. | They had taken 0.18 and 0.08 s in turn. |
| To see whether the engine has changed the folder, only the facts and faults are read again, and not the scenario. | That look had taken 0.06 to 0.15 s under `run`. |

The whole audit of 12 simulated seconds took 4.38, 3.91 and 4.38 wall s on four busy cores, against 4.90, 4.59 and 4.17. The rows of requests and pairs were the same to the byte before and after the third change, and no check was touched.

**A wrong guess.** With 32 workers the audit seemed to take twice the CPU time of one. That was an environment without cached bytecode, in which each worker compiled `numpy.ma`.

Still serial are 0.15 s before the first phase, and about 0.3 s after the last. Tables that are written while the ledgers are still being checked would hide half of the second.
