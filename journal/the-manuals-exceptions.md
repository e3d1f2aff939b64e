# The manual's exceptions

At a64d9e7 the manual made 57 exceptions to its promises. A model that wrote none of the code held each against today's code, with the
caveats that were added since and the remainders that the journal admits. One that excuses lost data, a wrong answer, a crash or a hang is a bug.
The numbers only count the rows of that review.

## Fixed, and the excuse deleted

| | The excuse | Now |
|---|---|---|
| 2 | A pair could fall back to `leased`, and its ends' grades could differ. | [A pair keeps its grade](bugs/pair-the-other-end-never-received.md). |
| 4 | One end could use a pair after the other was refused. | [Fixed](bugs/lease-over-too-early.md). |
| 8 | `auto` chose `leased` where a confirm was dear. | It takes any confirmed plan. |
| 15 | Arrivals waited for room only until their row's end. | [They are refused, and counted](bugs/arrivals-dropped.md). |
| 17 | A forwarded command could outlive its connection. | [Fixed](bugs/refused-then-accepted.md). |
| 34 | Sites died on a full disk with small blocks. | [Fixed](bugs/full-disk-sigbus-and-silence.md). |
| 38 | A backup could lack the latest writes. | [The whole folder is backed up](bugs/writes-skipped-after-a-restore.md). |
| 54 | A large sweep's files must not be edited. | [It stops](bugs/large-sweep-mixes-edits.md). |
| 55 | `sim` had to be killed if a policy looped in C code. | [The kernel ends it](bugs/c-loop-hangs-sim.md). |
| New | A write to a `.history` file under a running site gave wrong answers. | [Fixed](bugs/torn-history.md). |
| New | A gateway's last pairs kept their plans. | [Fixed](bugs/plans-fill-memory.md). |

## Open, each with a test that is expected to fail

The tests are in `tests/cluster/test_limits_of_clusters.py` and `tests/faults/test_limits_of_runs.py`, unless a file is named.

| | What happens | Can it be fixed? |
|---|---|---|
| 11, 28 | A ledger is lost with both its disks, or with its machine and its mirror. | No. More copies only raise the number that must be lost. |
| New | A restored backup gives later positions out again. | No. Nothing in it knows what came after it. |
| 2 | On a route too long for a confirm, an end can use a pair whose result never reaches the other. | No, except by refusing the route. See [the grades](../docs/protocol.md#grades). |
| 1, 57 | A `confirmed` pair can open at one end only. | No. The last message can always be lost. |
| 5 | A crash can void a pair that opened at both ends. | Only by a sync before each opening, within the window. Not tried. |
| New | A cursor that is kept as a bare number can skip events (`test_history.py`). | [Not without breaking programs](bugs/stale-cursor.md). |
| New | `--resume` misses an edit to a file that a policy reads through a native library (`test_late_reads.py`). | Python does not hear of such reads. Its own are now recorded. |
| New | A takeover has the user's modules read their data files again. | Yes, if the handover held those files. Not tried. |
| New | `--resume` of a finished run passes with a trace that is damaged in its middle, if no machine sees all the folders. | Yes, by auditing again. Not tried. |
| New | A block-level snapshot on another machine passes for the live folder. | Not by looking at the folder, since NFS looks the same. |
| New | Two clusters of an earlier release with one scenario share an identity, and that release's folders forget a written `duration_ms` (`test_written_duration.py`). | No. It stored neither. |
| New | `accept` can miss an older request while its peer is down. | [Fixed](bugs/accept-not-oldest.md), unless the site has lost every sign of it. |
| 56 | A crafted checkpoint can create a file anywhere, through swapchain's own classes (`test_untrusted_checkpoints.py`). | Only with another format than pickle. |
| 34 | Nodes die of SIGBUS on a full disk that reserves no room, such as btrfs. The test takes the reserved room away on tmpfs. | Only without mapped traces. |
| New | A request whose own sync is the first to fail waits (`test_io_errors.py`). | [No](bugs/full-disk-sigbus-and-silence.md). |
| 55 | A loop in C code hangs the user's own Python process (`test_mistakes_in_own_code.py`). | Only by ending that process. |
| 16 | A takeover skips simulated time, which counts against deadlines. | No. The lost machine may have used that time. |
| New | A replacement with a new address never joins a `run`. | Yes, as [under `up`](bugs/replacement-new-address.md). Not tried. |
| 43 | Under tenfold overload, some clients are refused for 20 s on end. At swap success 0.5, some of `continental`'s get nothing in 10 s, which takes three minutes to run and so has no test of its own. | Probably. Not tried. |

## Not reproduced

| | The caveat | What was tried |
|---|---|---|
| 32 | `run` can differ from `sim` for messages in flight at a fault's edge. | Five scenarios with 50 faults of 0.3 ms each, four of them with jitter, gave the same waits. |
| New | On several machines, a file from a history that was given up can win. | One try on two machines kept the current history. |
| 37 | Memory grew in the one run of an hour. | That needs four machines, and was not repeated. |

The manual keeps these three.

## Limits, not bugs

| | Why |
|---|---|
| 3, 6, 10, 13, 14, 21 | They say what a promise means. A client is told no more than is true. |
| 7, 9, 22, 47, 48, 49, 52 | They are the model's assumptions or range. A request or input outside it is refused with a reason. So is a request after 4.46 simulated years. |
| 18, 20, 23, 24, 25, 29, 36, 42, 44 | They cost time, space or an even share, and lose nothing. |
| 19, 30, 31 | A checkpoint that a power cut has damaged, or that another build made, is refused, and the run can be done again with that build's results. Two damaged ledgers under `sim` were both noticed. |
| 33 | A host that has lost its log cannot know whether a fault with `when` has fired, and must not fire it twice. |
| 41 | They are blind spots of two checkers, and no behaviour of the product. |
| 53 | `import` lists all that it makes up or ignores. |
| 55 | No test can find every hidden state in a user's function. |

Rows 12, 35, 39 and 40 are the audit's, rows 45, 46, 50 and 51 the planner's, and rows 26 and 27 the takeovers'. The entries on their bugs deal with them.
