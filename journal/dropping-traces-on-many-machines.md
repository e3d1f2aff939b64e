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
