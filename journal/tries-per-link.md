# How many tries a link gets

## The problem

A timetable is booked in advance, so it must say how often each link tries: in rounds, one after another, and on how
many memories at once. With a link success of 0.9 the answer is one or two. With 0.05 it decides the rate a hundred
times over. The first planner (674ce83) picked from the steps 1, 2, 3, 4, 6, 8, 12..., let a link use a quarter of a
relay, and minimised memory time per delivered pair.

## On paper

A chain succeeds with the product of its links' chances, so the aim is the least log(cost) - sum of log(chance). Given the
chain's cost, each link's best number of tries has a closed form. The cost depends on the tries, so the planner
iterates. We held it against trying every choice, on 150 random chains for each order: 2 to 4 uneven hops, 2 to 16
memories, link success 0.05 to 0.9, fade 30 to 100 ms, all three grades.

| Excess over the best: mean, worst | `auto` | `parallel` | `nested` | `sequential` |
|---|---|---|---|---|
| One first guess, then single steps (065ec97) | 0.5%, 18% | 0.5%, 21% | 0.1%, 5% | 2.9%, 58% |
| As it is now, on fresh chains | 0.01%, 2% | 0.2%, 6% | 0.1%, 8% | 0.3%, 13% |

- The iteration has several resting places: a lean chain makes extra tries look dear, and a lavish one makes them
  look cheap. It now starts from several guesses.
- Under `sequential` all links share one budget of time, so a link can gain a round only if another loses one. The
  search now trades rounds.
- A `confirmed` pair on a lopsided route may find room for another round only if its timetable is tilted. That cost up to
  56% until such routes got the full search.

## In a run, the paper's best was wrong

We then forced other tries on single lines, with eight clients for each relay memory, in `sim`. One seed, so the first
two rows are good to about 10%.

| Line | Least memory time | Pairs a second | Best forced | Pairs a second | Now |
|---|---|---|---|---|---|
| 3 hops, link success 0.05, swap success 0.5, 4 memories | 9 to 14 x 2 | 1.3 | 14 x 2 | 1.3 | 1.4 |
| The same, fading after 300 ms | 18 to 20 x 2 | 1.6 | 50 x 2 | 2.1 | 1.7 |
| 4 hops, 0.05, `measure` | 6 x 8 | 18 | 12 x 4 | 23 | 22 |
| 4 hops, 0.3, swap success 0.9 | 1 x 7 | 88 | 8 x 2 | 150 | 122 |
| 8 hops, 0.5, `measure` | 1 x 5 | 121 | 4 x 2 | 276 | 231 |
| 4 hops, 0.9 | 1 x 1 | 727 | 1 x 2 | 878 | 878 |

Tries are rounds x width. We had guessed that rounds and width were nearly the same thing, and on paper they are. In a
calendar they are not. A booking for 13 of a relay's 16 memories fits almost nowhere, and a narrow, long one fits
anywhere. And a failed chain costs its client a booking, often a decline, and an abort, which the paper's cost left out.
So the cost got two more terms: a surcharge of 4 x (width - 2) / memories on a link's memory time, and three round trips
of one of the end's memories.

| Delivered a second; a tenth of `continental` | Neither | Surcharge 2 | Surcharge 4 | 4, and one round trip | 4, and three |
|---|---|---|---|---|---|
| Link success 0.9 | 2,562 | 2,588 | 2,588 | 2,606 | 2,599 |
| 0.5 | 1,223 | 1,555 | 1,609 | 1,653 | 1,705 |
| 0.2, swap success 0.8 | 254 | 317 | 325 | 328 | 325 |

On `continental` itself, over 1.5 s, none, one, three and six round trips gave 21,515, 21,751, 21,811 and 22,035. The
optimum is flat, and both numbers were chosen over ten cases with link success from 0.05 to 0.9. With link success 0.05, swap success 0.5 and four
memories, that small network delivers 2 to 3 requests a second under every setting, too few to tell them apart.

## What failed

- A surcharge from the second memory on moved good links from 1 x 2 to 2 x 1, and cost `crowd300` 6%. The second memory
  is not booked there, only squeezed in, so it leaves no gaps.
- Booking every lane firmly cost `crowd300` 25%. Booking fewer (60% of a link's chance, not 85%) gained 13% at link
  success 0.2, lost 6% at 0.5, and sent up to a quarter more messages a request. We kept 85%.

## Still open

The best forced tries are still up to a quarter better on a single line, always with more rounds. The calendar books all of a link's rounds, and gives nothing back when the first one works. [Greedy](greedy.md) shows
what that costs on long lines. [Late rounds](late-rounds.md) takes this up.

## In detail, as documented at 93af058

The planner minimises the cost
of a chain over its chance of success and its pair's utility. The cost has three parts:

| Part | Counts as |
|---|---|
| Memory time | At each node, a share of all that node's memories, so scarce memories are dear. |
| Gaps that a wide booking leaves in a calendar | A surcharge on links wider than two, which grows with their share of a node. |
| The client's time | One of the end's memories, for three round trips. |

A link may use half of a relay's memories, and make 65,535 tries. A relay books the width that gives 85% of the link's
chance, and loads the rest only if its calendar has room. Time that the finished timetable has to spare goes to
late rounds, which a relay does not book either. So on a full relay a chain does worse than its plan says.

A timetable keeps some slack for a host that runs late: 2% of `fade_ms`, or the median link delay if that is
less. If none fits, the planner looks for the route whose slower direction is quickest, the one with the quickest round trip, and the cleanest one if
a route was too noisy. Then it gives up the slack. Only then does it refuse.
