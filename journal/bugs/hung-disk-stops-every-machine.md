# One machine's hung disk stopped the whole cluster

**Found by** an outside check of the operator's tools. There was no cut and no takeover, and `status` got no answer from that
host.

**Cause.** The host's main loop blocked in a write, while its heartbeats and its bridge went on.

**Fix.** Under `up`, a thread watches the main loop. After ten wall seconds without a turn, the heartbeats and the bridge fall
silent until the loop goes on. `status` then answers without the host's lock.

**Cost.** The others stand still for those ten seconds.

**Test.** `test_the_others_go_on_without_a_host_whose_disk_hangs` in `tests/cluster/test_staying_alive.py`.
