# A takeover ended the survivors

**Found by** outside checks of several machines. It took a lost machine's name that no longer resolved, a closed terminal, a full
disk, or a policy file that had been edited since the start.

**Cause.** Each host executes itself again in a takeover, and any failure of that second start was fatal.

**Fix.** A host keeps the machines' last addresses in its folder, ignores a failure to say that it runs, waits for room, and
hands the sources of the user's modules over to itself.

**Cost.** A survivor with a full disk is silent until it has room. Data files that a module reads, and swapchain itself, are still
read again.

**Test.** `tests/cluster/test_surviving_a_takeover.py`.
