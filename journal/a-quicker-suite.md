# Ordering the tests, and admitting them by their processes

## The problem

`.ci/run` took 21 to 33 minutes on 32 cores, and often failed late. We measured every test of 0.5.0 once, on a machine that did other work too,
so these times are longer than on a quiet one. The run was stopped after 6,088 of its 6,607 tests.

| Most processes at once | Tests | Wall seconds | CPU seconds |
|---|---|---|---|
| None but pytest's own | 4,300 | 7,104 | 2,730 |
| 1 or 2 | 936 | 8,184 | 3,369 |
| 3 to 25 | 372 | 6,409 | 2,984 |
| 26 to 50 | 418 | 10,780 | 7,701 |
| Over 50 | 100 | 6,335 | 6,010 |

That is about 12 minutes of 32 cores, so no order can do much better than that without cheaper tests. Three things were lost besides.
The tests ran in the order of their files, so one that takes five minutes could start last. The clusters came in waves, from 190 to 700
processes at once. And a test of a cluster waits for a fifth of its time or more, while its worker's core is idle.

## Options

| Option | Verdict |
|---|---|
| xdist's `load` scheduler with the longest tests first | A worker is sent its next test before it starts the present one. So a long test can wait behind another while other workers are idle. Every worker would also build most files' fixtures again. |
| A scheduler of our own, in xdist's controller | It has the same problem with the next test, and depends on xdist's internals. |
| Deal the long tests to the starts of the stretches that `worksteal` hands out | Chosen. It only reorders a list. Short tests stay with their files, at the ends of the stretches, which is what idle workers take over. |
| Markers written by hand | About 1,100 tests would need one, and nothing would notice a missing one. |
| Markers from a recorded file of costs | Chosen. A new test counts as a small cluster if it asks for a cluster's fixture. A wrong entry can only change when a test starts. |

A worker takes its test's processes from a budget of 20 for each core before it starts. We began with 32, but the load then reached 200, and a command that needs over a minute of one core ran into its limit of five. The places are locked bytes of one file, so a worker that
dies gives them back. There are five workers for four cores. No test's limits, timing, workload or seed changed, and nothing is retried.

## The build

A build is kept under the checksum of its sources, the lock file, the Python and the compiler. That saves about 100 of the 147 s of a fresh clone's set-up,
but only when the sources are the same. A cache for each C file would gain little, since mypyc's shared header changes with almost every edit.

`setup.py` counts how often each of its patches of mypyc applies, and fails on a zero. We saw it fail with a pattern that we had broken on purpose.
That would also stop a user's installation once mypy changes, so the build now asks for the one minor version that was tried.

## Patches of private code

Tests patch the package in other processes through `sitecustomize`. Python only prints an error there, and accepts an assignment to a name that is gone.
We thought of making such a process exit, but a stand-in for ssh may be another Python, and a dead node is often just what a test expects.
So the test's own process reads the patch first, and resolves every name of the package in it. None of the 121 patches that it could read was stale.
