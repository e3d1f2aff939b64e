# A machine's absence counted as a setback

**How it showed.** `setbacks_wall_s` was the list of the machine that had seen most. If machines were lost by turns, that one had been away too, and one `stopped` held its whole absence.

**Fix.** Each setback names the generations before and after it, and the summary joins all machines' lists. One that spans a generation in which another machine ran is left out.
A machine also records none if it missed a generation and the checkpoint lies beyond the time that it had reached.

**What is left.** A setback is not listed if none of the machines that saw it is there at the end. The speed still includes it.
