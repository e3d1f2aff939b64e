# A purified request lost its routes when a scheduled link changed

**How it showed.** Of about 1,050 drawn lines that mixed schedules, emitters, link models, stocks and faults, seven ended `sim` with an `IndexError`.
It took a request that only purification could serve, submitted at the follower, and still open at a new stage of the schedule.
The one test of purification with a schedule asked from the sequencer.

**Cause.** At each stage a site chooses again between circuits and timetables. Only the sequencer books circuits, so the follower takes its set of
timetables instead. That set has no route if all pairs must be purified, and admission asked it for one when the request ended.

**Fix.** A request that has no timetables is not chosen for again. A guard in admission would have left the empty set for its other readers.
The test asks from both ends.
