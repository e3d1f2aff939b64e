# An application used a pair that the other end never received

**Found by** an outside check of the first promise. On a route of 7 ms out and 3 ms back, with default settings and 40 cuts, applications used 10 such pairs, and the audit passed.

**Cause.** It was our own design. An end with the commit and no confirm [fell back](../falling-back.md), and opened the pair as `leased`. The planner also chose `leased` where
a confirm fitted but was dear. We had counted one-sided pairs, which falling back makes rarer, and not asked what the other end knew.

**Fix.** A pair opens with its planned grade or not at all. One function, `Planner.graded`, decides the grade, and `graded_for` adds the deadline: `leased` only
if a request that insisted on a confirm would be refused. The same mistake was in three more places:

- A circuit worked out each pair's grade from its times, and lowered it when the confirm would not fit.
- A detour round a broken link was planned afresh, and could be `leased`. Loss looks like damage, so this could happen anywhere. The grade is now that of the intact network.
- A request with no `hold_ms` got the longest hold that fitted at all, even where a shorter one left time for the confirm.

The audit fails a pair that was planned as `confirmed` and opened otherwise, or before the other end had the commit. Run folder format 6 tells it which rule applies.
A folder that was made with an earlier format and resumed has run under both, so there it allows falling back and does not demand it.

**Cost,** in `sim` on `continental`. The first three rows are of 3 s with no fault, and the others from `benchmarks/relay_crashes.py 1,2,3`.

| | a64d9e7 | Now |
|---|---|---|
| Requests a simulated second | 27,133 | 26,870 |
| `keep` pairs that are `confirmed` | 69.8% | 73.9% |
| Refused | 0 | 0 |
| Requests a simulated second, while 200 relays crash | 24,254 to 24,548 | 23,398 to 23,641 |
| One-sided pairs for each crash | 0.45 to 0.47 | 1.73 to 1.89 |

Of those, 1.38 to 1.57 are `confirmed` pairs whose other end has the result, which breaks no promise. The other 0.33 to 0.35 are on routes that have no confirmed plan.
Where a confirm only just fits it costs more: `crowd300` under `greedy` and `sequential` delivers a fifth less. A site whose only detour is too long for a confirm now waits for the repair.

**Tests.** `tests/faults/test_grades.py`, `tests/gateway/test_default_hold.py` and the transcript `an_end_without_a_confirm_does_not_open`. Both Spin models fail with `-DFALL_BACK`, the
audit finds a planted fall back, and the explorer finds a planted detour that lowers the grade.

**What went wrong on the way.** Trying the confirmed plan first asked a researcher's route function twice where it gave no route. Our cure for that crashed on every
request with no route, which the explorer found within a minute.

**What is left.** Routes such as `skew12` have no confirmed plan, and [no protocol can have one](../../docs/protocol.md#grades). `uses_without_result` counts the uses there.
