# Restarting a cluster on a new package

This builds on [`up` on the council](up-on-the-council.md) and on [handovers](handovers.md).

**Problem.** Hosts of two versions refuse each other, and we want to keep it so. A cluster could therefore be upgraded only by `down` and `up`, which ends the load, waits for an audit, and needs a login or an operator on every machine.
An operator who upgraded five hosts one by one lost the majority at the third, and everything stood still for 29 s.

## Decision

`src/swapchain/cluster/restart/__init__.py` has the steps. The command checks, the council decides, and each host replaces its own program.
The successors start exactly as after a power cut of all machines, which the council's simulator and the models already cover. So the restart adds no new way to lose anything, and its own stages only make it quick and tidy.

| Question | Answer | Why |
|---|---|---|
| Who starts the new hosts? | Each host, by `execve`. | The launcher's logins do not exist under Slurm or systemd. The process keeps its id, its port and its folder's lock, so no supervisor notices, and no `up` can slip in. |
| Who drives it? | The council, from one report of one host. | A command that told each host in turn would leave two versions if it died half-way. |
| What does the check try? | The installed package loads every program of a host, reads the host's config, map and log, and plans its network. | A version number alone says nothing of a missing library or a later format. |
| How do the shards end? | They stand at one time, and are then killed. | Closing them in order would add the closing of every trace and ledger to the silence. Their next start recovers the files, as after a handover. |
| What if time cannot get there? | After a second the shards are ended anyway. | A client in lockstep could otherwise prevent every upgrade. |

Each shard logs the gap as a pause that nobody injected. Without that, a summary called its rates trusted although two restarts had raised the p99 wait to 363 ms.

The hosts wait until the map has all shards as away. Otherwise the successors' leader would have to wait 1.5 s for the old hosts' rights to run out.

## Stories that shaped it

We found the last of these in the simulator, and the others by reading. Each has a test.

- **One machine has rebooted into the new package.** Its host is turned away, and `restart` would refuse to go on without it, so neither could move. Hence `--without`, which the host's message names.
- **That machine was stopped in order, and so has kept its seat.** A start of all needs all of three voters, so the restart would have stopped the cluster until somebody started it. Voters that are away now lose their seats first.
- **The first machine has the odd version.** The first host's command used to be right whenever nobody was in touch with a leader, so that host turned all the others away, and they exited. Among hosts of a cluster that has served, no version now wins unless it has a leader. We first let the larger side win, but two old hosts of four then turned the new ones away, and nothing could start. Nor does a host give way to the first while it reaches one that is at work.
- **A host misses the decision.** The successors do not let it into their council, and three machines need it. It now finds the decision in their greetings. If a later release's greeting cannot be read, the command finishes the job when it is given again.
- **A machine dies before the stop.** Two of three would go on serving, but could not start again. So the restart is called off.
- **A machine is cut off just after the order.** At first any old host without a leader obeyed the command directly. This one then changed its version alone, while the others called the restart off. Hosts now do that only if the command has found two versions.
- **`down` reaches successors that have no shards yet.** Each ended at once, as any host does that has no nodes, so the cluster stopped without a drain or an audit. An outside check found this. For its first minute, a successor now waits for its shards.

The council's simulator gives the command while hosts crash, freeze and are cut off. It checks that two versions never serve at once, that no decision is lost, and that giving the command again finishes the upgrade.

## A zone that is lost in the middle

A start needs four of five voters, because one folder may be an old one, and a zone may have two. We cut one zone's power just after the stop, and the other four hosts waited until hosts with empty folders took its place.

| Option | Verdict |
|---|---|
| Other voters for the time of the restart | On paper, no council in three zones can start without one: three need all, four need three, and five need four. |
| The successor keeps its predecessor's life | A life also names terms, rights and shards, and the restart's own stages go by its change. |
| The successor counts as sure while the log names either life | On paper, the entry that names the new lives could not be committed unless they counted at once. Then a host that had been replaced while it was paused could count too, without its replacement's promises. |
| A life and a *name*, which the successor inherits | Chosen. Only the seats and the quorums go by names. To them, a successor is a host that has been paused and has stepped down. |

The lock on the folder does not keep `cp` out, so the predecessor also leaves the checksum of its last save. With another one the successor starts as after a power cut. Spin and the simulator both lose a decision without that check.
With it, 4,500 schedules with over 9,000 successions passed. The successors also begin no new era, so their leader need not wait for a review.

## What it costs

We wanted at most 5 s of silence. `benchmarks/upgrade.py` gave these for the first version, in one run each.

