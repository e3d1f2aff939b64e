"""Founding: how a host that has no leader finds its council, or founds one, and when it may believe that council.

The council cannot decide this, since a host needs it to take part in the council at all. So the hosts hold a *roll
call*. They exchange *greetings*, which say what command each was given, which map it knows and what its folder holds.
From those, each host chooses by itself:

1. If some host is *in touch* with a leader, it joins that host's council.
2. Otherwise it joins the council of the latest map that anybody knows, if somebody still has that council's files.
3. Otherwise it founds a new council, which needs every machine. A missing map never means that nothing has happened,
   so the first map gives each node to the machine whose folder ran it last.

A wrong choice costs only time. Hosts of different councils do not hear each other, and a host chooses again for as
long as it has no leader.

A host that has been cut off or frozen cannot tell what it has missed, so all that it knows has the age of its last
right to serve, by a clock that never stops:

- It says that it is in touch only until shortly after that right has ended.
- It takes up a right only with a map that the leader has *reviewed* for the council's present era. The review, in
  `decisions/review.py`, is the one place that asks whether the voters may have forgotten decisions.
- Its word that the cluster has stopped counts only while it is itself ending, and only for hosts that have not gone on
  without its nodes.

`core.py` is the place to start reading. Nothing in this package has a socket, file, thread or clock.
`host/roll_call.py` and `host/seat.py` give it those, and so does the council's simulator.
"""
