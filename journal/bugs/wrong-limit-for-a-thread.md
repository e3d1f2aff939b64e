# A thread that could not start named the wrong limit

**Found by.** An outside check of the core, with `ulimit -v`.

**How it showed.** With 1.1 GB of address space, `run demo` stopped and said to raise `ulimit -u`, which was 515,776.

**Cause and fix.** Python gives one error whether a thread lacks a process slot or room for its stack. The message now also names a limit on address space, if one is set.

**Test.** `test_a_thread_that_cannot_start_names_a_limit_on_address_space`.
