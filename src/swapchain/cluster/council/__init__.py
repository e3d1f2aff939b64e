"""The council: how the hosts of a cluster come to one series of decisions, whichever machines fail.

Every host has a copy of one *state*, which only a log of *changes* alters. What those mean is up to the `Rules`.
Up to five hosts, the *voters*, keep the log by Raft (Ongaro and Ousterhout, 2014), and one of them leads. Every host
*reports* to the leader a few times a second, and the leader decides on changes from those reports. Its answer brings
the host up to date, and gives it a short *right to serve*. So a host that does not vote talks to one other.

Raft trusts its disks, but a host's folder may come back empty, or as an old backup that looks sound. Hence:

1. Each start of a host draws a new *life*. Every message names its sender's life, and a term names its leader's.
   So nothing that was meant for an earlier life counts, and no two leaders ever share a term.
2. A host is *sure* once it has saved a committed entry that names its life. Until then it may have forgotten things.
   The successor of a sure host, in `swapchain restart`, has forgotten nothing if it finds that host's last save. It
   then keeps the host's *name* in the log, and is sure at once.
3. A majority is a quorum only if it is sure. Otherwise it takes one more, and a host with an empty folder counts only
   if every voter takes part. Unless enough of those are sure, so must every other member.
4. While the voters change, both the former and the new ones must give a quorum.
5. An election counts only the lives that had begun before it did.

Nothing decided is lost while at most one folder is old, and some folder that is neither old nor empty has it. A worse
loss can only happen at an election that lacks sure voters. Each such election begins a new *era*, so that the `Rules`
can ask what may have been forgotten.
`models/council.pml` is the model, and journal/council.md has the reasons.

`core.py` is the place to start reading. It and all that it imports have no socket, file, thread or clock.
`member.py` gives them those, with `store.py` and `transport.py`.
"""
