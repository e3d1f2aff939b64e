# A vote that had failed took over a healthy machine

An outside check of several machines paused a host until a vote on it had begun, and made that vote fail. Much later another
machine died, and the others took over the healthy one and gave some of its nodes to the dead one.

Paxos makes a proposer carry on whatever was accepted before, since it may have been decided, and nothing ever closed a vote.
But only a ballot's proposer can find it decided. So a proposer that carried nothing on, and then gives up, now *withdraws* its
ballot. The heartbeats spread that, and each host stores it. Dropping a vote because its machine is present again would not be
safe, since a host that is away may have taken it up. For the same reason a vote stays open if its proposer dies before any
other host has heard of the withdrawal.

`tests/cluster/test_partial_cuts.py` shows the fix, and the remainder as an expected failure. `models/ballots.pml` has the
withdrawal, and with `-DWITHDRAW_ANY` shows two decisions if a ballot that carried something on is withdrawn.
