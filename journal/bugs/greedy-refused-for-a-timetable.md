# Under `greedy`, a refusal spoke of a timetable that would never run

## What happened

A request was refused as `low_fidelity`, with the fidelity of "the best route". One that asked for just less than that figure was then `too_far`.
We drew small networks with fades of 6, 12 and 25 ms and no purification, and asked for each figure that a refusal named. Of 516 such requests, 18 were `too_far`,
and 182 were `low_fidelity` again.

## Causes

- The planner looks for timetables first, and their refusal was final, though only circuits run under `greedy`. In 15 of the 18 cases no circuit fitted at any fidelity.
- Where no circuit worked, the first route gave the reason. In the other 3 cases that route was too long, and another lacked only fidelity.

## The fix

Under `greedy` the circuits now answer. A refusal is `low_fidelity` if any route lacks only fidelity.

Our first version looked only at the likely routes, and named 0.854 where 0.986 was served.

## The figure itself could still be refused

That fix named the fidelity of a circuit in which no segment waits. We guessed that the waits were why a request for it could be refused. On 80 drawn networks with three
settings each, 69 of 176 such requests were refused, but only 3 for that reason. In the other 66 the figure had been rounded up. Timetables had that fault too, in 31 of 72.

A refusal now names only a figure that has been tried, exactly as it is printed (`_highest_served` in `planning/refusals.py`). For circuits that takes rehearsals, so it waits until
the note is read. On 250 networks, all 564 figures for circuits and all 227 for timetables were then accepted.

Being accepted was not enough. At the very edge the formula expects so few pairs that a rehearsal without any proves nothing: one network accepted 0.6535, and refused 0.6534.
So the figure is the highest at which a short rehearsal gave pairs, if there is one. Whole rehearsals took 15 s for one refusal, since one without a pair runs longest.
