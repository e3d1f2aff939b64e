# `run_cluster` ran another policy than `simulate`

**Found by.** An outside check of runs' results.

**How it showed.** After `mine.LONGEST = 300` in a Python session, `simulate` with `mine.policy` delivered nothing, and `run_cluster`
580 requests a second. A file that had been edited but not reloaded did the same the other way round.

**Cause.** A function that can be imported was passed on by its name, and the host imported it afresh from its file.

**Fix.** `scenario/session_code.py` asks a fresh interpreter for the digest of the user's objects, which sweeps already use. If that is not
the session's, the run gets a copy of the function, with all that it refers to in the user's modules. If the copied code has an
`import` statement, the session's modules go along too.

**What else was tried or thought.** Refusing such a call was rejected: a dictionary that an earlier `simulate` has filled as a cache
changes the digest too, so programs that were right would have been refused. Always copying was rejected, since a run
that names a copy cannot be repeated or resumed after the session.

**Cost.** `run_cluster` with own code starts one more interpreter. A run whose modules differ from their files names a copy in its
scenario, and is refused as bad input if what the function refers to cannot be copied.

**Test.** `tests/workflow/test_session_code.py`. Six of its seven cases failed before.
