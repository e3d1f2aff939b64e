# Getting a pair to an outside program in time

## The problem

On 12 hops a `keep` pair is open for 3.2 simulated ms. In that time the endpoint must wake, tell another process, and
hear back. All timings here are single runs on a shared, busy machine.

## What stood in the way

**Sleep that is measured in simulated time.** To save wake-ups, a busy node slept for half its shortest link's delay.
That does no harm between nodes, whose stamps hide it, but an outside client lives on the live clock. A lower speed
does not help, since the sleep stretches with the window. Now an endpoint with a client attached and an outside `keep`
request unfinished wakes for every packet and timer. On `skew12` at speed 0.25:

| Endpoint | Blocking p50 / p99 | asyncio p50 / p99 |
|---|---|---|
| Sleeps as usual | 4.2 / 9.9 ms | 3.1 / 8.6 ms |
| Wakes for everything | 2.7 / 23 ms | 1.4 / 6.4 ms |

The medians fell by 1.6 ms. The tails are probably the machine's: in the second run, 0.4% of the nodes' own
messages were late too, and in the first none.

**Neighbours that count on that sleep.** When nodes began to wake by a rota, the teleportation example stopped
finishing. Its endpoints ran at the live clock, while their neighbours held messages for a turn that was still to come.
So 2% of messages were late at *any* speed, and the pace, which slows down until few are, fell from 0.1 to 0.005. A
cluster that stays up now uses short turns with no lag, and holds nothing back from an endpoint: 0.00% late at 0.1. A
plain run keeps the thrifty rota, and takes no clients.

## Choices

- **A command is read in one turn and done in the next.** The loop reads the clock before it reads the socket. A node
  that is paused between the two would stamp a use from before the pause, and accept one that came far too late.
  The extra turn makes every stamp later than its command's arrival.
- **The default hold is the longest of 5, 2 and 1 ms that the route allows.** A fixed 5 ms refuses `skew12`. A fixed
  1 ms promises 10 ms of wall time at speed 0.1, against a p99 of 19 ms under `continental`'s load. A hold worked out
  from the speed would change with the machine's load, and with it which requests are refused.
- **The blocking client is the asyncio client on a thread.** Running a private loop inside each call would save the
  hand-over, which is about 0.15 ms for each event when idle and up to 1.4 ms at the median under load. But it fails in
  a notebook, and reads nothing while the program computes. We did not build it.
- **The receiver of a teleported state corrects afterwards.** The sender's outcome cannot cross a long route within the
  lease. For Pauli bases, measuring first and flipping the bit later gives the same result.

## The latency that was left

This is the wall time from hearing of a pair to having the result of `measure`, on `continental`. None of the 320 uses in a
row was too late.

| `--speed` | Client | p50 | p99 |
|---|---|---|---|
| 0.1 | blocking | 0.9 ms | 1.8 ms |
| 0.1 | asyncio | 0.6 ms | 1.4 ms |
| `auto` | blocking | 3.4 ms | 13 ms |
| `auto` | asyncio | 3.7 ms | 11 ms |

Each is one run of `benchmarks/client_latency.py --pairs 20` at commit 573741f, compiled, on 32 AMD EPYC cores, with the cluster started with
`--set duration_ms=1e6`.
