# Machines with unconnected parts of a network drifted apart in time

Outside checks of several machines found that a short pause of an idle machine silenced a busy one's sites for minutes, and
that a takeover expired a request with 600 simulated seconds left.

Only links tied the machines' clocks together. One with only idle parts ran at 20 while a busy one ran at 1. A renewed grant
made the busy one wait for the other's time, and a takeover restarted every host at the latest time of any.

Under `up`, a machine that is more than a wall second's worth ahead of one that it has no link to now runs at half of that one's
speed. It is never stopped, so its sites keep serving. A grant from such a machine no longer makes a site wait for its time.
Restarting each group of machines at its own time would not have been enough, since an heir has one clock for all its nodes.

The cost is that idle parts run no faster than the busiest, as on one machine. `tests/cluster/test_same_pace.py` shows it.
