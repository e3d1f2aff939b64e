# A rewind during a stop left no last checkpoint

**Found by** `test_sigterm_to_all_processes_keeps_a_last_checkpoint`, once, with six runnable processes for each core. It is not fixed.

**How it showed.** All three hosts got SIGTERM and exited, and none wrote a summary or a checkpoint. The maps of hosts 1 and 2 said `stopping`, generation 2, and one loss of machine 0.
Machine 0's map was still that of generation 1. The rewind came about 1.6 s after the signal. The test had not kept the hosts' output.

**Cause, as far as the files show.** `decide` rewinds for a lost machine even while the run is stopping. The new shards are not running yet, so `LocalShard.interrupt` returns false, and
their hosts exit as if the run had not begun. We do not know why machine 0 fell silent. Either its host got no core for 1.5 s, or it took the same exit because it had yet to read its shard's `Running`.

**What to try.** A host whose shard is starting should stay while the map says `stopping`, and pass the signal on once the shard runs. A stop should also bear a longer silence, since a rewind then gains nothing.
To repeat it, pause one host's own process for 2 s as the signal is sent.
