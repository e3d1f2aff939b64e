# One host for each machine, and a nursery that only forks

[real-crashes.md](real-crashes.md) has since replaced `PR_SET_PDEATHSIG`, and [taking-turns.md](taking-turns.md) the feedback controller.

**Problem.** 920 Python processes must be up in seconds, come back within milliseconds of a fault's end, never outlive
their run, and go on when the command that started them dies. The same code should serve one machine and forty.

**Choice.** Launcher, host, nursery, nodes. A run on one machine is a run with one host, whose list of peers is empty;
there is no second code path to rot.

The host has many slow things to do at once: beats, control requests, syncing the clock's mark, the audit. Threads make
each of those a plain blocking function, but a process with threads must not fork. Two ways out were weighed on paper:

- A single-threaded host with an event loop, which forks nodes itself. Every child inherits the loop and some 1,800
  descriptors, and the authenticated line needs a blocking and an asynchronous version.
- A nursery, forked before the first thread, which does nothing but fork and reap on request. About 100 lines.

The nursery won. It reaps a child only when asked, so a process number that the host holds can never belong to a
stranger. `PR_SET_PDEATHSIG` chains host to nursery to node, and works on stopped processes, which a node watching a
pipe would not.

**Who carries out a fault.** The first idea was that the host does, by sending an order at the fault's time. But a host
wakes about a wall millisecond late, a node handles events some way behind the clock, and `crash8` needs its hub armed at
exactly 1,000 ms. So each node is given, at birth, every fault on its own links and every trap for itself, and keeps its
own alarm. Only signals are left to the host. It logs the time at which a signal had taken hold, not the planned one,
so no act of a dead node is ever later than its death.

**A speed that is far too high.** Draining ends after an allowance of simulated time. At `--speed 50` that would pass
before an overloaded machine had settled anything, and the auditor would rightly call the open requests violations. So
draining always runs under the feedback controller, and time in which nodes lag does not count.

**Telling a kill from a power cut.** After a kill the mapped traces are whole, and after a power cut they are not, yet both
leave them unsealed. Calling both "unchecked" would be safe, but would fail the audit of every cluster that was merely
killed. The boot identity alone is not enough: a snapshot or a remounted disk loses the page cache without a reboot. The
clock's mapping is the witness. It is never synced and is updated just after the synced mark, so if it is older than the
mark, the cache was lost.

**A bug that the tests found.** The first run on several hosts hung at start. The host had dropped its handle on the process
that keeps mirrors, which closed that process's channel, which is its signal to end; the endpoints then waited for a mirror
for ever. One machine could never have shown it.

## Draining and resuming

The host holds all nodes at one time, once every base timeout, and asks each whether it has anything left to do. The run ends
when no node has had anything to do at two such times in a row.

Traces are memory-mapped, so a kill loses none of them and a power cut loses what was not synced. The host tells the two apart
by the machine's boot identity and by `clock`, a copy of the high-water mark that it never syncs.
