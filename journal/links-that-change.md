# Sites plan for stages of a schedule

A satellite's links open, close and change their delay within minutes. Faults could cut or slow a link, but sites learn of those only afterwards, and refuse requests meanwhile.
A schedule is known in advance, so a site can keep a request for the next pass, and need lose nothing at a change.

## The hardware

Both sides of a link must draw alike, and they load at one clock reading. So the chance goes by the clock. A circuit sleeps through its failed tries, and we first meant to thin the
draws of the link's highest chance. Between passes that would draw for nothing, and use up the 16 bits that number the tries. It now spends one exponential draw across the rows, which is exact and costs a step for each row.

A pair's fidelity is the lowest of any time that the clock may have shown, which the auditor can repeat without knowing the clock. The map has each link's least delay, so the engines' bounds on running ahead still hold.
A link's monitor takes the scheduled part off each sample, or it would report as a fault what every site has already planned for.

## The plans

| Option | Verdict |
|---|---|
| One plan for the worst of the whole table | Not built. In the preset, a link at the zenith would try 2.5 times too seldom, and a poor edge would refuse a fidelity that the middle has. |
| Report each row as a slower link is reported, and abort what is booked | Not built. The news comes after the change, so a pair could be told too high a fidelity. A finer table would also give fewer pairs. |
| Merge rows into stages, and book only what its plan covers | Chosen. The preset's 120 times make 41 stages, at 1 to 3 ms of planning each. |

A table names its stages, and each node unpacks it with their longest delays and lowest fidelity. The site cuts a circuit to end before a link gets worse. If that leaves too little, or the booking is a chain, it plans again with
the next stage taken in. So no node is told of a change, and no rule of the protocol changed.

Admission forecasts from recent pairs, which say nothing between passes. There a request enters if the open pairs fit into 65% of what the coming stages should give, and the forecast starts afresh with the pass.

## What it delivers

`python benchmarks/passes.py` holds a pass of 10 s against runs with each row's values held fixed, on one and two hops, for both kinds of request, with peaks of 0.05 and 0.8.
These are its shares of that integral for two hops of `keep` pairs whose chance alone changes:

| | Peak 0.05 | Peak 0.8 |
|---|---|---|
| The map chooses between circuits and timetables | 1.00 | 0.86 |
| Each stage chooses | 0.83 | 0.93 |
| Waiting chains then go over to circuits, and a circuit that was cut is not taken for a crowded one | 0.98 | 0.98 |

The map chose timetables for the peak, and circuits are up to 1.8 times as quick at the edges. We measured the last row's two changes only together.

Fifteen of the sixteen cases now give 0.955 to 1.015. The other gives 1.14, since there the fixed runs fall 8 to 23% short of what the hardware could give. The pass itself stays 3% below the hardware.
The fixed runs lack demand: their eight requests for 100 pairs leave gaps, in which one run discarded 1,365 of 8,565 pairs as unwanted. With requests for 1,000 pairs, the peak's row gives 5,748 a second of the hardware's 5,767, and the case gives 0.999.
Two cases of `keep` pairs on two hops then give 0.92 and 0.87, which we did not trace.
A pass has the shortfalls of a fixed link too: with a delay of 1 ms, a chance of 0.2 and no ticks, circuits give 85% of the hardware's rate in both.

300 of the explorer's cases with drawn schedules, half of them with their faults, broke no promise.

## What is left

The grade stays with the map, as it does for slower links, so `confirmed` pairs wait while only `leased` ones would fit. A link whose delay or fidelity changes is not pooled, because a claim does not say
under which row its pair was made. Stages are the whole network's, so many satellites make every site that uses one look at its routes often.
