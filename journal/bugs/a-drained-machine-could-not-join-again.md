# A drained machine could not join again, and left a silent member

**Found by** an outside check of the operator's tools.

**How it showed.** `host --join` from a drained machine's address said that the hosts file listed it twice. The council had given it a rank by then, so `status --check` failed from there on.

**Cause.** A drained machine keeps its rank, and the check for aliases counted it. That check, like every other of a starting host, came after the council's decision.

**Fix.** The check skips drained machines, and comes first. Not all that can fail can be tried beforehand, so `joining.join` now encloses the host's life. If that fails before the leader has heard it, the new rank is drained again.
A command that is killed cannot do that, but its next try takes the same rank. A folder that the cluster has drained, and wants no traces from, no longer makes its machine start in the old rank and end at once.

**Cost.** A failed join uses up a rank. A machine that has joined before asks its contact for the map at each start. That takes 2 s if the contact is unreachable, and a quarter of `--wait` if it is frozen.

**Test.** `test_a_join_that_fails_leaves_no_member_and_a_drained_machine_joins_again`.
