# A host waited for a greeting that it had already had

**Found by** a run of the whole suite on busy cores, once in five.

**How it showed.** Two hosts resumed a finished run. One ended at once, and the other only after all of `--wait`.

**Cause.** By the files' times and by reading: the first host's last call overtook its answer to an earlier call. The second then kept the older greeting, which lacked the list that it was waiting for, and the first had gone.

**Fix.** A greeting has a serial number, and none replaces a later one of the same life.

**Cost.** None.

**Test.** `test_an_answer_that_was_overtaken_does_not_replace_a_later_greeting`. The real case was not seen again, before or after.
