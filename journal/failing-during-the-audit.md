# A machine that fails during the audit

**Problem.** Every fault so far had struck in the middle of the load. The audit is a tenth of a run's wall time, so one fault
in ten strikes there. Reading the code for that case gave three suspicions. The tests hold the audit up on one host, with
the lock that it takes on `run.json`, and then strike.

| Fault during the audit | What happened |
|---|---|
| A host is paused in the middle of its step | The others waited until the test gave up. TCP's keepalive did not help, since the paused machine's kernel answers it. |
| A host is killed and started again | Its new heartbeats made it look present, so the leader took the failure for a lasting one, and gave no summary. |
| A host is paused for longer than the others wait | From the code: it wakes with no recent heartbeat, takes all the others for gone, and audits alone in the scratch folder that the leader's step is using. A former leader would mix its phases with the new one's. |

| Option | Why not |
|---|---|
| A time limit on each step | A step of a long run may take minutes, so any limit is either a false alarm or a long hang. |
| Elect the leader by a majority | Two machines that are left of four must still give a summary. |
| Name each attempt, and let the leader watch the heartbeats (chosen, fb27f0c) | |

A host takes part in one attempt at a time, in a scratch folder of that name, and refuses steps and rows of any other. So
two leaders can make each other fail, but cannot mix their rows. The leader starts again whenever the machines that it
hears change. Silence counts only while the listener is awake. The mirrors already had that rule, and now share the code.

## Coming back in time

At first a host that started again during the audit was told that the run was over. Then we struck four real machines at random, about
every twelve seconds, through 18 short runs. Three of the power cuts fell in the audit. The host was back within
four seconds with its traces on its disk, yet the others waited 15 s and then left all of its record unchecked.

| Option | Why not |
|---|---|
| It joins as usual, starts its nodes, and stops at once | It would seal traces of nodes that never drained, and their open requests would look dropped. |
| It hands in its files as they are (chosen, 85d50ca) | |

That gives the audit just what `swapchain check` gets from the merged folders. An empty folder, or one whose disks are older than
the others remember, is still turned away.

**A false violation on one machine too.** Asking what such a host's folder is worth showed an older hole. Closing a run
seals the traces without a sync, and then writes `engine.json` durably. A resumed host took that file as proof that its
traces were whole. After a power cut in the following half minute they are not, and the test of that case gave 1,302 false violations.
A sync at the close would have lengthened every run for a rare case. Instead a resumed host looks for each seal, and marks a
trace that lacks it as cut short. The command also replaced the host's durable `summary.json` by an unsynced one, and `check`
ended in a traceback on an empty one (9711e01).
