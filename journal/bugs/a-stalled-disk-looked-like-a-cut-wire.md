# A stalled disk looked like a cut wire

**Problem.** Two tests failed once under load. In one, a fault did not take hold within its 10 s. In the other, a bystander of a takeover restarted.

We first guessed at a lost wake-up in the write path, and at two survivors that had lost their leader. The folders showed neither. Both failures came within the same few seconds,
and none of the files that any test had left behind was last changed in the eight seconds before them. So the disk that all shared had stalled. One map had two of three sound machines as cut off, and the other had sent one of two away.

**Cause.** An owner reported a holder as missed after about 9 s without an acknowledgement, whatever the reason. The council takes that for a broken wire, and sends one end away.
The rule for disks, which lets all wait if most are affected, begins only after 10 s, and so came too late.

**Fix.** A holder answers the owner's call without its disk. One that has done so is now missed only after about 17 s, by when its host has said whether the disk hangs. A broken wire is answered as soon as before.

| Weighed on paper | Why not |
|---|---|
| Never miss a holder that answers the call | If only its log hung, and the host's own probe worked, writes would wait for ever. |
| Send nobody away unless two machines remain | The first of three would still restart, and a restart is what mends a stopped bridge between the last two. |

`test_no_machine_is_sent_away_for_a_stall_of_the_disk_that_all_share` stalls every holder for 11 s. Without the fix, two of three machines are sent away.
`fault` now waits for 30 s before it says that its fault has not taken hold.
