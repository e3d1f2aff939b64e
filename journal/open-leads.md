# Leads that are still to be followed

Outside checks of 0.7.0 saw each of these once, or only read it in the code. None has been reproduced, so none is among the known issues yet.
Those of lost data or wrong answers come first.

## Numbers and answers

- If all sites are on one machine of three, snapshots that are put back in new containers may not make the numbers jump. Only a machine with sites leaves the sign that it keeps notes, and a jump needs two machines in doubt.
- A host that has stayed up prevents a jump even if it holds no copy of the ledger.
- `explain` ignores the prefix of a pair's identity, so one from another history draws whichever pair has its last 19 digits. `Run.explain` takes a long identity only as text.
- A `follow` or `events` iterator that has raised `TimeoutError` is finished, so a loop that goes on with it ends with no `Ended`.
- A lockstep connection that breaks for another reason than its budget goes on in silence after time has passed. One on a machine that loses its majority ends as `unreachable`, which the manual's table lacks.
- `history_lost` says that both sites have lost their disks also for a request that a restore gave up.
- A site that is dead through a `restart` skips the check of its file when it comes back, however much later.
- Two of 80 drawn networks, both stars, give 0.78 and 0.85 of the rate of 0.5.0. A small copy of `continental` with memories of two seconds and poor swaps lost 4.5% against 0.6.0.

## Hangs and leftovers

- A phase of the audit that hangs on one machine's disk may hold up a run that waits for room. The first round on a machine with a very small disk comes only once it has to wait.
- A `backup` or `restore` that is killed leaves its hidden folder for good.
- A plain start does not inspect `shards/N/`, so a damaged `faults/live.json` there gives a traceback that names no file.
- A host of 0.6.0 that was paused through `restart --without` stays silent when it wakes, until another `restart`. Between an installation and its `restart`, `backup` refuses, which the manual does not say.
- Of three `restart`s at once, one said that two sound machines did not answer.
- A client closes with no `shutdown`, so a forked child keeps the connection open at the site.
- A thousand tasks in `accept(key=...)` are all woken by every event. A site's mail never forgets an application. Tens of thousands of NetQASM `send`s in a row use up the budget.
- `frames.plain_size` counts only a file's first frame, so the sizes of rounds may be off.
- The appender can print a `BrokenPipeError` as its shard ends for a `restart`.
- `test_so_do_those_of_the_busy_site` is expected to fail, but passed in one whole run of the tests. It runs in wall time, and we have not measured the share of lost requests again.

## Not yet tried from outside

The fixes to refused gates, teams' shares, crowds in lockstep, hanging disks, killed workers of the audit, a closed output, `restart` beside a join or a drain, the planner, and the pages and metrics.
Also over 18 hosts on real cores, a memory limit by cgroup, and backups of gigabytes.
