# A program that polled `ask` stalled the cluster

**Found by** an outside check of the clients.

**How it showed.** With no `--speed`, a program that ignored its 200 pairs and polled `ask` took about 100 wall seconds, and a program at two other sites waited 50 s for one pair.

**Cause.** [Answers keep a pair open](late-answer-to-submit-costs-pairs.md) for half a second at most, but each pair had its own half second, one after the other.

**Fix.** While time stands still for one pair, all the application's open pairs are charged for it. A use renews their half second, and so does a refusal that had to wait for the other end.
Only time that stands still counts, so a site that is merely slow takes nothing from its program. The same case now took 3.9 s, and the other program waited 2.1 s at most, on busy cores.

**Cost.** A program that asks for half a second without using any pair now loses all that are open, and no longer just the first.

**Test.** `test_pairs_that_are_open_together_share_the_time_that_answers_give` in `tests/client/test_answers_in_time.py` counts the polls that are answered while time stands still.

**Wrong guess.** The test first polled only until the request ended, and passed without the fix, because the pairs were delivered before their leases ended.
