# `plan` estimated more pairs than the emitters allow

- **Found by** an outside check of the physics.
- **How it showed.** On one link whose two emitters allow 100 pairs a second, `plan` said 169, and a run gave 84.
- **Cause.** A timetable's rehearsal counted emitters only in its bookings. Late rounds are not booked, so they took memories but no emitter.
- **Fix.** Every rehearsed try holds an emitter of its node for the link's emitter time. The estimate is now 87. Runs do not change.
- **Cost.** A small heap for each rehearsed node that has few emitters.
- **Test.** `test_late_rounds_need_emitters_too` in tests/planning/test_estimates.py. Its first draft took the rate to be in pairs a second.
- **Not done.** Two other estimates did not change: 41.6 pairs a second for a run of 25.6, through a relay with one emitter, and 21.8 for a purified link that gives none.
