# Each round of purification has its own rotation

**Problem.** Every step made the quarter turn of DEJMPS, which lets Y errors through. A `single_click` link of 50 km has the weights 0.9145 (right), 0.0428 (X), 0.0428 (Y) and 0 (Z).
One round gave 0.9128, so 0.92 was refused with two memories, and took two rounds with three. Without the turn, one round gives 0.9913.
[link-noise](link-noise.md) had concluded that no choice was needed. That held for the two kinds of link that existed then, and nobody looked again when link models came.

**Choice.** A step has one of three rotations, one for each basis in which it can compare the pairs. A scheme holds one for each round, and the table carries them to the nodes.
The leader names the rotation in its message, so a policy's steps can have one too: the leader picks it from the two segments' states.
The trace has it in a field of PURIFY that was always 0, and 0 means the turn about X. So stored runs keep their figures with no conversion.

## Which rotation

We drew 150 lines of 1, 2 or 4 links with random shares of errors and four kinds of hardware, and took all their schemes of up to four rounds: 2,642.
Each rule's infidelity, by the formula, is divided by the least that any rotations give if all segments of a level share them.

| Rule | Mean | Over 1.05 | Over 1.25 | Worst |
|---|---|---|---|---|
| Always about X, as before | 2.98 | 54% | 36% | 110 |
| Each round lets the rarest error through | 1.031 | 13% | 3.1% | 2.7 |
| The best of those two, and of the second best rotation in a first round | 1.010 | 6.3% | 0.4% | 1.41 |

The first guess was that the second rule is the best there is. It is not even always as good as the first: in 2% of the schemes it was over 5% worse.
Let the errors have the chances b < c < d. A round that lets b through leaves about 2b, c² + d² and 2cd, and a second round leaves 4(cd + b²).
Letting c through at first leaves 4(bd + c²), which is less if d > b + c. So the planner tries that too where one error outweighs the others, and keeps the fixed turn as a candidate.
No scheme is therefore worse by the formula than it was. Trying all rotations would multiply a scheme of six rounds by 729.

**Storage changes the answer.** Single-click pairs have no Z errors until they wait in a dephasing memory, and a short cut-off takes the wait away again.
So the rotations are chosen twice, with no waits and with the formula's usual waits. If they differ, both schemes are candidates, and the rehearsals decide.

## What it gains and costs

On the twelve links of `examples/purification/line12.toml` with `single_click(alpha=0.05)`, the estimate rose from 91 pairs a second at 0.957 to 189 at 0.966.
On 19 drawn single-click chains that purified, with T1, T2 or depolarising memories, runs gave 0.97 to 1.11 times the estimated rate, and the fidelity within 0.001.
With the twelve links' own Werner pairs, all 461 schemes keep the turn about X, and the plan is the same.

That plan takes 1.87 billion instructions where it took 1.55, both built with -O1. The first version listed and sorted the three rotated states in each round, and doubled the time to list the schemes; comparing three sums does without that.
Biased links have more schemes that gain something, 857 against 232 on the single-click line, and its plan takes 0.37 CPU seconds for 0.15.

The two variants of a scheme share the search's budget, so we feared for the highest fidelity that it finds. On 40 drawn chains with link models, the infidelity that a refusal names
fell by over a tenth on 21, and rose by over 2% on none. All 40 searches took 11.1 CPU seconds, against 11.5.

The explorer seldom drew biased links in a case that purifies, so half of those cases now have them. Of 946 new ones, 319 made a step with another rotation, and none failed.

## Left alone

- There are six ways to order the three bases, and we use three. The other three differ only if the readout errs or the two pairs differ, by about the product of the readout error and the infidelity.
- No rotation follows the last step. One could move the remaining errors into Y, or into one basis, which would change the secret key but not the fidelity.
