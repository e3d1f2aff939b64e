# A policy that swallowed every exception was never stopped

**Found by.** An outside check of the clients and the Python interface.

**How it showed.** A loop that retried under a bare `except:` hung the run for good.

**Cause.** The watchdog raised its exception once.

**Fix.** When that exception is thrown away inside the call, it arms a trace function that raises another at the next line, which
is outside the `try`. That unwinds any depth of such loops.

**What else was tried or thought.** Raising it again and again would nearly always land inside the same `try`. A loop that keeps
every exception that it catches can be [stopped only by the kernel](c-loop-hangs-sim.md).

**Cost.** None.

**Test.** `tests/planning/test_mistakes_in_own_code.py`.
