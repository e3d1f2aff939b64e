# Sites that relay

**Problem.** No route could pass through a site. So `import` gave each chosen node a twin, 5 km away, and every pair two more links and two more swaps.
In SeQUeNCe every router is both, and its topologies came out as different networks.

**Choice.** A third role, `both`. An endpoint already extends a relay, and a booking tells a node its place. So the protocol changed in four ways:

- a site takes a relay's role in a chain or circuit of which it is not the last node;
- it passes a broken link's report on, if the path does not start with itself;
- a peer's restart ends only the chains of which it is an end;
- a broken link to such a site clears the routes to all peers, not only to that one.

The rest was to split one question in two, in the planner and separately in the auditor: whether a node has clients, and whether routes pass through it.

Letting every site relay was weighed and left out. It would change the routes of every existing scenario, `continental` included. For the same reason
`import` still adds a twin for other formats.

**What it gave.** Two SeQUeNCe routers with 8 memories, 50 km apart, imported with the defaults and run under `sim`:

| | Hops | Pairs a simulated second | Mean fidelity |
|---|---|---|---|
| With twins | 3 | 210 | 0.960 |
| As `both` | 1 | 402 | 0.989 |

**What went wrong.** Both mistakes took "is a site" to mean "is an end of this route".

- The auditor took a segment that stopped at a relaying site for a whole pair, and blamed its unfinished purification. The explorer found that in 10 of
  its first 4,000 seeds, all under the policy that purifies at random. It looked like a fault of purification until the same networks passed with plain relays.
- `plan`'s rehearsal never swapped at such a site, and expected 0.14 pairs a second where a plain relay gave 1,706. Only trying the command showed that.

**Left as it is.** Such a node keeps a site's calendar, prices and wait after a restart. A timetable loads at most half of its memories on one link, even at
the route's end. Its own bookings and those that pass through compete only by who books first.
