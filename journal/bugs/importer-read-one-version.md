# The importer of SeQUeNCe's files knew one version and one file

**Problem.** A classical channel with `"delay": 0` was imported with no delay, and one with only a distance got 10 µs too much.
Both readings are those of SeQUeNCe 0.8.5, the last that installs under Python 3.11. Version 1.3.1 works any delay of 0 or less out from the
distance, adds nothing, and takes a missing distance as 1 km.

**How the rest was found.** The importer was read against the source of 1.3.1 and against the loaders of 2020. Then all 63 distinct topologies
in the tags and heads of three of that project's repositories were listed by their keys.

| Field | Was | Is |
|---|---|---|
| `cconnections_table`, in both files of the Chicago study | ignored, so every delay was drawn | the mean of the two round trips, halved |
| 0 in a table of round trips | no delay | no channel |
| `node1` and `node2` on a one-way channel | an error | read |
| No `memo_size` | 16 or 32 | 50. The study's even network relies on that, and 1.3.1 would give none at all |
| `decoherence_errors` without `formalism` | ignored | decay. A script sets the formalism there, and neither those errors nor `single_heralded` work without it |
| `coherence_time` under other formalisms | expiry, and our default decay of 1 s too | only expiry |
| A memory that never expires | our default of 50 ms | ten seconds, a request's default deadline |
| `swapping_success_prob` | ignored | `swap_success` |
| `"template": ""`, which its generator can write, and `DQCNode` | errors | read |

**Check.** SeQUeNCe 1.3.1 itself loaded 21 of those files and 127 drawn ones. Lengths, losses, delays, memories, lifetimes and the stated chances of a swap
were compared with the import, and none differed. It refused 73 more drawn files, for having a channel twice. Of the 63 files, 43 import and run. The others are
networks of other kinds of node, and are refused by name.

**Left as it was.** Where a file is silent on fidelity, memories' times and swaps, our defaults stay, and the output now names all of them. SeQUeNCe's own
(0.85, no decay, sure swaps) were weighed. But the scripts beside such files set those values in Python, so silence says nothing.
`gate_fidelity` is read although 1.3.1's loader drops it: its generator writes the field, and a later study's loader uses it.
`swapping_degradation` multiplies a number that SeQUeNCe keeps beside the state, and no channel does that, so it stays ignored.
