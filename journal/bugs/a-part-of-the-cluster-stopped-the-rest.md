# A zone's shutdown, a leftover machine or a broken wire stopped machines that could have gone on

**Found by.** Outside checks of the zones, of restores and of `run`.

| How it showed | Cause | Fix |
|---|---|---|
| SIGTERM to a zone of three stopped the two spares in the other zones too. | Signals stopped the cluster once they had reached all machines with nodes, and most machines. Most machines need not be most voters. | They stop it only if `can_do_without` says that the rest cannot go on, or takeovers are off. |
| A machine that had joined, and had outlived the others, kept a restored cluster from starting. | Empty hosts took their members from its greeting. They then saw two histories among the members, and chose neither. | A host that hears a restored backup goes back to the members of the hosts file, and takes none from a history that the backup gives up. A cluster that is at work still wins. |
| After two losses and a broken wire, a `run` left out the only machine with a part of its checkpoint, and stopped. | `left_out` chose between the wire's ends by work and rank alone. | It keeps the last holder of each parcel. |

If both ends of the wire are last holders, the run still waits, and can be resumed. That takes two lost machines and a broken wire at once.

**Cost.** A signal to all hosts stops the cluster when the last of them has reported it, where a majority used to be enough.

**Test.** `test_a_signal_to_the_zone_with_all_the_nodes_stops_the_others_only_if_they_cannot_go_on` in `tests/cluster/test_zones.py`, the last test of `tests/cluster/test_roll_call.py`, and
`test_the_last_holder_of_a_parcel_is_not_the_one_that_is_left_out` in `tests/cluster/test_deciding.py`.
