# The explorer called two finite cases endless

**Found by** the explorer, in 2 of 30,000 cases: seeds 880006879 and 880027651.

**How it showed.** Both ran for over 60 CPU seconds. Given more time they ended with no failure, after 130 and 88 s under a profiler.

**Wrong guess.** A loop in the planner, since every look at the stack found it there.

**Cause.** Both are meshes with 70 to 80 possible routes, and clients that ask for a fidelity or meet a cut-off that no route allows. Each such request has all routes tried
before it is refused. That makes millions of objects, and 78% and 59% of the samples were in Python's garbage collector. `sim` and `run` switch the collector off, but the explorer
built its simulation by another door, and left it on. So it measured a cost that no user pays.

**Fix.** The explorer runs a case without the collector too, by one function that `sim` and the scenario loader now share. The two cases take 24 and 42 CPU seconds on a busy machine.

**What is left.** At a64d9e7, which refused after trying a few routes, they took 17 and 2 s. One such refusal takes 3.7 CPU seconds, for which its site stands still; the manual says so.
`endless` is still a limit on CPU time, so a finite case can reach it.

**Cost.** None.

**Test.** The last in `tests/faults/test_explorers_checks.py`.
