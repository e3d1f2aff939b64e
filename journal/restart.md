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

We have no quiet measurement of `continental` after these. With all but the last, on 32 cores of which other machines took much, its sites were silent for 8.7 s. So the 5 s are not shown for it.

The successor could load before the stop, as a second process, which would save a further second. The old process would then have to stay behind and pass on signals and the exit status, once more for each restart. We did not build that.

## What is left

- A start needs four of five voters, and a zone may have two. We cut one zone's power just after the stop, and the other four hosts waited until hosts with empty folders took its place. Nothing was lost.
  A successor has held its folder's lock throughout, so it might count as sure. That would change the council's quorums, and needs the models first.
- The tunnel and the metrics server that `up` leaves on the launcher's machine are no hosts, and keep their version until `down`.
- Each site goes through its whole ledger as it starts, and plans its routes again. So the silence grows with the history, and with the time that a plan takes.
