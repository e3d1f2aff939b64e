# The narrowest cycle as a limit

**Problem.** The delays around [a cycle that crosses between machines](the-bridge.md#the-bound) must hide the real time of its crossings. We call its delay
for each two crossings its *width*. [Weights for METIS](placement.md#which-links-to-cut) never raised the least width, since METIS minimises a sum. Each move or loss could also narrow it, once from 4.9 to 3.3 ms.

## The method

For a given width, all links with a shorter round trip are tied into *lumps*, and METIS divides those. That leaves cycles around corners, and those that take the quick direction of
lopsided links. If each crossing owes half of the width and each delay pays, such a cycle has a crossing from which it stays in debt all the way round. So a search from each cut link ends
after a few steps. Each cycle that it finds loses one crossing, as a lump moves over and is tied there. Ties are never undone, so this ends. Bisection finds the widest limit that leaves no machine more than 4% too heavy.

These are the widths in ms from `benchmarks/partitions.py`, with weights alone and then with the limit.

| Network | Machines | At first | After one is lost | Links cut at first |
|---|---|---|---|---|
| `continental` | 4 | 4.9, 6.6 | 3.3, 5.5 | 104, 121 |
| `continental` | 8 | 4.5, 5.8 | 4.8, 5.8 | 210, 234 |
| `generate continental --scale 2` | 8 | 3.0, 3.6 | 2.9, 3.6 | 212, 246 |
| `--scale 10` | 32 | 2.8, 3.3 | 2.6, 3.3 | 1,017, 1,066 |

**Little more can be had.** In the generated networks, the links with round trips under 4 ms join nearly nine tenths of the load into one lump. In `continental` the same happens at about 8 ms.

## What it gained

On eight [real machines](the-council-on-real-machines.md) the twofold network ran at a mean speed of 0.46 with the limit and 0.48 without, over eight pairs of runs between 0.31 and 0.68. So we
measured no gain there, where the widths promised a fifth. Our reading is that hundreds of that network's cycles are almost as narrow as the narrowest, and that the slowest packets set the pace.
We did not time `continental` both ways. The limit stays for the bound that it raises there, and since it keeps moves and losses from making things worse.

## What failed

- With large lumps, shifted borders often missed the 4%, and the limit was given up altogether. Small lumps now cross the borders afterwards to even the loads out, and six widths are tried in turn.
- Drawing the borders of 9,200 nodes takes about a second, in which the council's leader had answered nobody. It now does that in a thread, and decides nothing meanwhile.
