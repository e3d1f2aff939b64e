# A program lost its first pairs while it waited for the answer to `submit`

**Found by** an outside check of the core, with `up continental` on two or three cores.

**How it showed.** The manual's blocking loop had up to all of its uses refused as `lease_over`, the first included. It still showed after
[the fix for slow uses](slow-answer-costs-pairs.md).

**Cause.** A log of what the client heard showed the answer to `submit` over a second after `accepted`, and after eight `opened`. The answer takes a turn of its own, which
is stamped with the present. On a slow machine the site is far behind that. At a pair's last chance its 50 ms were long over, so the site carried out only uses,
and the program was still blocked in `submit`. An `ask` between two uses met the same.

**Fix.** At a pair's last chance the site first serves what is waiting. An answer to `submit`, `ask` or `cancel` gives the application's open pairs their 50 ms again,
for half a second at most, as a refusal does. A `ping` does not, since the Python client sends those by itself.

**Cost.** A program that ignores its pairs and keeps sending commands holds time up for longer.

**Test.** The last in `tests/client/test_answers_in_time.py`.

**Wrong guess.** We had blamed refusals that take longer than half a second.