| Cluster | Cores | Longest silence, wall seconds |
|---|---|---|
| Three hosts of `demo` | Four busy ones | 3.3 and 4.0 |
| Five hosts of `demo` | Four busy ones | 5.7 and 6.2 |
| One host of `continental` at scale 0.15 | Four busy ones | 3.9 and 5.5 |
| Five hosts of `continental` at its peak | 32 quiet ones | 6.2 |

In the quicker run of the third row, the shards took 0.15 s to end, the host 0.9 s to load, and its shard 0.4 s more. The ledgers and traces took 0.5 s, the nodes' start 0.7 s, and the sites' reconciling about 1 s.
We had guessed that placing and planning would cost seconds. For `continental` they take 0.18 s of processor time.

| Change | Gain by itself, on four busy cores |
|---|---|
| A host no longer imports a shard's modules. | About 0.2 s. |
| A successor starts its shard's process before it loads its own modules. The shard is sent its descriptors later. | 0.3 to 0.5 s. |
| The shard leaves the check of the ledgers to the sites, which each make it anyway. | 0.22 s for each 85,000 requests that the machine has ever served. |
| The traces are sealed side by side. | From 0.85 to 0.3 s, for 184 nodes. |
| The machines hurry through the reconciling, as after a takeover. | About 0.4 s at scale 0.15, and nothing on `demo`. |

### With `continental` at its peak

After those changes we timed each step on 32 quiet cores, with five hosts that share one disk. The sites were silent for 6.5 s when each host had six cores of its own, and for 8.6 s when all shared all.
These are the wall seconds from the end of the shards until the last host had finished each step, with six cores each.

| Step | Before |
|---|---|
| The old hosts have ended | 0.37 |
| The command line has loaded | 0.95 |
| The folder is inspected and synced | 1.18 |
| The host has loaded, and read its folder | 1.43 |
| It has weighed the network, and there is a leader | 1.91 |
| The shard has taken in the write log | 2.65 |
| It has heard the holders | 3.26 |
| The traces are sealed | 3.90 |
| The sites have opened their ledgers | 5.06 |
| They have planned, and all shards serve | 5.44 |
| They have reconciled, and answer | 6.5 |

We had expected loading to be most of it. It is a quarter, and much of the rest was work that guards against a folder which somebody else has had. A successor's folder has been in use throughout.

With two hosts at scale 0.2 on two cores each, all but the fourth of these changes together took the longest silence from 6.5 s to 5.7 and 4.7, in one run before and two after.

| Change | What it took before |
|---|---|
| The probe inspects the folder, and nobody syncs it. | 0.2 to 0.5 s |
| A successor weighs the network, and loads NumPy, six seconds later or when it first needs to. | 0.3 s, and 0.15 s for NumPy |
| The shard does not look through the write log for writes of another history. | About 0.1 s, on four cores |
| A trace that goes on keeps its unused room, so the file system frees nothing. | Sealing took 0.2 to 1.6 s, and still takes about 0.4 |
| Sites plan first, and the appender starts before the relays are forked. Each site waited for that to confirm its last write, and only then read its ledger and planned. This helps a takeover too. | About 0.5 s. With two cores a host there was no gain, since they are busy throughout. |
| A site does not go through its whole file. Every read is checked anyway, as it would have been without a restart. | Nothing that we could measure: with 841,000 requests on `line8` the silence was 1.3 s either way. It was the only step that grew with the history. |

With all of them, commit d8f99a77 gave 4.9 s on the quiet machine with six cores a host, in one run, and 4.6 for the median site. There was a leader after 1.24 s, the traces were sealed after 2.76, and all served after 3.91. Shared cores were not measured again.

The successor could load before the stop, as a second process, which would save about 0.8 s more. The old process would then have to stay behind and pass on signals and the exit status, once more for each restart. We did not build that.

## A real change of version

Three hosts of `continental` at scale 0.15 ran a compiled install of commit 667fe275, with the built-in load and twelve clients. We replaced the package by a later build with another version number, other messages in the council and another mover, and gave `restart`.
All 600 requests of the clients were delivered alike at both ends, and the audit was clean.

`benchmarks/mixed_failures.py` takes six hosts in three zones through restarts, lost zones, slow machines and mixtures of those, with a team's clients on `--listen`.
In two runs, 14 steps lost nothing of 4,953 requests, no revoked token came back, and the audits found no broken promise. Five of those steps lost a zone up to 5 s into a restart.

## What is left

- The tunnel and the metrics server that `up` leaves on the launcher's machine are no hosts, and keep their version until `down`.
- Each site plans its routes again, so the silence grows with the time that a plan takes. With `examples/purification/line12.toml` it was 1.7 s, where `line8` has 1.3. The probe could hand over its plans for the built-in load, but it does not know those of outside clients.
- The probe does not read the write logs, as a successor does. A build that could not would pass it, and its hosts would all end.
