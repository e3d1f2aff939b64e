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

**What is left.** Spin found two more orders of events. In one, a host without a seat gets a vote, the voter's folder is put back, the two voters decide something, and the other one is emptied and votes too.
All of that must happen within one election, which lasts a few seconds. We count the first folder as spoilt until that election is over.
In the other, only the two spoilt hosts knew of a term, and an entry of that term arrives after both have started again. Connections end with their hosts, so the model leaves that out.

**Tests.** `test_two_empty_folders_do_not_revive_the_seats_that_a_returned_host_knew` and the four stories after it in `tests/council/test_stories.py`, `test_random_lifetimes_break_no_promise`, and `VOTERS_ALONE` in `council.pml`.
