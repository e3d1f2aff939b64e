# Thousands of outside clients

*Continued in [a-compiled-gateway](a-compiled-gateway.md).*

## The problem

With the main job's 5,000 requests coming from the asyncio client over 2,000 connections, `continental` delivered a fifth to a quarter of what its built-in clients get.
A site took only 64 connections, and the pings of idle ones cost whole cores. We aimed at 60% of the built-in clients' rate, and **missed it**: the rate rose by two fifths, while the built-in clients got quicker too.

`benchmarks/real_clients.py` gave all the figures. These are single runs on 32 quiet cores, with at most 64 connections to a site before.

| | Before | After | Aim |
|---|---|---|---|
| Requests a wall second | 7,863 | 11,216, beside the built-in clients' 47,356 | 60% of theirs |
| The sites' CPU µs a request | 2,143 | 1,368, beside 179 | |
| The programs' | 813 | 558 | |
| p99 of a submission's answer, wall ms | 492 | 335 | 250 |
| Late uses for each 100 requests | 0.64 | 0.31 | 0.1 |
| Cores for 2,000 idle connections | 1.86 | 0.34, of which 0.05 is spent with none | 0.2 |

10,000 connections with one request each attached in 3.9 s, and got 9,970 requests a second. The table predates two changes below: the programs' `gc.freeze`, and half as many pings for idle connections.
With both, on a slightly disturbed machine, commit d7f7d0ac gave 10,237 requests a second, a p99 of 351 ms, and 0.013 late uses. Its idle connections still took 0.34 cores, so the fewer pings showed no gain.

All other figures are from `continental` at scale 0.125, with 250 connections on four cores of a busy machine. Its speed varied by half within minutes.
The relays' cost moved with it and not with our changes, so a site's cost is best read as a multiple of theirs.

## Two designs

One keeps the gateway in the site. The other moves TCP, JSON and the index to a warm process, which exchanges fixed records with the sites.
Its prototype is commit 072bf530, on the branch `prototype-warm-gateway`. It has one such process, no checks, and no index file.

| CPU µs a request, in turn | Sites | Relays | Others | Programs | Requests a second |
|---|---|---|---|---|---|
| In the site | 990; 701 | 386; 292 | 114; 75 | 352; 248 | 1,898; 2,912 |
| A warm process | 260; 368 | 236; 314 | 153; 206 | 172; 238 | 4,554; 3,311 |

**The warm process is cheaper, by about a quarter of the whole.** The same kind of work costs it far less than it costs a site, whose caches are cold at each of a request's seven visits.
But on 32 cores the prototype gave only 4,340 requests a second, used 11.7 cores, and had 7.5 late uses for each 100 requests. Every use of a pair passes through its one process while a site holds the clock.
Several such processes would probably mend that, which we did not try.

We built the first design. It was the quicker one at full size, and it keeps each promise where it is: the order among connections, lockstep and the right to serve all rest on one process reading a command and carrying it out.
The second would have to make each of those anew across two processes that can die apart. It is still the only way that we can see to 60%.

## What each step gained

| Step | Gain |
|---|---|
| The site's changes, together | From 3.4 times the relays' cost to 2.5. Three later rounds in turn gave 3.8, 3.4 and 2.9 against 3.0, 2.8 and 2.6 |
| A site with events within the limit polls in its own turns, and wakes no thread | Waking the thread was 8% of the site's samples, besides the thread's own time |
| A command is read and carried out in one visit, and a submit is answered as it is accepted | A submission's median wait fell from 150 to 101 ms, with all of the site's changes |
| Lists of the connections that have work, and of each application's | 2,000 idle connections add nothing to another's request |
| A ping is answered as it is read | An idle connection took 0.92 ms a second, and then 0.44 |
| All of a site's clients ping at the same point of a second | 0.12 |
| A connection with nothing under way pings every two seconds | Nothing that 250 connections showed. A silent site is noticed up to a second later |
| The client has a buffered protocol, plain futures, and no scan of each command's fields | From 1.13 times the relays' cost to 0.89 |
| Turns with nothing for clients stay in compiled code, and the noted pairs are kept as a set | Nothing that the noise did not hide |
| Compiling all of `gateway/` (**not kept**) | 2.07 times the relays' cost in one run, against 2.4 to 2.6 |

Compiling would take a tenth off the whole. About twenty tests of races patch the gateway's methods and limits, so they would have to load its source, and would then no longer test what ships.

What is left is flat. The interpreter has 46% of a site's samples, and the kernel 24%, a third of that for sending. The index's writes and look-ups have 2% each, and the notes of opened pairs 6%.

The watching thread is still there, for a site that has nothing due. Without it, a single client at a fixed speed would wait for the site's next event.
A command that arrives while an earlier one waits for the present now shares that one's time. That was already so whenever a pair was open. The right to serve is checked after the reading, as before.

## Late uses

We blamed the sites' queues, and were wrong. In one run, all 130 late uses came in three bursts, each at a full garbage collection of 74 to 97 ms in the program. A site waits 50 ms.
The benchmark's programs now call `gc.freeze()`, as the manual advises. That gave 0, 0.03 and 0.10 for each 100 requests in three rounds, and up to 0.8 while other work took the cores.
With it the old code had 0, 0.01 and 0.25, so this gain is the program's, and not the site's.

## Through TLS

On one host, `--listen` gave 903 requests a second beside 1,680 without. The proxy took about 500 µs a request, with asyncio's TLS and a task for each direction.
With OpenSSL on the socket, and packets passed on in the callback, it takes about 250, and the rate was 1,361. A client also moves to its site's own host, where it used to stay behind a tunnel of two threads.

Five hosts with `--listen` on 32 cores gave 4,448 requests a second, which is 43% of one host's without, where we aimed at half. A submission's p99 was 1,220 ms, and 6.9 uses for each 100 requests came late, counting those after the kill below.
A request cost the sites 1,830 µs, the relays 1,203, the programs 946, and the hosts with their proxies 1,652. On four cores, built-in clients lost as much to five hosts, so most of that is not TLS.
One host was then killed at that load. From then on the p99 of a whole request was 10.1 s, and the longest took 24.5 s. Both ends' records of every request agreed.

## Long histories

A peer's events come in the order of their cursors, since one number must be enough to resume. So a new verdict waited behind all the old ones.

| Option | Why not |
|---|---|
| Make `history=False` the default. | A program that restarts would silently miss its results. |
| A second connection for the history. | It counts against a team's limit, and the two could reach different incarnations of the site. |
| A new field in `hello`. | A site of the last release refuses the whole connection. It refuses an unknown command alone, and then sends the history as before. |

So the client sends `defer`, the site jumps to the present, and the program's own reading fetches the gap in pages. After 100,000 pairs, `benchmarks/long_history.py` had its new pair in 0.02 s with 27 MB, where the old client took 1.0 s and 111 MB.
Reading all of the history took 4.8 s and 28 MB, against 5.0 s and 111 MB.
After a million pairs, the new one still took 0.02 s and 27 MB. Reading all of that history had not ended after a minute, when we stopped it.

None of this helps a program that [follows two requests in turn](bugs/qubits-closed-while-their-program-waited.md). Its second request's leases end at both sites, whatever its own gateway does.
