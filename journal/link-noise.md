# A link's noise is a fidelity and three shares

**Problem.** Every link made Werner pairs, but two-photon heralding only dephases. Two, three and four links of visibility 0.89 gave
0.263, 0.049 and 0 secret bits a pair, where the closed form has 0.519, 0.396 and 0.306. They now give those.

**Choice.** `Link.error_shares` says how the infidelity divides among X, Y and Z errors, and it alone knows the two words of `link_noise`.
Devices, planner and auditor take any shares, and a test gives the devices three that all differ. So a model of a link's optics has only to supply a fidelity and shares.

- Three eigenvalues in `Link` were weighed. But stored scenarios and programs set `Link.fidelity`, and the two could disagree.
- A flag for dephasing would have been less code now, and a second rewrite later.
- A Werner pair's eigenvalue is still worked out as (4F - 1) / 3, and its errors take the same draws. The traces of `demo`, `amnesia`, `line8` with T1 and T2,
  and `continental` stayed the same to the byte. A request costs 599,226 instructions, against 599,132.
- Dephasing cannot leave less than 0.5, and a negative eigenvalue would break the logarithms that purification sends. Such a link is refused.

**Purification needed nothing.** The guess was that DEJMPS would need a choice of basis for each round. But its turn about X makes a step blind only to Y errors.
A dephased link has none, a round leaves it only X errors, and the next round catches those. So each round squares the odds of an error: 0.8 becomes 0.941 and then 0.996.
The planner's schemes already carried three eigenvalues, and pick fewer rounds by themselves.

**Routes did.** The search behind a final refusal left a route out if another lost less of the Werner value, link by link. That value multiplies only for Werner pairs.
Two Z errors cancel, so four dephasing links of 0.9 give 0.705, and four Werner links of 0.905 only 0.686. A request for 0.695 was refused for good.

The table has the CPU time of that search, as the mean and the worst of 30 pairs of sites in `continental`, with no limit on delay and built with -O1.
Half of the links dephase. Uneven links have fidelities from 0.93 to 1.

| A way is left out if another is as good in | Even links | Uneven links |
|---|---|---|
| each basis (commit 27f6fa5f) | 251 ms, 3.4 s | not done in 100 s |
| each basis, but whole routes in their Werner value alone | 99 ms, 0.9 s | not done in 50 s |
| the Werner value, and for a part also in each basis that some link favours | 67 ms, 0.7 s | 0.8 s, 13 s |
| the same, with the latest rivals looked at first | 56 ms, 0.5 s | 0.52 s, 7.8 s |
| for comparison, only Werner links, under the last rule | 17 ms, 0.13 s | 0.10 s, 1.3 s |

The last rule is exact for a pair's fidelity before storage. A basis that no link favours is the weakest in any rest of a route. So that rest weighs all
three alike, plus something more for each favoured one. Comparing parts by their Werner values alone is quicker, but missed the best route in 2 of 60 drawn grids.
The cheap routes, which come first, still add up each link's Werner value. That is right to first order.

A `measure` request between far sites of that mixed network does meet the search, which then compares 15 million pairs of ways or more. A refusal made it twice in one direction,
for timetables and for purification, so the router now keeps its latest answer. That leaves one search of two, or two of three if the follower asks. The worst of 28 such requests still takes about 9 CPU seconds with -O1.

**Also tried.** 1,103 drawn fault cases with dephasing links, 375 of them made to purify, broke no promise. The explorer now draws such links in one case in twelve.
