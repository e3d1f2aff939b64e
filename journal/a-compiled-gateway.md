# A compiled gateway, and a cheaper client

## The problem

[Thousands of outside clients](thousands-of-clients.md) got 24% of the built-in clients' rate, where we wanted 60%. They lost 0.31 pairs for each 100 requests unless they called `gc.freeze()`, and after a machine's loss their p99 was 10 s.

**On a small network the rate rose by about half, and 60% is still missed.** [On 32 cores](#on-32-cores), outside clients now get 34 to 38%.
Up to that last section, all figures are from `benchmarks/real_clients.py` on four cores of a busy machine. Unless they say otherwise, the network is `generate continental --scale 0.125`, with 250 connections in one process.
The old code is commit 667fe275 at -O2, and the new is at -O1 without link-time optimisation. The programs no longer call `gc.freeze()`, with either.

## The roofline

| For each request, with the old code | Outside clients | Built-in |
|---|---|---|
| Sites, CPU µs | 1,128 | 73 |
| Relays | 421 | 128 |
| Other processes | 150 | 32 |
| Programs | 387 | |

So 60% of the built-in rate allows 390 µs for everything, which is what the programs alone took.

A request is eleven packets: eight to the programs and three from them. None can join another, since each waits for a round trip or for a program.
The sites made 10 sends, 7 receives, 10 `pwrite`s and 5 `stat`s for it. The kernel had 25% of their samples, of which TCP had 7 points and `pwrite` 3. libpython had 46%.
The kernel had 16% of the programs' samples, and the garbage collector about 10%. With nothing but their system calls, sites and programs would take about 280 µs, and the built-in run's work comes on top.
**So with today's packets and a process for each site, we put the limit on these cores at about half of the built-in rate.** Warm processes would not lift that. They leave the programs' cost and all eleven packets, and add more.

We guessed that relays cost three times as much because sites that stand still cut their turns short. They do not: a request had 6.8 relay turns against 5.1, and 2.1 site turns against 1.3.
Each turn costs twice as much. We believe, but did not show, that this is colder caches, and cores that spin while a site waits for its program.
The programs' process is busy 75 to 80% of the time, and every opened pair waits in its queue, so a cheaper client makes the sites and relays cheaper too.

## What each step gained

These are three rounds in turn. Each row includes those above it.

| | Requests a wall second | Sites, µs | Programs, µs | Late uses for each 100 |
|---|---|---|---|---|
| Before | 1,927; 2,171; 2,164 | 1,038; 913; 939 | 374; 341; 334 | 1.26; 0.86; 0.33 |
| Less work in the gateway, still interpreted, and the long hold | 2,404; 2,526; 1,953 | 797; 734; 975 | 311; 302; 391 | 0; 0; 0 |
| The gateway compiled | 2,409; 2,675; 2,482 | 713; 638; 693 | 327; 305; 318 | 0; 0; 0 |
| The new client | 3,119; 3,317; 3,041 | 582; 558; 601 | 244; 229; 256 | 0; 0; 0 |

The first three rows have the old client, so programs that are written for the protocol get those gains. In a run of its own, the compiled gateway had 18% of the built-in rate, where the old had 11%.
All of `continental`, with 2,000 connections in two processes on the same four cores, gave about 1,600 and 1,292 requests a second against the old code's 1,086. Other work shared those cores.

**Less work** was not timed part by part. A verdict is encoded once, for the index and for all connections. A request is decoded once, where it was at each of its events. The index sums its new rows in one pass, with no trigger that calls Python,
and a sieve of 4 million bits spares a new key the search of the file. The set of noted pairs is no longer built at each opening.

**Compiling** had been turned down twice, because twenty tests patch the gateway. No compiled module outside `gateway/` names its classes, so `tests/rigs/gateway/patchable.py` loads it from source beside the compiled rest, for just the tests that may patch it.
All others test what ships. One trap: mypyc makes a list of a generator expression, which in `replay.py` would have held a whole ledger.

**The client** has its own transport. One `epoll` serves all of a loop's sockets, and OpenSSL reads the socket itself, as in the proxy. The inbox and the waiters are compiled, and messages are hidden from the collector.
The blocking client shares all that, and **gained nothing**: one request at a time took it 1,490 to 2,020 µs of CPU time, against 1,550 to 1,830. Each call and each event still crosses between two threads.

| What was left at a site, after compiling | Share | Why it stays |
|---|---|---|
| Sending to clients | 12% | Unix sockets might halve it, for local Python clients only. Not tried. |
| Sleeping, waking and spinning | 13% | |
| Saving the index | 9% | Saving less often would lengthen a restart. |
| Notes of opened pairs | 9% | They are what gives a pair its verdict after a crash. |
| Carrying out commands | 8% | |

The rest is the protocol itself, and dozens of functions with 1% each.

## Late uses

A full garbage collection takes up to 100 ms, and a site waited 50. Waiting 250 ms for every pair would soon use up the budget of a program that ignores every second pair.
So a site waits 250 ms unless the application has lately let a pair go. The budget bounds both waits, as before.

We first gave the long hold only after four uses in a row. On five hosts that shared the four cores, most uses took over 50 ms to be answered, so programs never got their four, and 6 uses were late for each 100 requests.
Now an application begins with the long hold, and a late try gives it back. In one disturbed run each, those five hosts had 7.5 late uses against the old code's 46, with a kill in both.
All of `continental` on the four cores had 1.0 and 1.5 against 18. Those miss the aim of 0.1: there the programs wait over 250 ms for a core.

## Idle connections

Halving the pings had gained nothing, which pointed at something else. The watching thread of each site that had ever had a client woke ten times a second, in case the site had begun to wait for something.
It now sleeps until a socket or the site wakes it. With `continental`'s 2,000 connections, the sites took 0.135 and 0.132 cores against 0.183, of which 0.04 to 0.06 were spent with no connection.
The old code took 0.34 on 32 cores, where a wake-up costs more. The new code takes 0.11 to 0.18 there.

## After a machine's loss

The benchmark now prints what ends in each second. With five hosts and `--listen`, requests with a moved site made up the p99 of 8.7 s, and none of them ended from the second wall second to the eighth.

| Wall seconds | Goes to |
|---|---|
| 3 | `--take-over-after` |
| About 5 | The heirs' start, and the simulated time that had to pass: about 420 ms in all, at 50 to 80 a wall second |

An heir begins at the lost machine's high-water mark, which is 2 to 4 wall seconds ahead, and its sites then need simulated time to reconcile. The others hurry there, but **a cluster that is short of cores cannot hurry**, and their clients keep it so.

We also found that a host sent a client away at once if its site was out of reach, and the client then called the next host, with a TLS handshake each time. A host now keeps such a client for 0.8 s, and puts it through if the site returns.
In the third and fourth seconds, the others then ended 284 and 247 requests, against 115 and 156. **The p99 did not fall:** it was 9.1 s against 8.7, and in a disturbed pair of runs 11.3 against the old code's 9.9.

What should shorten it is to hold the others' new requests while the cluster hurries, so that the load drains and time races. We did not build that. Under built-in load it would delay outside clients for nothing, and a held submit must not block the uses behind it.
A local client, which has no proxy, still tries every 50 ms.

With TLS on five hosts, the programs took 420 to 500 µs a request, where the old client took 590 in one run. The hosts' own processes take 3,300 to 4,100 on these cores, so the share that such a cluster keeps could not be judged here.

## On 32 cores

These are single runs of commit c3bc4be2, compiled as users get it, with all of `continental`, 2,000 connections and 5,000 open requests. No answer was wrong.
The machine was shared: its virtual cores waited for real ones for about 1%, 3% and 4% of the time around the three runs.

| | First | Second | Five hosts with TLS | Aim |
|---|---|---|---|---|
| Requests a wall second | 13,624 | 10,028 | 4,672 | |
| The built-in clients' | 40,492 | 26,226 | Not run | |
| The share | 34% | 38% | | 60% |
| A submission's answer: p50, p99, wall ms | 93; 330 | 130; 387 | 291; 1,656 | A p99 of 250 |
| A whole request: p50, p99 | 258; 1,783 | 358; 2,392 | 777; 5,095 | |
| Late uses for each 100 requests | 0 | 0 | 0.021, with the kill | Under 0.1 |
| The sites' cores with idle connections, and with none | 0.107; 0.055 | 0.177; 0.068 | 0.151; 0.053 | 0.2 |
| Sites, CPU µs a request | 939 | 1,163 | 1,442 | |
| Relays | 566 | 757 | 1,308 | |
| Other processes | 39 | 52 | 1,428 | |
| Programs | 470 | 547 | 817 | |

So late uses and idle connections meet their aims, and the share and the p99 do not. The second share is the higher one only because the built-in clients lost more to the other tenants.
Commit f987f774 had given 11,216 requests a wall second, 24% and a p99 of 335 ms on another such machine. The old code did not run in turn with the new, so the gain in the rate itself is not known here.

In the first run, a built-in request cost the sites 197 µs and the relays 480, and 693 in all. An outside one cost 2,014, and 60% allows about 1,150.
The relays are not the trouble that they were on four cores: of the extra 1,320 µs, the sites have 740, the programs 470 and the relays 90.

Five hosts kept 34 to 47% of one host's rate, where we wanted half, but theirs was the most disturbed run. The hosts' other processes then cost as much as the sites, and the 2,000 connections took 19 s to attach, against 0.6.
From the kill on, the p99 was 15.8 s and the longest wait 27.4 s. It was 18.9 s for requests with a moved site, and 11.0 s for the others. Moved sites answered again from the seventh second,
and simulated time nearly stood still in the second and the tenth. We did not find the cause of that later stop.
