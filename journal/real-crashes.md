# Surviving real crashes and stops

**Problem.** `kill -9` of one relay ended every node of its host, and so did the death of the fork server, because
`PR_SET_PDEATHSIG` chained each node to it. A real SIGSTOP went unnoticed. Time-keeping that waits for every live node
with no timeout needs to know of each death and stop at once. The change is 261c07a.

**Dying with the host, but not with the parent.** `PR_SET_PDEATHSIG` follows the parent, so it had to go. A node that
watches a pipe cannot act while it is stopped. But a pipe can be told to send a signal when its other end closes
(`O_ASYNC` with `F_SETSIG`), and that signal can be SIGKILL. Each child has its own pipe, whose writing end only the host
holds. One shared pipe would save a descriptor for each node. As far as we remember, older kernels signal all readers
when any of them closes, so we did not risk it. A process group as the owner would have taken the nodes out of the
host's group, and so out of job control.

**Who hears of a stop.** Only a parent does. These were weighed on paper:

| Option | Why not |
|---|---|
| Poll `/proc` for every node | 920 reads every 10 ms. |
| `CLONE_PARENT`, so that all nodes are the host's | It needs a raw system call behind the C library's back. |
| Fork twice, or retire the server after each batch | It adds a fork to each restart, and changes the documented process tree. |
| The server sends events down a pipe | A full pipe blocks it while the host waits for it, or loses events. |

In the chosen design the servers inherit the host's signal wake-up pipe, so any SIGCHLD in any of them wakes the host,
which then asks the server which children changed. The answer is only a hint, and the host reads the state of just those
processes. That makes stale news harmless, such as the echo of the host's own SIGSTOP. After a server dies, the host is
subreaper and looks at all its children once. On the 20-node demo under `up`, on a busy machine, 100 alternating SIGSTOPs
and SIGCONTs were in the fault log after a median of 1.2 ms, and at most 2.1 ms.

**A standby, not a fork of the host.** The host has threads and has closed the nodes' ports, so it cannot make a new
server. The standby is forked from the server and holds the same ports. Losing both at once is the remaining limit.

**Cost.** We forked 920 idle children from a server with 920 sockets, seven times in turn, on four cores of a machine with a
load average near 50. Wall time was mostly noise: 0.96 to 1.75 s before, and 0.96 to 2.36 s after, with medians of 1.10
and 1.17 s. The host's own CPU time rose from about 0.10 to 0.13 s, for the pipes. We guessed that resetting the signal
handler in each child was free. It costs 50 page faults on top of 300, and no child needs it.

**The log.** A real crash is a `kill` and a real stop a `pause`, each with a negative number of its own. The auditor and
the reports already pair a fault's start and end by number, so old logs and the format stay as they are. One fixed number
for all crashes would have made a node's last, unrepaired crash look undone.

**Back-off is in wall time**, since a node can crash before the clock starts. The host never gives up on a node, because
the cause may pass. A drain stops waiting for it once the delay is over a second.

## In detail, as documented at 93af058

A real fault lasts in wall time, so while it lasts the other nodes keep the speed that they had, and a drain waits for it.
A crash or a stop is logged at the simulated time that its node had reached. The restart delay is 10 ms again once a process
has lived for 10 s. If no node of a machine can start, the run fails at once.
