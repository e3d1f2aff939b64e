# A crowd of hosts

**Problem.** Sixty-four idle hosts on one machine should start and stop within 20 s each, and their leader should take a quarter of a core at most. We suspected the roll call, in which each host greets every other, and the whole map that each decision carries.

## What it was

On 8 cores, 64 hosts of 667fe275 had not elected a leader after two minutes. They had used over 11 s of CPU time each, had made 58,000 TLS handshakes, and kept 2,800 connections open.

The first round of greetings was not the trouble: it is 4,032 handshakes. The trouble was all that hosts repeat for as long as they have no leader. The first election needs every member's vote within one timeout, and its five candidates had the most to read.
A backlog in a socket is no late turn, so [the timeouts did not stretch](starved-hosts.md).

| While there was no leader | For 64 hosts | Now |
|---|---|---|
| Each host reported to all five voters and to one more host, four times a second. That one cost a handshake. | 256 reports a second for each voter | After three seconds of that, once a second |
| Each called those that were missing five times a second. | Up to 315 calls a second for each host | Up to 20. A host that has started calls the others, and is called back at once. |
| Each greeted ten others a second. | | 2.5 |
| Each compared all greetings twice in every turn. | A sixth of a host's time | Only when one has changed |

| With a leader | Now |
|---|---|
| Nearly every report is news, since it says how far time has got. The leader decided anew for each, and read all reports to do so. | It gathers news for 75 ms. |
| Each such decision weighed every host for every seat. That was a third of it among 16 hosts. | It remembers the last answer. |
| Each greeting, and each turn of a host, went through all nodes to see whether its folder had been given up. | Not if the folder has nothing that could be. |
| Each message set two timers. | One for all that has arrived |

One number, `crowd` in `cluster/council/rules.py`, sets the first three paces and the gathering. It is 1 for up to 16 hosts, which therefore keep their times. The search for a lost leader's successor is as quick as before among any number, since it takes less than three seconds.

## What we left

**The first round of greetings** is still all-to-all. It takes each of 64 hosts about 0.4 s of CPU time (an estimate, at 3 ms for each end of a handshake), of the 6.5 that its start takes. It is also the only proof that each wire works, and what the rules for old and empty folders rest on.
A hub that passed greetings on would need those rules made anew for hearsay.

**Each decision still carries the whole map.** An idle cluster decides nothing, and a start takes a few dozen decisions. No profile showed their encoding or decoding. Changes in place of maps would alter the council's stored log.

## On 32 cores

Eight cores starve 64 hosts whatever they do. So the last question took a machine of 32 that ran nothing else: what do their start, their stop and their leader take?
These are single runs of `benchmarks/idle_hosts.py 64 continental`, in this order, on a shared virtual machine. The last column is the time that its hypervisor took.

| Code | Start, s | Stop, s | The leader, % of a core | Lost core-seconds |
|---|---|---|---|---|
| All of the above, the first run on that machine, with its folders on a slow disk | 34.9 | 29.4 | 38 | 530 |
| That, and the census at half its pace (20af2c7f) | 21.4 | 21.3 | 42 | 214 |
| The same | 19.1 | 19.4 | 43 | 85 |
| 667fe275 | 22.7 | 22.7 | 69 | 80 |
| All of the above, and no decision at a beat that follows one (chosen) | 19.1 | 18.9 | 55 | 38 |

So with half a core for each host, the old code did not collapse, and the changes gain about a sixth there. **The start and the stop are just within their 20 s, and the leader misses its 25%.**
A whole run takes 20 core-seconds for each host, and the 32 cores are the limit at both ends.

The leader reads and answers 256 reports and 640 heartbeats of the census a second, each over TLS and in Python. With the census halved, its main thread had three quarters of the samples, and a third of those were decisions that changed nothing.
Halving the census seems to save 12 points. We took it out again, since every site learns from the census that a lease is over, and it would not have met the target either.
A quarter of a core needs fewer messages for the leader, as from a tree of hosts that merge their heartbeats. That was not built.
