# A rewind during a stop left no last checkpoint

**Found by** `test_sigterm_to_all_processes_keeps_a_last_checkpoint`, once, with six runnable processes for each core.

**How it showed.** All three hosts got SIGTERM and exited, and none wrote a summary or a checkpoint. The maps of hosts 1 and 2 said `stopping`, generation 2, and one loss of machine 0.
Machine 0's map was still that of generation 1. The rewind came about 1.6 s after the signal. The test had not kept the hosts' output.

**Cause.** `decide` rewound for a silent machine even while the run was stopping. The new shards were not running yet, so their hosts exited as if the run had not begun.
We do not know why machine 0 fell silent, but there are two ways, and each gives the same files when it is forced.

| Way | Fix |
|---|---|
| Its host got no core for 1.5 s. | When all hosts that are heard are stopping, a rewind can only lose work, so the leader bears 10 s of silence. A signal to one machine is still taken for a loss after 1.5 s. |
| Its host had yet to read that its shard was running, and exited at once. | A host holds a signal for up to 5 s while its shard seems to be starting, and then passes it on. |

The test now has a case for each.

**A wrong guess.** We also suspected a shard that gets the signal after time has begun to run, but before it calls itself running. A test that held it there passed without any fix,
because only the shard's main loop lets time run.

**It came back** once shards heard of each other's signals through their hosts and the leader. With ten processes for each core, a stalled host or an election could use up a shard's 5 s, or a host's 4 s without a leader.
The shards then got timers of their own, beside the leader's. Those are gone again: the map says whether all are stopping, and a host leaves only once the map has it as leaving, which the leader does not decide while it is in doubt.

**A third way, found last.** A stopped host once lost its vote, and the council's files showed that it had never reported its signal. Its loop looked for a signal, checked its folder, and looked again.
One that came in between counted as one for which the host need not stay, so it exited at once. A busy machine widens that gap, and this may have been the first cause too. Such a signal now waits for the next turn.
