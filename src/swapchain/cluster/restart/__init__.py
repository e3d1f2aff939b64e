"""`swapchain restart`: every host stops at one simulated time, and starts again on the package that is now installed.

1. The command (`command.py`) waits until the cluster is sound. Each host then lets its installed package try the
   host's config and folder (`host/probe.py`). Up to here nothing has changed.
2. The command names the hosts' lives to the council, and is not needed after that. The leader takes the cluster
   through the stages in `decisions/restart.py`, in which the shards come to a stand and are ended.
3. Each host replaces its own program with a *successor* (`successor.py`). That keeps the process, the port and the lock
   on the folder, so it needs no login, and whoever has started the host notices nothing.
4. The successors start as all hosts do after a power cut. So a restart that is cut short anywhere loses nothing.
   They keep their predecessors' standing in the council, so a bare majority of them can go on.

A host that has missed the decision finds it in the successors' greetings. If it cannot read those, the same command
finishes the restart.

A successor knows only what `successor.config_for` gives it, and the probe is given the same. A restart that is to
change the scenario would put the new one in there.
"""
