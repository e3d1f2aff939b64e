"""Lets a `run` on several machines lose some of them, and still finish the same experiment.

On each machine a *keeper* starts a host for each *generation* of the run, and copies its checkpoints to two other
machines. When a machine is lost, a majority of the keepers agrees on the next generation: its machines, their nodes,
and the checkpoint that it goes on from. They agree on the summary in the same way. It is Paxos, with generations for
ballots. `models/recovery.pml` is the model.
"""
