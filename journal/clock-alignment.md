# Clocks follow the foremost

This design has been replaced; see [keeping-time.md](keeping-time.md) and [many-machines.md](many-machines.md).

**Problem.** All machines need one simulated time that never runs backwards, whose speed changes ten times a second, that a
stepped wall clock does not move, and that survives the loss of any machine.

**Options**, weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| The wall clock, kept by NTP | A step of a minute is a minute's pause, or a minute of identities used twice. |
| A leader, with offsets from round trips as NTP finds them | Needs an election, and a follower that is ahead may not step back, so it needs slewing too. After a partition there are two leaders. |
| Go forward to any later time that is heard | Chosen. |

The time in a beat had passed at its sender before the beat arrived, so jumping to it overtakes nobody. The foremost clock
is never moved, the others trail it by at most the quickest one-way delay, and drift, pauses, restarts and healed
partitions are all the same case. Adding half a round trip would halve the error, but it can overtake the sender, and
round a loop of lopsided paths the clocks could then push each other forward for ever.

The price is that the error is one-sided: a message from a machine that trails to one that leads loses a whole round trip,
not half of one. The speed's ceiling is worked out from that.

The speed has one author, rank 0, and changes only while every host has been heard within 0.4 s. If each side of a partition
steered for itself, they would be seconds apart at healing, and the slower side would lose those in one jump. Lateness
measured during a fault says little about the machines anyway.

A beat counts only if it echoes one of the receiver's own from the last two seconds. That one check gives two-way liveness,
the round trip, and safety from the stale beats that wait in a paused machine's socket.

**Within a machine**, nodes read the present piece of the line from a shared mapping. A reader takes the monotonic time first
and then checks a version number; the writer bumps the version first and then takes its time. So no reading by an old piece
is later than the start of the new one. A reader that meets a half-written piece does not spin, as a seqlock would: the
writer may be stopped. It returns its last reading.
