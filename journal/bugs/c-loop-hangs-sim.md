# A policy that looped within C code hung `sim` and sweeps

**Found by** a review of the manual's exceptions. The manual said that "`sim` has to be killed".

**Cause.** The kernel's timer, which is the last resort against such a loop, was set only in a node's process.

**Fix.** It is set in every process that is swapchain's own: each command, each node and each worker of a sweep's own pool. The process prints its stack as it ends.
That also ends a busy loop that keeps every exception that it catches.

**Cost.** Two system calls for each call of the user's function. `sim` ends by SIGPROF, and not with status 3, since no Python code can run then.

**What is left.** The user's own Python process is never ended, and a loop that keeps its exceptions and sleeps uses too little CPU time.

We looked again for a way to stop such a loop in the user's process, and built none. The loop holds the interpreter's lock and checks no signal, so no Python code runs anywhere in the process.
Jumping out of it from a signal handler would leave the library's locks and heap in any state. That leaves another process. A fork is unsafe once Polars has threads, and a fresh
interpreter would take away `pdb` and the state that a policy keeps in the caller's process. `run_cluster` already works that way.

**Test.** `test_a_loop_that_python_cannot_stop_hangs_no_command` in `tests/cluster/test_own_code.py`. The remainder is an expected failure in `tests/planning/test_mistakes_in_own_code.py`.
