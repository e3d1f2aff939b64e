# Taking over a lost machine's nodes

This builds on [the majority](majority.md) and on [mirrors](mirrors.md).

**Problem.** Under `up`, a machine that died for good took its sites with it. Their accepted requests stayed open until somebody started a
host in its place. A `run` can go back to a checkpoint, but here outside clients have had answers.

## Where the nodes go

| Option, weighed on paper | Verdict |
|---|---|
| A survivor runs a second host under the lost rank | Nobody else is disturbed, and it is the tested case of an empty folder. But one disk then holds two folders and two votes, and a ledger between its two hosts has one copy. The next loss breaks a promise. |
| Running hosts adopt nodes | The places, inboxes and write slots are in shared memory from before the fork. Every one would need room to grow. |
| Only one heir starts again | It carries twice the load and sets the pace. The others' bridges would need a placement that changes, and a third of the other clients would still be interrupted, so the p99 would be the same. |
| Every host starts again with a new placement (chosen) | A host's placement stays fixed for its life, and the path is that of a blackout, which the outside check has tested most. It costs every client a reconnection. |

The keepers of [recovery](recovery.md) were not reused. Promising a generation kills the host, so a proposal that fails would stop a
cluster that was serving, and a generation has no mirrors. The fence in the TLS handshake is theirs. A host executes itself again,
so a cluster that loses nothing has no further process above its hosts.

The decision is three small fields, and the placement is a function of the list of decisions. So the list rides in each heartbeat, and an old or
empty folder needs no path of its own: it starts with the first placement, hears of a longer list, and starts again.

## The mirror must be as good as the disk

A mirror could lack the last writes for distant peers, since those peers have them. That is right when a folder really is lost. But a
takeover makes a lost folder out of a machine that may only be paused, and the rule "one old folder at a time" is the user's to keep, not ours to spend.
Pause L, and let A come back from a backup: a takeover from L would then lose the end of every ledger between the two.

So where there can be a takeover, each write waits for the mirror (`TELL_BEFORE_MIRRORING`). A takeover is then a plain crash, and any
number of machines can be taken over at once. The price is a round trip in each write, which `disk_ms` hides at the usual speeds.

The holder may itself have the one old folder (`TRUST_ANY_HOLDER`).

| Option | Verdict |
|---|---|
| Every voter copies the mirror before it accepts | Sound, and never waits, but copies the ledgers to every machine. |
| The holder is the proposer, and fences the mirror first | If the proposal fails, the fence must be lifted, and a later ballot could still decide it with stale data. |
| Decide first. An heir trusts only a holder that has run without a break since the mirror was complete, and otherwise waits for the lost machine too (chosen) | Any decision is safe, whatever the lost machine does meanwhile. A double fault waits, as it did before. |

We first had a holder vouch only once its mirror was recorded. A machine that died between the two, as it changed its mirror, could then never be
taken over. The holder now vouches as soon as it has caught up, and the model still holds.

## What the models showed

`takeover.pml` and `ballots.pml` were written before the code. We had found each guard on paper first, and the models confirmed them; neither
found a further one.

| Without | What breaks |
|---|---|
| The fence, or the lost machine's limit as the heir's first time | A confirmed write is lost, or a time is used twice. |
| A host's refusal to help until it has heard enough others (`HELP_WHILE_UNSURE`) | A backup from before the takeover and the lost machine make a majority of three, and the site runs twice. |
| Counting only such hosts towards a bare majority (`COUNT_THE_UNSURE`) | The heir learns too low a limit. |
| Leases, or waiting for them to run out | A machine that is only cut off still answers `ask`, with a past that the heir has overtaken. |

A host that starts must hear N − M + 1 others, which with three machines is both. So the survivors of three could never have started again. A
host that executes itself knows that its folder is not old, and hands that over.

We tried to do without Paxos, with one claim for each machine among the reservations. It is shorter until the claimant loses its folder:
it then cannot tell whether its claim was decided or withdrawn.

## A machine that returns

It becomes a spare: it votes and holds mirrors, and inherits first at the next takeover. Our first plan made it an ordinary host with no
nodes. No link would have tied its clock, so it would have run ahead at the highest speed, and every host that joined would have started from there.

Giving its nodes back would cost every client a second interruption, and was not built. Its traces are set aside and not audited. Joining them to
the heirs' would work only until the live audit has passed that time, and would need a proof that the folder is not an old one.

## Clients

Each host has a tunnel for the other machines' sites, so a client never needs to know where a site is. Those addresses are in a folder of their
own, because scripts find a site's machine by looking for its file in `gateways/`.

## How long it takes

All of these had four hosts on four cores of a busy machine, compiled, and are one run each.

| Network | Speed | Moved sites silent | Other sites silent | Other clients' p99, before and in all |
|---|---|---|---|---|
| `demo` | 0.3 | 6.7 s | 2.4 s | 0.6 and 2.4 s |
| `continental --scale 0.1` | 0.1 | 8.5 s | 4.5 s | 2.5 and 9.6 s |
| The same, unpaced while the ledgers reconcile | 0.1 | 7.0 s | 3.3 s | 2.3 and 8.0 s |
| `continental`, paced | 0.1 | 19.0 s | 17.8 s | 7.1 and 26.8 s |

**`continental` missed the ten seconds there.** Four were silence and two the hosts' own restart. Up to eight went on restoring and on starting 920 processes
on those four cores, and four on reconciling. We had forgotten that reconciling takes simulated time, up to 0.6 s, which the default speed
stretches tenfold. So hosts now run unpaced for twelve base timeouts after a takeover. A lease still lasts its wall time meanwhile.

## The outside check

`lost-machine` times the takeover with clients that share no code with ours, under more load than the network can carry.

| Seed | Moved sites serve after | Other clients' p99, in the 10 s before and the 20 s after |
|---|---|---|
| 1, before the hosts ran unpaced | 5.8 s | 4.7 and 6.6 s |
| 2 and 3 at once, on three cores of an overloaded machine | **11.7** and 8.9 s | 2.7 and 8.8 s; 46.9 and 13.9 s |
| 2 alone, on four cores | 6.4 s | 0.9 and 2.4 s |

In the run that missed, the decision came on time, and five seconds went by before the first site listened again. We put that down to the
cores, since the same seed alone was 5.3 s quicker; we did not profile it. Every other check held in all four.

With takeovers on, the four stories of machine faults held, and so did five runs with 19 random episodes on three to five hosts. Takeovers happened in
each of the five. Once nodes have moved, those stories no longer bring a machine back to its own nodes, so the tests keep running them with none.

What each write's wait for the mirror costs at `--speed auto` was not measured.
