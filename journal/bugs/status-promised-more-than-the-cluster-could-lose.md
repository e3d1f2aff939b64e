# `status` promised more than the cluster could lose

This corrects the `Can lose` line that came with [zones](../zones.md).

**Problem.** Six hosts in three zones were in a `run`, and one was lost with its disk. `status` then said that any two more could go. We destroyed two, and the run ended with `no machine that answers has what machine 0 had at the last checkpoint`.

**Cause.** `cluster/tolerance.py` went by how the cluster was meant to be, and not by how it was. That showed in three ways.

| Story | What it went by | What it goes by now |
|---|---|---|
| A `run` has gone back to its checkpoint. | The holders that the next checkpoint will have. | Those that have the kept one. |
| A host is started with an older hosts file, which names no zones. | That machine was in no zone, so no zone's loss took it along. | It may be in any zone. |
| A zone is lost already. | Losing it again cost nothing, so two machines of five said `Can lose  zone A`. | Only zones that have a machine left are named. |

A machine without a zone does not fail `status --check`. Zones are added host by host, and the operator waits for that check after each.

A `run` could instead copy the kept checkpoint again as it goes back. We did not build that, since the next checkpoint restores all copies, and comes within about half a minute by default.
