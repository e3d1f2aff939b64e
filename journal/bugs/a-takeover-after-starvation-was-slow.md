# A takeover after a host had been starved was slow

**Found by** a check from outside. One takeover took 29 s, after a host had been starved and a holder's files had rotted.

**How it showed.** We took the story apart with five real hosts. One was frozen for 1.1 s in every 1.2, for 8 s, and then a machine was killed. Each row is one run.

| Starved | Rotten copies | Killed | Until its site gave a pair, s |
|---|---|---|---|
| No | Yes | A follower | 4.3 |
| Until 1 s before | No | A follower | 15.1 |
| Until 1 s before | Yes | A follower | 15.3 |
| Until 1 s before | Yes | The leader, to judge by the times | 21.6 |
| Still | Yes | A follower | 24.7 |

**Cause.** Our first guess was the 30 s for which an heir awaits a holder's answer, but the rot cost nothing. The time is that of [stretched timeouts](../starved-hosts.md): 6 s for an election, 12 s for the lost machine's right to serve, and the usual rest.
The stretch also outlasted its cause. The starved host remembers its late turns for 10 s, the leader then remembered that host's word for 6 s more, and the others the leader's for another 6 s.

**Fix.** A host's word now replaces its last. In the simulator, a machine that is lost so long after the starvation is found lost after:

| Seconds after the starvation | 1 | 12 | 16 | 20 | 24 | 28 |
|---|---|---|---|---|---|---|
| A follower, before | 12.1 | 12.1 | 11.4 | 7.4 | 3.4 | 1.5 |
| A follower, now | 12.1 | 9.5 | 5.5 | 1.5 | 1.4 | 1.5 |
| The leader, before | 18.7 | 18.7 | 18.6 | 18.6 | 13.0 | 2.4 |
| The leader, now | 18.7 | 13.0 | 13.0 | 2.4 | 2.4 | 2.4 |

**What is left.** The worst case is as long as it was, because a right that has been granted must be waited out. Only the starved host needs a long right, unless the leader or its quorum is starved.
We did not build that. Hosts that share cores starve together, and the first to notice now protects the others, and a new leader would need a bound for each host in the log.

**Test.** `test_timeouts_shrink_everywhere_as_soon_as_a_starved_host_has_recovered` in `tests/council/test_stories.py`.
