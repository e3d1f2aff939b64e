# The busiest of many hosts on shared cores is called slow

**Found by.** Outside checks with 16 to 20 hosts on four busy cores. **It is still open.**

**How it shows.** Sound hosts are marked as slow in turn, and their nodes keep moving. Nothing is lost, but `restart` and `backup` can give up.

**Cause.** Linux shares cores equally among sessions. So each host has a small slice, and a host's probe waits behind that host's own processes. The [excuse for a busy machine](../slow-machines.md#a-machine-that-is-only-busy) needs a quarter of the cores, which no host of so many gets.
We ran ten probes in sessions of their own, on four cores that others used too. One beside twelve busy processes of its own waited 57 ms, with 11% of the cores' time. Those beside one waited 2 to 4 ms, with 8%.

**Wrong guess.** We first blamed the interpreter's lock. Probes beside 0, 4 and 20 busy threads waited 27 to 30, 23 and 27 ms.

| Option, on paper | Why not |
|---|---|
| Excuse a host that gets more processor time than most | The shares differ little, and a machine that is really starved gets as much as the others, since they wait for it. |
| Divide the wait by the host's own ready processes for each core | That leaves 14 ms against 2 to 3. And a starved machine's processes are all ready too. |
| Probe from a process in a session of its own | It would miss whatever slows the host's own session or process group. |

From inside, such a host is a machine under a quota, and it does hold the others up. Hosts that each have cores of their own are not affected.

**Test.** `test_the_busiest_of_many_hosts_that_share_their_cores_is_not_slow` in `tests/cluster/test_slow_machines.py` is expected to fail.
