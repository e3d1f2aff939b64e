# Empty folders revived a council of long ago

**Found by** an outside check of the council, on five real hosts. A review found a second story in our own simulator.

**How it showed.** Machines 0, 1 and 2 had been the voters when 2 was switched off. The other four served on, until 0 and 1 lost their disks in a power cut.
Machines 0, 1 and 2 then elected a leader, denied delivered requests, and turned away the two that had them. In the second story, an old folder and an empty one revived a council of two.

**Cause.** Empty folders counted if every voter took part, and the voters were those of the candidate's own log. Among two or three voters, two spoilt folders can be all that knew of a later change of seats.

**Fix.** Such a quorum now needs every member of the cluster, for an election, a commit and a right to serve alike. The exception is when every majority of the voters has a sure one, as when one of two has never stopped.
A host without a seat may then be the only one with the latest log, so a host that is asked by one that is behind it stands itself.
That replaced three special cases: the first election's own set of voters, the same for drained machines, and the standing of a voter whose removal was not committed.

**Cost.** If the voters with folders are no quorum by themselves, a start waits for every machine, even one that has long been dead. An empty host in its place ends the wait.

**Why we missed it.** The simulator and the model spoilt only a minority of the smallest council so far, which is less than the manual promises. Both now spoil any two folders, as long as a third has the last decision.
Our wrong guess was that this would be enough: 2,000 storms still passed on the old code, since a storm is over before the seats have shrunk and grown again.
So `tests/council/lifetimes.py` draws slow lives, with founding, joining and starts in any order. The old code fails 18 of its first 400.

**A vote outlived the folder that gave it.** Spin found one more loss. A host without a seat gets the vote of one of two voters, whose folder is then put back. The two voters decide something, which makes up for that folder.
The other voter is emptied, and votes too. The candidate now has both votes and lacks the decision, though no two folders were ever spoilt at once. At first we only kept the model from doing this within one election.

The cause is that the two votes came from lives that were never there at the same time. So an election now counts only lives that had begun before its term was raised. The candidate knows two kinds of those: the lives that its log names, and those that answered its poll.
That needs no new message. A voter that restarts in the midst of an election counts in the next one. We also weighed asking every voter again whenever a new life votes, which is as safe, but needs a number for each round of asking.
The model no longer has the exception, and `ANY_LIFE_MAY_VOTE` takes the rule out and finds the loss again.

**What is left.** In one more order of events, only the two spoilt hosts knew of a term, and an entry of that term arrives after both have started again. Connections end with their hosts, so the model leaves that out.

**Tests.** `test_two_empty_folders_do_not_revive_the_seats_that_a_returned_host_knew` and the four stories after it in `tests/council/test_stories.py`, `test_random_lifetimes_break_no_promise`, `test_a_life_that_began_after_the_candidate_stood_does_not_elect_it`, and `VOTERS_ALONE` in `council.pml`.
