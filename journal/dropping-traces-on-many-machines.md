# Dropping traces on many machines

**Problem.** A round of the live audit needs rows from every machine, and any machine may be lost afterwards with whatever
it kept. The options were weighed on paper.

| Option | Why not |
|---|---|
| Send all traces to one machine, and audit there | One machine's spare time would have to keep up with all the others. |
| Each machine only compresses its rows | They would still grow about as fast as the traces. |
| Leave each chain's result where it was checked | A lost machine would take results of other machines' nodes with it, and their pairs would look as if they had never opened. |
| Send each result to its node's machine (chosen) | |

So a lost machine takes with it only what its traces would have told, and the audit already allows for that. The findings
are in the checkpoint, which every host has. A host saves it only after all have synced the round's rows, so the highest
checkpoint that any host has is good for all. A host that lacks that round's rows starts its nodes afresh, with a gap.

Writing this showed a hole on one machine too. A round could audit records that a power cut then took from the trace, and
the node would write on behind the place that the audit had reached. A round now syncs the traces before its checkpoint.

## Rounds at the nodes' own priority

Rounds ran at the lowest priority, from the days when nodes had deadlines in wall time. A test of three hosts failed on
a busy machine because no round had finished. On four real machines, where some CPU time is always idle, a run of 40
simulated seconds finished only two rounds. So we tried the worst case, `run continental --drop-traces` for 40 simulated
seconds on one virtual machine of 4 cores, and sampled the size of the traces every ten seconds.

| Priority | Runs | Most room taken by traces | Audited when the run ended, of 40 s | Wall time on the one machine that ran both |
|---|---|---|---|---|
| Lowest | 2 | 1.6 GB in both, which is nearly all | 2.5 and 16 s | 126 s |
| The nodes' own (chosen, ff23683) | 3 | 0.22 to 0.30 GB | 36 to 38 s | 152 s |

The option exists to bound the disk, so it has to take the time. Priority changes no
figure per simulated second. Keeping the low priority only while a pace is held was not built: a process cannot
raise its priority again, and a machine can fall behind its pace in the middle of a round.
