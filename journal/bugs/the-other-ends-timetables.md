# The other end's timetables

The explorer's case 572 broke the third promise with no fault: a site said that a request was accepted which its peer had never heard of.
The case had a careless `admit`, so we first blamed that. The shrunk case had no own code, and one request.

Under `greedy`, a follower that finds no timetable clean enough takes the sequencer's offer (2671c0c1). Delays are lopsided, so the sequencer may have found one,
and its offer then holds timetables as well as circuits. The follower booked such a timetable, which starts at the other end. The booking came back to it with
the ledger update that it carried, and it took that for the peer's.

The follower now takes only the circuits. No release had the bug.
