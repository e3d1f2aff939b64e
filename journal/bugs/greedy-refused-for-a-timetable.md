# Under `greedy`, a refusal spoke of a timetable that would never run

## What happened

A request was refused as `low_fidelity`, with the fidelity of "the best route". One that asked for just less than that figure was then `too_far`.
We drew small networks with fades of 6, 12 and 25 ms and no purification, and asked for each figure that a refusal named. Of 516 such requests, 18 were `too_far`,
and 182 were `low_fidelity` again.

## Causes

- The planner looks for timetables first, and their refusal was final, though only circuits run under `greedy`. In 15 of the 18 cases no circuit fitted at any fidelity.
- Where no circuit worked, the first route gave the reason. In the other 3 cases that route was too long, and another lacked only fidelity.

## The fix

Under `greedy` the circuits now answer. A refusal is `low_fidelity` if any route lacks only fidelity, and it names the figure of the cleanest such route and nesting.
The message says that this figure needs no segment to wait, so a request for it can still be refused.

Our first version looked only at the likely routes, and named 0.854 where 0.986 was served.
