# A handover left submissions unanswered, and the audit excused any such

**Found by** a review of the known issues against the fifth promise.

**How it showed.** With 1,000 built-in clients waiting for admission, a `drain` ended hundreds of submissions with no answer. The audit counted them as `site_restarted`.
It did the same for a forged submission whose answer had been due 280 ms before its site's restart, so it could not have seen a dropped one.

**Cause.** A handover killed its shard at once, and built-in clients end with their shard. The audit asked only whether the site had restarted at some later time.

**Fix.** Once the heirs have their copies, built-in clients submit no more. The sites refuse those that wait as `unreachable`, and finish the write that is under way. The leader ends the shard only after that,
or after 15 wall seconds if time stands still. Outside clients are not refused, since they send their keys again to the heir.
The audit now calls a submission dropped if the same incarnation accepted another one that was made over two deadlines and 100 ms later. An outside request's trace record has its deadline's magnitude for that.

**What failed.** At first the clients went on asking, and were refused at once. In one run of six, the kill came between a submission and its refusal.

**What stays.** A crash still ends submissions. An outside client sees its connection break and asks again. A built-in client dies with its machine, so nobody is left to answer.
The audit needs a later acceptance as evidence, since a site that cannot reach its peer may rightly wait for any time.

**Cost.** A handover of a shard with built-in clients takes a few simulated milliseconds and one report longer.

**Tests.** `test_a_handover_answers_them_all`, and `test_a_restart_does_not_excuse_one_whose_answer_was_long_overdue`.
