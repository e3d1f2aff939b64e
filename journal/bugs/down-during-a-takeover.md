# `down` was lost during a takeover, or ended one survivor

**Found by** an outside check of several machines. It exited with status 3 and left the cluster up, or hung.

**Cause.** The hosts close their ports and forget the request when they start again. One that was still gathering took it as an
interrupt, which left the other without a majority.

**Fix.** `down` asks again while hosts may be starting again. Such a host drains once it runs, and stops only if it still lacks a
majority after 30 wall seconds.

**Cost.** On a cluster of three machines or more that has crashed, `down` takes 15 wall seconds to say that no host answers.

**Test.** `test_down_waits_for_hosts_that_start_again_after_a_takeover` in `tests/cluster/test_staying_alive.py`.
