# Busy hosts never found each other

**Found by.** Starting 32 hosts on four busy cores.

**How it showed.** After 60 s each host said that most others had not shown up, though all were running.

**Cause.** Each host calls all others, hung up after 2 s, and called again 0.2 s later. Once the 992 handshakes took longer than that, every one was wasted, and the load never fell.

**Fix.** A machine that takes the call has eight times as long to answer. The short timeout stays for connecting, and for a host of a begun run that has answered before, so a loss is noticed as soon as it was.

**What else was tried or thought.** Fewer calls at once would bound the queue too, but a few paused machines would then use up all places.

**Test.** `tests/cluster/test_roll_call.py`.
