# `sim` could miss Ctrl-C if the policy used a native library

**Found by** a test that failed once in a full run under load: `sim` went on for four minutes after its SIGINT.

**How it showed.** With a policy that imports Polars, 3 of 500 runs never heard their one SIGINT.

**Cause.** Before each call of such a policy, the thread sent itself an exception, to clear a flag under which Python 3.11 cannot trace. A signal that came just then had its handler
run first. The exception landed in that handler, and was suppressed.
We first suspected the handler that Polars installs, the checkpoint's fork, and a signal mask left by another test. The stuck process had no signal blocked or pending.

**Fix.** The flag needs clearing only once the watchdog has stopped a call, so only then is the exception sent. That run has failed anyway, and its policy is not asked again.

**Cost.** None.

**Test.** `tests/workflow/test_signals_in_a_policy.py`, which lost its tenth signal without the fix. With it, 1,000 of 1,000 such runs stopped.
